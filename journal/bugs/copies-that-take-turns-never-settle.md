# A folder and its copy that take turns by mailbox never settled

State: fixed

**Found by** a model tester, on the real programs. 0.5.0 does the same.

**How it showed.** A folder, its copy and a peer each run `sync` in turn.

1. Through 14 rounds the copies exited 0 and 7 by turns, and the peer kept calling edits local-only.
2. One copy wrote over the other's deposit, and the peer's `sync` exited 0 without those edits. A restored folder did the same to its own last deposit, whose edits were then lost.

**Cause.** That a copy was running was kept only in memory, so each `sync` took itself for restored again. And a device never opened the deposit in its own slot.

**Fix.** It fetches that deposit before it writes, and passes the edits on. If the deposit names more than comes, or cannot be read, it says so. Being copied is stored. See [the design](../a-stored-standing-for-copies.md).

**What failed.** Failing `sync` while a silent peer says that it is restored: every device then [fails after a plain restore](W2-what-a-restored-sponsor-leaves.md).

**Tests.** The scenarios `copies-in-turns-settle` and `restored-reads-its-slot-through-faults`, and in `copies_turns_test.go`, `TestAFolderPassesOnWhatItsCopyLeftInTheirSlot` and the two `TestARestoredFolder...`.

**Cost.** As in the design.
