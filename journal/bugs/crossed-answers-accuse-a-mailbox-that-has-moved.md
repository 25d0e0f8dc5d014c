# A mailbox that had moved was said to have lost data

State: fixed

**Found by** a model that moved a pool's three servers while a device was off, on the real programs. It showed in 2 of 16 runs.

**How it showed.** `sync` exited 7, since it had "seen" an honest mailbox "lose data", and went on so while the peer was off. One other mailbox was gone, so this one could not be done without. The edit had come.

**Cause.** A mailbox that has moved has a connection for [each edition](a-sync-fails-after-a-mailbox-has-moved.md), and they share what is known of its box. A slow answer on one was held against a later receipt that had come by the other.
That is by reading, and by the test. The real runs were not traced.

**Fix.** An answer is held against the receipts that were known when its request was sent. One of another incarnation still counts whenever it came.
One connection for each box would remove the crossing, but must choose among the editions' addresses, tokens and rules for private addresses.

**Tests.** `TestAnAnswerIsHeldOnlyAgainstWhatCameBeforeItsRequest` failed before. Of 32 real runs after the fix, none accused a mailbox.
Five of them, on an overloaded machine, exited 7 for a mailbox's old address. The device seems to have taken an edition from the middle of the moves, and not asked again at once.
