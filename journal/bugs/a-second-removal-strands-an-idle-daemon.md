# After a second removal or a renewal, one bad mailbox cuts off an idle daemon

State: fixed

**Found by** a model tester, on the real programs.

**How it shows.** A vault has had a removal, and two devices share no relay or direct link. The laptop cannot reach the first mailbox at home, and runs `renew`, or `devices remove` with no daemon. After 180 s the NAS has neither that change nor the next password, though two mailboxes work. A `sync` on the NAS ends it.

**Cause,** by a reading. `routes.New` maps only the newest place and home, and not the place where peers that have not confirmed still are. An idle device watches only the first mailbox at home.

**Fix.** A device goes on writing to the [former place](../word-of-a-removal.md) of each peer that has yet to confirm the move, and watches all the usual mailboxes at home.

**Test.** The scenario `renewal-reaches-an-idle-device`. On the real programs, with each mailbox cut in turn, the password came in 10 s in three runs of three. With 0.6.0 it did not come in two of three.
