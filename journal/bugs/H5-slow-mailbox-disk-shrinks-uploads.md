# A mailbox's slow disk shrinks uploads

State: fixed

**Found by** a model tester (load and distance), on the real programs.

**How it shows.** With an fsync of 300 ms and no limit on the network, 2 MB took two runs of `sync` and over 50 s.

**Cause.** A window was four requests, each with an fsync of its own. The wait was taken for a queue on the link, so they shrank to 4 KiB.

**Fix.** An upload's window is two requests, and the time of a write is measured and taken out. See [measuring the link](../measuring-the-link.md).

**Test.** Scenario `slow-mailbox-disk`, which fails with that taken away (a planted bug), and the table in `internal/sync/gauge/pace_test.go`.
