# A peer passes over a left edit, since its restored author has counted past it

State: fixed

**Found by** a model tester, on the real programs, and by the simulator's check of left edits.

**How it showed.** A whole disk is put back, and meets its peer a few times by relay or bundle. The peer then reads three honest mailboxes each day, exits 0, and never fetches the edit that was left there.

**Cause.** A reader asks a mailbox for no head whose counter is at most that of a statement which it holds. A disk that is put back uses the same counters again.

**Fix.** A letter says if its sender has not read its own slots since it started. Such a statement, and one that another device passes on, spares no head.

| Other option | Why not, by reasoning |
|---|---|
| Fetch every head once | Devices that are online together would fetch each other's at every save |
| Trust any statement that came in a head | Its writer may have reached only a mailbox that lacks the forgotten deposit |

**Tests.** `a-peer-reads-a-slot-that-its-writer-has-counted-past` failed 10 seeds of 10 before. `older-slot-of-a-restored-peer-is-passed-over` was a known failure.

**Cost.** Three bytes in such a letter. A peer of 0.8.0 neither says so nor heeds it.
