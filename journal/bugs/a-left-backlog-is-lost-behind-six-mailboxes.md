# A restored device's left backlog counts as read where only its head lies

State: open

**Found by** a model tester, on the real programs.

**How it shows.** With six mailboxes, a device leaves 1,000 records, and its folder is put back. The three usual mailboxes are out of reach for one `sync`.
After `renew --no-sync` the backlog is never applied or held. With no renewal, a peer's `sync` exits 0 without it. With three mailboxes, all down for that sync, everything comes back.

**Cause,** by reading. Only the usual mailboxes get pages and chunks. `endAbandoned` counts a box as read once its head offers no more, though the edits that the head names are not held. Three such boxes are a reader's quorum.

**Tried.** Nothing yet. It is a gap in [reading abandoned deposits](../reading-abandoned-deposits.md).

**Test.** `lab/sim/known/a-left-backlog-is-lost-behind-six-mailboxes.txt`, for the case with a renewal. With all six down, edits are held afterwards.
