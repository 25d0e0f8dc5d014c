# `attachment rm` did not end its doubt

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Part of an attachment had come, and its device was gone but still paired. After the command that `status` named, `backup` still exited 7. After `devices remove`, `backup` exited 0 and `backup verify` 7.

**Cause.** The history names the chunks until a checkpoint, which waits while a paired device may have them. `backup verify` had a rule of its own.

**Fix.** The removal notes the missing chunks as given up. They are still fetched, and count again if a new edit, such as an undo, names them. `backup verify` still names the lost version, but takes its exit code from the doubts, as `backup` does.

**What failed.** Taking them out of the count in `status` too. Its zero also says that a newcomer will wait for none, which holds only after a checkpoint: `TestAJoinDoesNotCountALostAttachmentThatWasRemoved` failed in 18 of 25 runs.

**Test.** `backup_incomplete.txt`.

**Cost.** A hash in the stored state for each such chunk. Only the device that ran the command gives up; on another, the doubt names `devices remove`.
