# Jams on slow links

**Decision.** A device reckons how long the slowest supported link (7 KiB/s) would need for all that it has sent and nobody has
confirmed. If that is long and confirmations are overdue, the link counts as jammed. The device then puts off repeated answers, calls and
writes to mailboxes, and serves one reader at a time. Apart from that, a request that shows no progress is answered ever more slowly.
New edits, acknowledgements and first answers never wait. The code is `internal/schedule/jam.go`.

## The problem

About 1% of the simulator's random histories failed `converge`, nearly all with one device at 64 kbit/s. The traces showed a collapse. That
link queues six seconds of data. A peer on a quick link gave up after 0.6 s and asked again by the next path. Every path shares the one link,
so each answer made the next one later. Post-quantum keys make it worse: a change of members is over a kilobyte, and rides in every answer.

Longer timeouts everywhere were not tried. A silent server costs one timeout, and there can be ten such paths within the 30 s.

## What was tried

Eleven shrunk failures, with 20 seeds each. Each row adds to those above it.

| Change | Failed, of 220 |
|---|---|
| none | 96 |
| the reckoning; repeated answers and mailbox writes wait during a jam | 58 |
| a late answer from a mailbox marks the link as narrow; calls wait; one reader at a time | 49 |
| on a narrow link, one mailbox is read at a time and greetings take turns; the check gives time to edits that are yet to be handed over | 27 |
| a repeated request waits 1 s, doubling; receipts ride in one answer in 10 s | 29 |
| a call is answered by the next path only after the last answer could have crossed; a stranger that is there is greeted by one path at a time | 17 |

The fifth row gained nothing that these runs show. It stays because the traces had a slow reader flooded by quick peers, which no sender's
own reckoning can see. The first guess was that only the sender's link mattered; about half of what remained was the receiver's.

## What is left

The failures that were traced join a slow link to several changes of members at once. Each letter then carries several acts until its reader's
history has them, and each mailbox returns every peer's copy. Of the default seeds 2001 to 3000, two failed so. Of 16 failures that 2,500 other seeds had shown before, 11 remained.
