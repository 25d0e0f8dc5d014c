# The page's backup passed for whole when it lacked edits

State: fixed

**Found by** a model tester, in Firefox on the real programs.

**How it showed.** On a restored folder that had not been refilled, Back up offered "the whole vault" and saved it with no word of what it lacked. `keystead backup` warns there.

**Cause.** The page did not look at the status, as the command does. By a reading, it also named the wrong signer while a folder was being paired again.

**Fix.** It warns of missing edits or attachments, and names no signer until a pairing is complete.

**Test.** `TestARestoredFolderWarnsOfItsBackupAndGetsNewKeys`, which failed before. Missing attachments and joining have no test of their own.
