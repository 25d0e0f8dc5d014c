# The page saved a short backup with no warning, during a long fetch

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With a large import arriving over a slow link, the backup had 295 of 3,000 records, and the dialog said nothing of that.

**Cause.** The page guessed what the backup lacked from the status, which leaves out edits that are being fetched.

**Fix.** It shows what the backup itself reports, as the command does. That takes a second request, since a script cannot read a trailer.

**Test.** `TestARestoredFolderWarnsOfItsBackupAndGetsNewKeys` now wants the backup's own words, and failed before. The slow link was tried only by the tester's script, which now passes.

**Cost.** None.
