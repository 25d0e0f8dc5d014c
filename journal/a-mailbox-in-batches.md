# A mailbox in batches

**Decision.** A turn's datagrams leave together, outside the booth's lock, and from another goroutine while more are waiting. A busy reader rests for a millisecond between turns.
Small writes to many boxes share one commit, and busy commits are up to 8 ms apart. Leases are found without a map.

**Problem.** One goroutine read each datagram, answered it and sent the answer, and [a return cost too much](less-for-each-return.md#what-is-left). The target is 1.5 ms, and the floor 0.6.

## Where the time went

One core in [the rig](the-storm-rig.md), at load 0.5, with 2% lacking UDP. Earlier figures were from a busier machine, and a build with cgo, which the product has not.

| In 40 s | Count | Each, µs | Share |
|---|--:|--:|--:|
| Sending a datagram. On loopback that includes delivering it, and waking its receiver | 600,000 | 10 | 30% |
| An ask, without its sending | 280,000 | 4 | 6% |
| A check-in: its signature; the log and fsync; the commit | 15,700 | 64; 118; 49 | 5; 9; 4% |
| A read that misses the memory | 5,600 | 130 | 4% |
| Signing receipts | | | 5% |
| The scheduler's waking and sleeping | | | 5% |

A return alone is 8 reads, 2.7 check-ins, 8 asks, 40 datagrams sent, 0.1 handshakes and 450 allocations.

## Each change by itself

One run each, in this order, and so not alternated. Other work shared the machine's caches, and runs of one build differ by more than these rows do.

| Each adds to the last | Load 0.5: the mailbox's seconds | Load 1 with nobody staying online: ms for a return |
|---|--:|--:|
| Before | 21.9 | 1.97 |
| `sendmmsg`, and rests | 20.7 | 1.90 |
| Shared and spaced commits | | 1.81 |

`BenchmarkAsk` has half a million leases and no system call. Alternately, an ask took 2.66 and 2.59 µs with maps, and 2.40 and 2.30 with linear hashing.
Of that, finding the lease is 0.8, opening and sealing 0.7, the rates 0.5, and deriving the key twice 0.16. So no key is cached.

**The price.** A client with a handful of requests in flight on a near network waits for the rests. In `mailload`, once lost replies had shrunk its window to about six, the median went from 1.3 to 2.5 ms.
A check-in on a busy mailbox waits up to 8 ms longer.

## What failed

- **A lost wake.** The first form did not look at its epoll again after unmuting it. The system does not ring for one that it still has on its ready list, so a burst that came then lay unread until the next datagram. A test of the full disk hung, and showed it.
- **Two cores are not shown to be filled.** `mailload`'s empty reads gave 55,000 a second, against 25,000 and 59,000 before, and its client had only two cores too. The rig needs six cores for the devices of two.
  By the profile, what stays on the reader is under a third of the work.
- **`GOGC=100`**, at load 2: 11.4 s of processor time against 11.7, both full, and 190 MiB more. Not taken.

**Not built.** `recvmmsg`: a turn finds about one datagram in each queue, and receiving is 5%. Batches in gateways: one passes about 1,400 a second at the standing load, by arithmetic, which leaves little to gather.

## What stands in the way

**The target is missed: 1.8 ms.** The profile is flat. The system's sending is 23%, of which a trace of the kernel put about half in loopback's delivery. Slots' signatures are 10%, and cannot be left out, or a member could make a mailbox seem a forger.
No other item is over 7%. What is left to gain is in fewer messages: above all the 2.7 check-ins, at about 0.2 ms each.
