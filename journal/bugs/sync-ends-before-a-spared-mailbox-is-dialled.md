# `sync` exited 0 before it had dialled a mailbox whose UDP was newly filtered

State: fixed

**Found by** a model tester, on the real programs. It came with [the rule that spares overloaded mailboxes](../overloaded-mailboxes.md), and was never released.

**How it showed.** An edit lies in one mailbox only. That one's UDP is then filtered, and its TCP works. The reader's `sync` exited 0 without the edit, and its next brought it. With UDP cut at random, that happened in 12 of 120 trials.

**Cause.** A mailbox that used to answer was not dialled for 4 s. A round waits for one mailbox of several for only 2 s, or six round trips.

**Fix.** While a `sync` runs, no mailbox is spared for its record. A device that only connects, as in the lab's storms, spares it as before. So those storms say nothing of a crowd that runs `sync`.
The simulator's `sync` does not tell its courier either. To have the round wait 5 s would have slowed every `sync` beside a hung mailbox, and was not tried.

**What is left.** Of those 12 trials, the seven at 60 ms now pass. The five at 300 ms still fail, probably by [an older fault](sync-gives-up-a-far-mailbox-without-udp.md). But `9b685fe` failed only one of the same 80 trials, and that difference was not traced.

**Test.** `TestASyncFindsAFilteredPortInTime` fails without the fix. It covers the courier, and not that `Sync` tells it.
