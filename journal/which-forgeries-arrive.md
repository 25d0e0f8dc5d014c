# Which forgeries arrive

**The problem.** The sudden storm on 255 machines had one violation: a mailbox sent 4,032 forgeries, and devices logged 851, where the checker wanted 959.
It guessed that number from what the liar sent and who had dialled it. From 20 to 40 s, while the storm's devices were cut off, the records show 1,637 sent and 85 logged. They do not show what arrived, so that run cannot be judged again.

**The trace.** A trial build noted each forgery as it was made, and as the scheduler was given it. It ran 125 devices for 30 s, with four liars, and paused every mailbox twice for 7 s.

| Forgery | Sent | Never came to the scheduler | Came by a path that it had closed | Taken | Logged |
|---|---|---|---|---|---|
| Packets | 5,828 | 384 | 3 | 5,441 | 5,441 |
| Answers | 392 | 66 | 1 | 325 | 325 |
| Notices | 549 | 214 | 3 | 332 | 176 |

So the check owed entries for what never came. We did not count the causes apart. By the code, they are loss, answers to repeated or abandoned tries, notices that follow a gap, and packets too large for a lease.
Of the 156 unlogged notices, 33 were [a bug](bugs/false-notices-go-unlogged-beside-a-forged-answer.md). No answer on their path contradicted the rest, and without one an unsigned notice cannot be told from a true one.
The old check passed this workload, bug and all.

**Wrong guesses.** Logs that overflow lose no count. No altered part was fetched, since a mailbox that alters heads is dropped first. An earlier loosening, which left large packets for leases uncounted, is undone.

**Options.** A wider margin would hide more. A count of arrivals for each server would let one device's entries pay for another's silence.
We chose fingerprints: the liar records those of its forgeries, each device those of all that it takes from that server, and every match needs an entry of its own in that device's log. It costs an event for each such message, in brief records too, which now have version 3.

**It catches a failure to log.** With the fix, that workload has no violation. With a plant that skips one in 16 of the entries for forged answers, it has 18.

**What it cannot see.** It looks where the scheduler takes a message. What the transport discards unread, as a repeat or out of turn, counts as lost. A device checks at most 4,096 notices between two requests, and the checker does not excuse more.
