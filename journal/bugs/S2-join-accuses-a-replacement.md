# Pairing a folder again was refused over a device that it had never removed

State: fixed

**Found by** a model tester (the fixes to removals). It came with [the refusal itself](S2-rejoin-gives-the-thief-new-passwords.md); 49c67af does not have it.

**How it showed.** The laptop had removed the stolen phone that made the vault. The owner paired a new phone on the NAS, and then the laptop again. `join` said that the folder had removed the new phone.

**Cause.** Any device that the folder did not know counted as shut out if it descended from a removed one, and every device descends from the founder.

**Fix.** The search for such an ancestor stops at devices that the folder holds to be paired, and at its own identities.

**Test.** `TestAFolderHasNotShutOutWhatATrustedDevicePaired`.

**Cost.** None known.
