# Idle devices in a crowd

**Decision.** A crowded mailbox is sent no more for being late. What nobody waits for goes once, or slowly, and no dial follows. Nothing changes on the wire.
[The specification](../docs/spec/datagrams.md#tickets) says when a mailbox counts as crowded, and `internal/sync/delivery/thrift.go` decides it. Since a lost ask now costs little, the mailbox also changes:

1. It reads urgent requests, asks and the rest four to three to one, not two to five to one. A read for news is urgent, and so are a first read's later tries.
2. Its leases do not age while it is behind.
3. It puts bare check-ins off only in the first 20 s of an overload.

**Idle devices sent 1.4 to 1.7 times the usual in the worst beat, for a target of 1.5, and [2.2 once a gap in the promise was narrowed](bugs/ports-that-close-together-pass-for-a-crowd.md). Load 2 ends. Load 4 misses its 30 s,** and [cannot meet them](#what-stands-in-the-way).

**Problem.** In [the whole storm](where-the-storms-time-goes.md) a mailbox dropped four datagrams in five, and 80% of that load came from idle devices, which repeated their asks, dialled and pinged. [Longer timers](a-storm-that-ends.md) had not ended that.

## Why the rule is not simpler

Silence from one mailbox means overload, death or a closed port, and only a dial tells which. The fifth promise needs that dial 1.8 s after the lost ask.
But one dial of each mailbox by each idle device is by itself the load that was measured. So a device looks at all its mailboxes together: one that is late is pursued as before, and half that are late at once are a crowd.
One dial checks that. It leaves [a gap in the promise](bugs/ports-that-close-together-pass-for-a-crowd.md). The figures below are from before that dial was always made, unless a row says otherwise.

## The model

`go test ./lab/light -run Model -load 2 -v` runs one real mailbox with a slow core on the virtual clock, five real relays, and about 300 returning and 1,700 standing light devices. 30% use gateways.
Its costs are fixed, so it shows how the rules feed each other, and not what a core can do. "Ends" is when the core keeps a tenth to spare, from the first return. "Idle" is the standing devices' datagrams and dials in the worst beat, against the usual.

Each row is one run. The same code gave a p99 from 1.7 to 3.0 s at load 4. Until the last rows the usual load was measured over 10 s, which moves "idle" by about 0.2.

| Design | Load | Ends | Idle | A return: p99; worst |
|---|--:|---|--:|---|
| Before | 2 | not in 90 s | 4.1 | 0.8; 1.1 s |
| | 4 | not in 90 s | 6.8 | 8.8; 11 |
| The mailbox alone reads urgent requests first | 2.5 | not in 90 s | 7.0 | 0.8; 1.8 |
| A crowd is four late mailboxes, and excuses two beats | 4 | not in 90 s | 3.1 | 8.4; 15 |
| Only asks and dials are spared, with urgent requests first | 2.5 | not in 90 s | 1.2 | 0.6; 1.0 |
| Every silent mailbox is spared while other datagrams pass | 4 | not in 90 s | 1.25 | 2.1; 5.7 |
| Half late are a crowd, with the same queues | 4 | not in 90 s | 1.36 | 2.5; 3.2 |
| That, with the old queues | 2; 4 | 45 s; not | 1.2; 1.3 | 0.7; 1.1 and 5.4; 21 |
| That, with the queues that were taken | 2; 4 | 40 s; not | 1.2; 1.4 | 0.8; 1.3 and 1.8; 2.7 |
| One late mailbox is also asked again, to check the verdict | 2; 4 | 35 s; not | 1.4; 1.6 | 0.6; 0.6 and 1.4; 2.2 |
| **As taken** | 3 | 95 s | 1.7 | 1.5; 1.9 |
| **As taken,** with a quarter of the standing devices | 4 | 140 s | 1.7 | 2.5; 3.0 |

Sparing every silent mailbox is a budget of nothing for each server. It is the simplest rule and sends least, but one closed port would then go unnoticed for minutes.
The check costs about 0.2, and keeps a lossy link from passing for a crowd. [The patch](../lab/trials/idle-devices-in-a-crowd.patch) has most of these, by letters.

What each part gains, at load 2.5, where all together ended after 60 s with 1.12:

| Without | Ends | Idle |
|---|---|--:|
| Slower repeats of pings and bare check-ins | 65 s | 1.13 |
| Taking `busy` for word of a crowd | 65 s | 1.22 |
| Opening a dropped path again with no ping | 75 s | 1.16 |
| Urgent reads for news | 75 s | 1.19 |
| Sparing reads their dials | not in 90 s | 1.16 |
| Keeping a path through a failed dial | not in 90 s | 1.17 |
| Staying with a gateway that brings other answers | not in 90 s | 1.29 |
| Letting a dial wait after a change of gateway | not in 90 s | 1.39 |

Leases that do not age took load 4 from 3.8 to 2.1 over 180 s. Ending the put-offs took load 3 from over 150 s to 95.
[Holding word back after a drop](../lab/trials/bare-check-ins-after-a-crowd.patch) gave 115 s, and never putting a check-in off gave 100 s, with a p99 of 2.0.
A first read that stays urgent took the worst return at load 4 from 12.4 and 7.1 s to 10.0 and 5.2. [Other paces for first reads](../lab/trials/the-pace-of-first-reads.patch) gained nothing that two seeds could show.

## The rig

One run each, with 2% lacking UDP, at load averages of about 150. So the devices' timers were late, and the waits say little.

| Load, relays | Code | Timers late, p99 | Idle, about | A return: p99; worst | At the end |
|---|---|--:|--:|---|---|
| 2, real | before | 1.8 s | 3.2 | 10; 24 s | still overloaded, at 40 s |
| | after | 0.9 | 1.4 | 8.4; 11 | as usual |
| 2, ideal | before | 0.09 | 3.3 | 3.4; 8.4 | still overloaded, at 80 s |
| | after | 0.3 | **4.3** | **9.6; 45** | nearly as usual |
| 4, ideal | before | 3.7 | 4.7 | 76; over 80 | collapsed |
| | after | 3.0 | 4.9 | 76; over 80 | collapsed |

**With ideal relays it is worse at the peak.** By a reading, those answer no datagram, so a device whose asks are all lost must suspect its network, and dials. The smaller share for asks makes that more common. Devices that have lost all their relays are in the same case.

## What stands in the way

- **Load 4 has more work than 30 s can hold.** In the model, the first 30 s of the returns cost 9 s of a core at load 1, so 36 s at load 4. Plain asks leave about a quarter of that core.
- A deposit is three datagrams, and all must pass. At load 4 half of the edits are stored after 13 to 20 s.
- One overloaded mailbox among sound ones is spared only after it has shed a device's dial. That case was not measured.

**Not built.** Asks that draw no answer, since a device then cannot tell a closed port at all. Sparing a mailbox while all peers are heard by relay, since most idle devices have a peer that sleeps. A flag in answers, since the answer is what is lost.

## Wrong guesses

- That a time limit on the sparing is harmless. When it ran out, after two beats, the whole crowd dialled and the load was 4.6 times the usual again.
- That idle devices were the whole cause. With a quarter of them, load 4 still did not end: the returning devices' check-ins were put off, dropped and made again.
