# A restored device's left backlog counted as read where only its head lay

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With six mailboxes, a device left 1,000 records or an attachment, and its folder was put back. The three usual mailboxes were out of reach for one `sync`.
After `renew --no-sync` the backlog was never applied or held. With no renewal, a peer's `sync` exited 0 without it.

**Cause.** Only the usual mailboxes get pages and chunks. [The reading](../reading-abandoned-deposits.md) counted a box as read once its head offered no more, though the edits that the head named were not held. Three such boxes were a reader's quorum.

**Fix.** A deposit of earlier keys stays unread until its frontier is held. While any chunk is missing, the reading ends only with all the mailboxes.
For a `sync`, a mailbox beyond the first three does not count while such a deposit there names an edit that has not come.

**Rejected,** by reasoning. Discounting the first three as well would fail every `sync` after an upload that was cut short, although nothing had been called left.

**Test.** The scenarios `renewal-waits-for-a-left-backlog` and `renewal-waits-for-a-left-attachment` each failed 5 seeds of 5. `TestJudge` has the count.

**Cost.** If the edits are nowhere, the old keys' mailboxes stay open for seven days. If one of the first three is dead too, `sync` needs each peer's own answer for as long as that deposit lasts.
