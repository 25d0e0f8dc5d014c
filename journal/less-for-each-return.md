# Less work for each return

**Decision.** After an outage, word for an absent author goes to two mailboxes and wakes nobody, and calls go by the relays alone for 25 s.

**Problem.** In [the rig](the-storm-rig.md) one core was full at half of the planned load. A return brought a mailbox 17 reads and 5 check-ins, and the owner waited for one of them.
Its profile was flat: a fifth sending, a tenth receiving, and under a tenth each for signatures, the store's reads, compaction and the collector. So fewer messages gain more than faster ones.

## Each change by itself

One core, load 0.5, 2% without UDP, and nobody staying online, so that the cost is the returns' alone. Each row adds to the last. Two runs each, not alternated except the first two rows.
Counts are for each return, and include tries of dead mailboxes. The other cores were overloaded, and a signature's check took 100 µs where it takes 50 on a quiet machine. **Compare the rows, not the milliseconds.**

| | Reads | Check-ins | Dials | Connections | Mailbox's ms | To current, p99; worst |
|---|--:|--:|--:|---|---|---|
| Before | 17.1 | 5.3 | 1.5 | 2,700 | 5.8, 6.1 | 5.9; 16 and 4.2; 12 |
| [No wait on dead mailboxes](bugs/a-return-waits-on-dead-mailboxes.md) | 15.7 | 5.0 | 1.7 | 4,700, 5,100 | 5.9, 5.9 | 4.4; 20 and 5.4; 15 |
| A further mailbox that stays silent is closed | 17.5 | 4.8 | 1.3 | 3,800, 4,200 | 6.0, 5.7 | 6.5; 17 and 1.0; 10 |
| Quiet word | 12.1 | 3.2 | 1.8 | 3,800, 4,000 | 5.6, 5.7 | 8.4; 15 and 7.1; 18 |
| Calls by the relays alone | 10.1 | 2.7 | 0.5 | 440 | 4.9, 4.9 | 0.8; 9.6 and 3.2; 10 |

The core was full for much of the first four rows, so their times understate the difference. Real devices on idle servers agree. In the test that holds light devices to them, 32 returns brought the living mailboxes:

| | Reads | Check-ins | Datagrams |
|---|--:|--:|--:|
| Before | 461 | 145 | 2,202 |
| With quiet word | 243 | 78 | 1,580 |
| And calls by the relays alone | 224 to 238 | 75 to 83 | 1,244 to 1,327 |

**Quiet word.** Each device told the sleeping author, in every mailbox, that its edit had come. Each such check-in drew a notice and a read from every peer that was there.
An earlier study by a model tried this first, and saved a quarter of a mailbox's time. The price: an author that watches only by mailbox sees "synced" at its next call, and not at once.

**Calls.** This was the study's "0.8 handshakes that were not traced". A returning device has its leases three round trips before its relay. A peer's call reached it by mailbox, and its answer there needed a handshake at both ends.
The price: a peer that no relay reaches is not called for up to 26 s. Its edits come by deposit and notice meanwhile.

**The seed that got worse.** The study's hunt made one overloaded run worse. We did not rerun that seed. But the second row shows a cause: a mailbox that is only late looks dead, so more ranks stay open, and each is dialled in the end.
Closing those when the hunt is over took back a part, and it was the calls that brought the dials down.

## The whole

One core, 2% without UDP, one run each, on cores that nothing else used. "Before" is the product of [the baseline](the-storm-rig.md#the-baseline), which fared better here than on shared cores.
Between the two, light devices were also mended to answer a held greeting, and to deposit their own edit, when real ones do. That accounts for some of the shorter waits.

| Load, with those who stay online | To current, p99; worst: before | After | Mailbox's seconds: before | After | Timers late: before; after |
|---|---|---|--:|--:|---|
| 0.25 | 0.6; 10.0 | 0.6; 0.9 | 25.1 | 21.2 | 0.03; 0.04 |
| 0.5 | 3.5; 12.9 | 0.7; 2.2 | 34.8 | 27.9 | 0.8; 0.3 |
| 0.75 | not run | 2.3; 9.6 | | 34.7 | 2.6 |

So 2 s and 10 s hold at load 0.5 on this machine, and **load 1 is not shown**: with nobody staying online it gave 8.8 and 34 s, at 2.9 ms a return, and the devices were short of processors.

| Fault, at load 0.5 with nobody staying online | To current: before | After | Stored, p99: before | After | Dials: before | After |
|---|---|---|--:|--:|--:|--:|
| Slow disk | 4.0; 11.9 | 1.0; 3.1 | 16.1 | 13.5 | 1.5 | 0.6 |
| Full disk for 20 s | 10.9; 37 | 3.5; 21 | 34 | 32 | 4.9 | 3.3 |
| Lost tickets | not run | 29; over 40 | | 38 | | 4.8 |

A cold restart at load 0.25, with those who stay online, gave 9.6 and 35 s. **The targets for a slow disk and for lost tickets are missed.** No run had a wrong answer.

## What failed

| Tried | Result |
|---|---|
| [Searching every rank only if fewer than two have answered](../lab/trials/search-only-if-too-few-answer.patch) | 0.2 reads fewer, and twice the connections: 4.7 and 4.9 ms, with p99s of 3.2 and 4.2 s. Stand-ins came at 25 s instead |
| [Sending from a second core](../lab/trials/send-from-a-second-core.patch) while the reader is behind | `mailload`'s empty reads on two cores: 43,500, 29,100 and 17,200 a second, against 36,200, 31,500 and 27,400, alternately. Its load had only two cores too, so this shows no gain and may hide one |
| [Hanging up 1 s after a dial that was only for a ticket](../lab/trials/hang-up-after-a-ticket.patch) | with every ticket lost, a p99 of 32 s against 29, and connections at their limit in both. One run each. The cold restart above had it |
| Writing to the outer mailboxes after 15 minutes, not 55 | the one script that we tried passed without it too, and it adds six check-ins to such an edit |

## What is left

- **The target of 1.5 ms is missed.** A return takes 4.5 to 4.9 ms here at load 0.5, and perhaps half that on a quiet machine, against a floor of 0.6. Compaction is 15% of that, sending 13%, signatures 13%, the store's reads 7% and its log 7%.
  How much of that compaction the filled store had left to do was not measured.
- **A mailbox still does not fill two cores.** One goroutine reads, and sends under the booth's lock. The rig needs eight cores to load two.
- **An edit that a device brings is stored late:** after 13.5 s at p99 with or without a slow disk, and after 4 s on the virtual clock with no loss. It was not traced.
  By a reading, the muster and then the wait for absent peers each grow with the round trip, and nothing is deposited before both end.
- **A lost ticket key** brings a handshake for each of 500,000 leases, which is minutes of two cores. Those of devices that only stand by should wait for those that return.
