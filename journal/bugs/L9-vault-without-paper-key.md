# A failed `init` left a vault whose paper key nobody had seen

State: fixed

Case: `L9-failed-init-leaves-vault-without-paper-key`.

**Found by** a model tester (recovery), who failed each flush in turn. A reading found two more ways: a kill just after the rename, and a full or closed stdout.

**How it showed.** `init` gave an error, a second `init` said that there was a vault, and that vault made backups that nothing could open.

**Cause.** The vault got its name first, and the key was printed last.

**Fix.** The order is reversed: `Setup.ShowPaperKey` runs once the store is staged and before it is installed, and `init` prints there, and flushes stdout if it is a file.
If a folder's first install fails after its rename, the file is removed. That holds for `join` and `recover --backup` too.

**Not taken.** Returning the key with the error, or only removing the file, does nothing about a kill.

**Tests.** `TestCreateMakesNoVaultWhosePaperKeyIsLost`, `whole_input.txt`.

**Cost.** A failed `init` may have printed a key, and then says that it is void. `mobile.Create` has no such callback: it leaves no vault after an error,
but an app that is killed before it shows the key must itself start again.
