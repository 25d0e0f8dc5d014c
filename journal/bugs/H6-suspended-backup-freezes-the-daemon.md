# A suspended `backup` freezes every other command

State: fixed

**Found by** a model tester (the command line): `suspended-backup-freezes-daemon`.

**How it showed.** With a daemon running, Control-Z or a stalled disk stops `keystead backup`. `get`, `status` and `lock` then wait, with no word, until it goes on or is killed.

**Cause.** The daemon streamed to the client from inside `Vault.Backup`, which held the vault's lock, and that write has no deadline. `WriteBundle` did the same. No other call reads or writes a client's stream under the lock.

**Fix.** Neither writes under the lock.

- A backup freezes the store (`internal/store/frozen.go`): the tables go to memory, and each chunk is read when its turn comes. A commit that would erase an unread chunk first copies it to memory, so the backup is of one moment and a purge is not put off.
- A bundle seals its history in memory, and then each attachment under a short lock of its own. One that has been erased meanwhile is left out.

**Not taken.** A deadline fails a backup to a slow disk, and a client that trickles still holds the lock. A spool file fails on a full or read-only disk, when a backup is needed most. A bbolt read transaction keeps the file from growing or closing.

**Tests.** `TestAStalledBackupDoesNotHoldUpOtherCommands`, `TestABackupIsOfOneMomentWhateverIsErasedWhileItsReaderStalls`, `TestTheVaultGoesOnWhileTheReaderOfABundleStalls`.

**Changed tests.** The tester's case ends in SETUP, before and after this fix. It waits for a half-written file to appear in the output folder, and since [the fix for killed exports](S4-secrets-exposed.md) a file has no name until it is whole.
That is right for a backup too, since a leftover would keep purged passwords for the paper key. The first test above stands in for the case: it stalls the client at its first bytes, and wants `get` and `lock` served, where the case would also accept an error.
`TestASuspendedBackupHoldsUpNoOtherCommand` is the case itself, on the real command: it finds the unnamed file among the open ones, and stops the process there.

**Cost.** While a backup or bundle is written, the history but for attachments is in memory once more; not measured.
