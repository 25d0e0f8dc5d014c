# Short backups passed for whole ones

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A device that was behind, restored or removed, or whose paper key had been replaced, made a backup with exit 0. With `--force` that replaced the last whole file. `backup verify` passed it, and `recover` said nothing.

**Cause.** `backup` had its own short list of doubts. A recovery drops what the writer knew of its peers before `verify` could ask. A move showed only in the records, so a locked device could not know of one.

**Fix.** `backup` uses the [one account](../one-account-of-doubt.md), notes it under its signature, exits 7 and writes beside an existing file. `verify` and `recover` print the note. A move is marked in its edit's header.

**Test.** `TestARestoredDeviceSaysSoEverywhere`, `TestARemovedDeviceSaysSoEverywhere`, `TestADeviceThatIsNeverUnlockedKnowsThatItsBackupIsForAnOldPaperKey`, `short_copies.txt`, `FuzzLacks`.

**Cost.** One entry in a backup, and two keys in an edit's header; 0.6.0 was seen to ignore both. A short backup over an existing file is written twice. A move that 0.6.0 made is known only after the next unlock.
