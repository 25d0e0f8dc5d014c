# More from each of a mailbox's cores

**Decision.** Four small changes, none to the wire or the store. **They do not bring load 4 within reach.** What a mailbox is sent matters more: see [idle devices in a crowd](idle-devices-in-a-crowd.md).

| Change | Its own gain |
|---|---|
| The port reads a round of all queues, and the leases of that round are looked up together, so that their misses of the cache overlap | `BenchmarkAsk`: 2.2 to 2.8 µs, against 3.0 to 3.5. Three runs each, not alternated. The round's `recvmmsg` was not measured apart |
| The memory's keys lie in its map, and an index's parts are allocated once | `BenchmarkReadFromMemory`: 10.1 to 11.1 µs, against 15.7 to 16.4. Three runs each, alternately |
| A read from memory decodes its index into storage that is used again | 8.8 to 10.7 µs, against 12.2 to 12.9, likewise. Allocations fell from 22 to 10 with both |
| While the reader is behind, commits of several writers are 32 ms apart, not 8 | 15 commits against 53, for 1,000 writes in 400 ms. Such a check-in waits up to 24 ms longer |

A server that is behind also ignores a second try that comes within 0.8 s of the first. That spared only 0.7 to 1.6% of requests, since the system drops most repeats first.

**Why fsync stops a reader.** Go takes a processor from a thread in a system call only when its monitor next looks, and a server's timers are loose. On [real machines](the-storm-once-more.md) a mailbox that was dropping datagrams ran for 0.61 of its core, and waited for the disk for 0.13.
A small program with one processor, on a busy machine, lost it for 21 to 24% of the time with an fsync every 8 ms, and 12 to 13% with one every 32. The gain in a storm was not measured.

## The floor

These are from [the rig](the-storm-rig.md), with a quarter of a core, on a machine at load averages of 60 to 190.

| | Each | At load 4, of one core |
|---|--:|--:|
| An ask: sending 6 to 10 µs, receiving 2, our own work 2.5 | 11 to 14 µs | 38,000 a second: 40 to 55% |
| A return, by [an earlier study](where-the-storms-time-goes.md) | 0.6 ms | 44,000: 26 s |

So the returns need 44 to 59 s of what the asks leave, if nothing is wasted, and the target allows 40. A return still costs over twice its floor.
Sending is 18 to 35% of the core. A trace of the kernel shows no item over 5%, and on loopback it includes delivering the datagram.

## Goodput

One run each. Counts are of requests that were served. Later rows have this release's other changes too, so they are not the gain of these alone.

| | Reads | Check-ins | Asks | To current: median; p99 | Unstored |
|---|--:|--:|--:|---|--:|
| Load 2, 60 s: before | 46,200 | 7,800 | 287,000 | 0.42; 4.6 s | 16 |
| The first three changes | 54,200 | 9,200 | 313,000 | 0.48; 8.0 | 8 |
| All four, and the devices' thrift, 70 s | 62,000 | 11,800 | 239,000 | 0.74; 3.9 | 0 |
| Load 4, 70 s, a seventh of a core: before | 27,700 | 2,300 | 141,000 | 4.8; 67 | 334 |
| The first three, and the thrift | 37,900 | 4,300 | 59,000 | 6.2; 67 | 256 |

**The core was still full at the end of each.** The last row is weak: other work starved its devices, whose timers ran 32 s late at p99. A run on a quarter of a core had 12 s, and p99 67 too.
In the second row a turn of the reader could be twice as long as before, and handshakes get their share by turns. Devices without UDP waited 54 s at p99, against 3.5. Turns were then cut to their old length, and the third row has 9.2.
There 44% of the requests that were read were bare check-ins that were put off, and that come again within 4 s.

`shareload overload` on one core, with 4,000 devices and phases of 3 s, ran twice for each build, alternately. These are the answers a second that came within 1 s.

| Offered | Wakes: 15,000 | 45,000 | Check-ins: 3,000 | 10,000 |
|---|---|---|---|---|
| Before | 14,700; 15,000 | 36,300; 35,300 | 2,170; 2,790 | 3,410; 3,630 |
| After | 14,900; 14,900 | 36,500; 36,500 | 2,930; 2,930 | **3,310; 3,240** |

Goodput does not fall as load grows, up to these rates. The last cell is 7% lower than before, probably since only 512 check-ins may be under way, and each now takes longer.

## What `offline-week` costs its servers

We took that for relays' handshakes and forwarding, from profiles that covered only the warm-up. Over the whole run mailboxes took 430 s, and relays 315.
A run of 1,500 devices with no liars was profiled during the return. There servers cost 12.3 ms a device, with the fewer messages of this release.

| | Relays, at 1% of a core each | Mailboxes, at 6% |
|---|--:|--:|
| Sending | 29% | 11% |
| Waking and sleeping | 22% | 18% |
| The log and its fsync | | 21% |
| Handshakes | 9% | |
| Checking and making signatures | | 14% |

Servers that are so idle wake for each message, and share no call, signature or fsync. So the cost follows the number of messages, and **nothing here has cut it.**
[Holding a crowd's bare check-ins for 25 ms](../lab/trials/bare-check-ins-share-an-fsync.patch) gave 11.2 ms in one run. But the log's time fell only from 2.8 to 2.4 times that of checking signatures, which did not change, and a `sync` would wait for it. Not taken.

## Not built

| Option | Why not |
|---|---|
| One iterator for a cold read's values | Half of such a read's time in the store is loading blocks, which it would do too, and without the filters |
| Warming the memory by an iterator | It could see a write that is not durable yet, unless it held each box's lock |
| Forbidding fragments, which spares the kernel an ID for each datagram | 1.3% of the core, and narrow paths would lose full datagrams |
