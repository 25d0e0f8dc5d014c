# What a mailbox sheds

**Decision.**

1. A mailbox that is behind drops seven calls in eight.
2. A device keeps its lease on a mailbox through lost asks.
3. Asks, urgent requests and the rest have queues of their own, and are read five to two to one. A request's first byte says whether it is urgent.

**Problem.** At load 1 a mailbox fell behind at the peak, and was still full 30 s after the last return. The system dropped asks as readily as requests. Two lost asks cost a lease, the new lease a request, and its gap a read and more calls.
Those who only stay online thus made most of the load. [Real machines](where-the-storms-time-goes.md) showed the same.

**Method.** Three cores cannot play the devices of load 1, so [the rig](the-storm-rig.md) can now slow its mailbox: busy processes share that core, and there are as many fewer devices. The system gave it about 0.5 of a core with one such, and 0.29 with three.
So "load 2" below is about 1.7, and "load 4" about 3.4. A collection is also longer than it would be at full speed. 2% lack UDP, and relays are ideal.
Each row is one run, on a machine at load averages of 30 to 100, which changed the mailbox's speed from run to run. Waits are in seconds, at p99 and worst. No run had a wrong answer.

## Calls and leases

| Load 1, on half a core | To current | Stored, p99 | Mailbox's seconds, of 20 | Leases replaced | Dials shed | Caught up after |
|---|---|--:|--:|--:|--:|---|
| Before | 0.6; 1.8 | 11.4 | 19.9 | 64,000 | 22,000 | not in 40 s |
| Calls dropped | 0.9; 2.8 | 11.9 | 15.9 | 8,500 | 1,900 | 18 s |
| Leases kept | 0.6; 2.2 | 10.4 | 19.7 | 5,400 | 5,700 | not in 40 s |
| Both | 0.7; 3.0 | 10.9 | 16.6 | 1,100 | 1,900 | 26 s |
| Neither, and queues of 50 ms for 200 | 0.9; 8.4 | 36.6 | 20.3 | | 24,000 | not in 40 s |
| Both, the three kinds of queue, and a device that calls a sleeper by its relays alone | **0.6; 1.1** | 7.1 | 13.6 | 11 | 6 | 14 s |

**A wrong guess.** A queue of 200 ms is longer than a device's patience, so we expected each answer to be wasted on a repeat. But with a shorter one it was worse: a late answer keeps a lease, and a lost one does not.

**The price.** Two devices that have no relay may meet later while all their mailboxes are behind. Edits still go by deposit and notice.

## Which to read first

| Queues | Load 2: to current | Edits not stored after 40 s, of 570 | Returns at load 4, on the standing load of 1: to current | Not stored after 60 s, of 1,113 |
|---|---|--:|---|--:|
| One kind | 2.6; 8.8 and 3.5; 9.2 | 45 and 73 | 38; over 60 | 513 |
| [Requests before asks](../lab/trials/requests-before-asks.patch), two to one | 4.8; 34 and 4.8; 19 | 140 and 130 | | |
| Asks before requests, three to one | 8.4; 37 | 316 | | |
| **Asks, urgent requests, the rest** | 4.6; 10.4 and 5.0; 9.2 | 66 and 26 | 10.9; over 60 | 113 |

We first thought that requests should go first, since owners wait for them. But starved asks turned into dials and new leases. With asks first, the reads that owners wait for were starved instead.
Only the device knows which request is which, and the system cannot open one, so it says so in the clear. An observer could already tell most of that by size.
At load 2 this gains nothing that these runs can show. We took it for the heavier load, where the median wait fell from 4.4 to 0.55 s.

**The price.** One address that floods shares its queue with an eighth of ordinary requests, a sixteenth of urgent ones or a fortieth of asks. It was a 64th of all. Anyone can call his requests urgent, and gets his address's share of those.

## Failures at the peak

| Fault | Load | To current | Stored, p99 |
|---|---|---|--:|
| Lost tickets | 1 | median 18; p99 over 40, with 2,434 behind | over 40 |
| with [turns for idle devices' dials](../lab/trials/turns-for-new-tickets.patch), not taken | 1 | median 8.8; p99 over 40, with 595 behind | over 40 |
| and [slow repeats of a refused try](../lab/trials/repeat-a-refused-try-slowly.patch), not taken | 1 | median 8.0; p99 over 40, with 849 behind | over 40 |
| Cold restart, with a week of deposits | 1 | 8.4; over 40, with 1 behind | over 40 |
| Full disk for 20 s | 1, nobody staying online | 0.7; 4.8 | 37 |
| fsync takes 300 ms | 0.5 on a whole core, nobody staying online | 0.6; 1.2 | 7.1 |
| with more turns for a mailbox that was lately behind, not taken | the same | 0.7; 1.4 | 7.7 |
| with [edits deposited before the muster ends](../lab/trials/deposit-before-the-muster-ends.patch), by light devices only | the same | 0.5; 1.5 | **2.0** |

These strike all living mailboxes at once, which is the worst case. The devices' timers were 4.8 s late at p99 in the first row, 2.5 s in the cold restart, and at most 0.7 s in the others.
A cold restart also takes the filled store out of memory for the next run, as it did for the full disk here. So did a run of the returns alone at load 1 on a whole core, which gave 3.2; 16 s where warm ones had 0.6; 1.1 to 2.2. It left a third of the core idle at the start, and was not repeated warm.

**Turns were built, and taken out again.** A refusal told an idle device how long to put off its dial, up to ten minutes. Meanwhile it was deaf to that mailbox, which may be its only path that delivers. That breaks the promise of 30 seconds, which comes before cores.
A refusal is not sealed, so whoever is on the path could do the same. A turn cannot be cut to fit: a device may learn of the loss only at its next ask, 26 s on, which leaves about 3 s, and the dials that had to be spread take minutes.
And turns halved the median but met no target.
Deriving the tickets' keys from the server's own would end this fault. It was not built, since a stolen key would then open every datagram that had been recorded.

## What stands in the way

- **Load 2 meets 5 s and 30 s only narrowly, and had not caught up after 40 s.** Its asks alone take about a third of the core, at 15 µs each with their system calls.
- **Load 4 does not recover in 130 s.** In one run of the returns at load 4 all were current by 108 s (p99 15), and 3 edits were still not stored. The mailbox stayed full.
  It served 33,000 of 104,000 check-ins, and 107,000 pings. By a reading, a check-in that is lost or put off for ten seconds costs its path, and that a ping, a read and the same check-in again.
  A device should instead give such a check-in up, and keep the path. That is not built.
- **Lost tickets miss 10 s and 30 s.** Resets and refusals take about 40% of the core and keep the reader behind, which holds handshakes to their slow pace. The connections that wait for those fill the mailbox.
  Each returning device dials all its mailboxes, where one or two would do.
- **The slow disk misses 5 s, and the disk is not the cause.** With a fast one the p99 is 4.2 s: a device deposits the edit that it brings only when its muster has ended, and its absent peer has had time to answer.
  The trial that does not wait made no more check-ins. In a vault whose devices all return its deposit is wasted: [the same in real devices](../lab/trials/real-devices-deposit-in-the-muster.patch) raised a simulated return from 68.6 to 73.8 kB, past the 70 of `TestAReturnStaysCheap`, and was not taken. Its gain there was not measured.
