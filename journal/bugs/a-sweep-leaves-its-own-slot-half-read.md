# A sweep left a mailbox while the device was still fetching its own slot

State: fixed

**Found by** a load harness on the real programs, in 1 of 152 pairs of events, and then in 1 of 8 repeats of that pair and its neighbour.

**How it showed.** A whole disk was put back while its mailboxes were away, and the owner set other servers. When the first ones returned, the device saw that its slot named an edit, and never fetched it. Its `sync` failed for good. Its peer showed the old password with exit 0.

**Cause.** The slot shows the restore, which begins a sweep, and the sweep reads the box again. A slot that is being fetched is not shown again, so the sweep found nothing to read, and closed the connection. Whichever of the fetch and the read was answered first won.

**Fix** (`exchange/sweep.go`). The sweep counts that slot as shown.

**Wrong guess.** The same story with one small edit passed 40 seeds of 40 in the simulator. It needs a deposit of several pages there.

**Test.** `an-own-slot-is-unread-while-it-is-fetched` failed 16 seeds of 40 before. It costs nothing.
