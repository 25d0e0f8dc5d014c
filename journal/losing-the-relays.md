# Edits while the relays are down, or lie

**Decision.** A vault that loses its relays does nothing until its next edit, and deposits that at once. Dead relays are tried slowly from their first failure. Peers are kept off a relay that trails.

**Problem.** With [datagrams](datagrams.md), `relay-storm` at full size was worse than at 22f47cc. An edit's p99 was 560 ms for 7.7 before any fault, 2.6 s for 0.55 with no relay, and 3.4 s for 1.7 afterwards.
We listed each slow edit of small runs with its vault's liars, and replayed each kind in the simulator.

**Roofline.** With no connection an edit needs a check-in, a notice and a read: two round trips and a mailbox's fsync. 22f47cc held every connection, and needed one. An idle vault needs no handshake until the relays return, and then two for each device.

## Each change by itself

In the simulator, with five devices unless it says otherwise.

| Change | Before | After |
|---|---|---|
| Peers that agree are not called when the fourth mailbox comes into use: handshakes; messages | 5; 53 | 0; 5 |
| A spare relay that answers first by datagram gets no connection while a usual one is dialled: handshakes at the return (with the row above) | 16 | 10 |
| A peer that was lost with the relays counts as away at the next push (real devices) | 250 to 740 ms, for most edits until the fourth mailbox | 6 ms in the simulator; on real devices, none of those over 200 ms after the first second |
| A reader that dials for a push too large for its lease asks for it: the slowest of 200 deliveries behind two relays that drop | 729 ms | 17 |
| A trailing relay draws no peer back: median behind a slow and a tampering relay; a slow and a splitting one | 130; 523 ms | 4; 3 |

A 32nd of the workload on one core, with 15 honest servers, while the other cores were overloaded. Each figure is one run's p99, which five or fewer samples decide.

| | No relay, ms | Afterwards, ms | Relays back, s | ms of each device; of servers |
|---|---|---|---|---|
| 22f47cc | 373, 207, 491 | 600, 419, 658 | 3.5, 2.8, 3.6 | not metered |
| Before, profiled | 983 | 706 | 3.8 | 42; 11 |
| The first four changes | 1,090 | 462 | 3.0 | 41; 10 |
| And dead relays tried slowly, with mailboxes asked over 5 s and not 1 | 266 | 590 | 2.8 | 37; 9 |
| All | 296, 415, 364 | 276, 651, 321 | 2.6, 3.3, 2.6 | 37 to 43; 9 to 11 |

So the two are level at this size. The median with no relay is still worse, at 8 to 10 ms for 6 to 7. The first 20 s cannot be compared, since 22f47cc's lab is still connecting then.

**At full size the first four changes ran** ([and later all](full-size-runs.md)) at `4e019541`. The three phases gave 7.4 ms, 1.44 s and 1.65 s, and relays were back in 5.2 s for 22f47cc's 4.3. A device cost 56 ms and 12 of servers, for 67 and 15 before.
`ordinary-day` had an edit p99 of 45 ms for 22f47cc's 37, wakes 3.3 s for 4.4, and 4,779 processor seconds for 4,063.
One calm phase proves little: by our estimate one vault in a hundred has two relays that drop or delay, and each run draws them anew.

## What is left

- Behind two such relays, the first edits still wait 100 to 560 ms, and sometimes for the slow relay itself. A relay that only reorders is often first, and so is not seen to trail.
- In a 32nd of `total-outage`, edits and paths are back sooner than at 22f47cc (p99 1.2 and 3.7 s, for 4.4 and 7.3). **Mailboxes are not:** 23 s for 7.6, and 25 s before these changes. That is [probably their rest](bugs/mailboxes-are-back-late-after-an-outage.md).
- **Idle time was not cut.** In the calm phase a device uses 0.13 ms a second, with its edits and the lab's share. A quarter is steps, which include a look at the clock every 10 s, a fifth Go's scheduler and a tenth the leases.
  With no relay it uses 0.29, and a third of that is failed dials. Their pace is what finds a relay back within 2 s.
- **The [idle budget](bugs/idle-budget-is-missed-while-a-peer-is-away.md) is still missed.** With a peer away and six mailboxes, a plain hour is 178 kB in the simulator. The beacon adds 40 kB every six hours, with three dials to spare relays.
  Sweeping those by lease would save an estimated 3 kB an hour, and leaving an unchanged version out of each answer 5. Neither was built: together they would not meet the budget with outer mailboxes, and the second changes the format.
- One edit with two of five online [still costs 38 kB](short-visits.md). We tried nothing more.

## `silent-relay`

It fails 12 seeds of 20, and in the two that we traced the scenario is at fault. It edits while the devices are still dialling, and allows 200 ms where two legs can take 164 and two silent relays add a wait of 100.
It stays as it is. `silent-relays-at-any-distance` waits for the dials and bounds the distance, and passes 100 seeds of 100 on each transport.
With legs of up to 42 ms it failed 5 of 20: an answer that takes just over 100 ms counts as late, which lengthens the next wait.
About one seed in a hundred later turned out to meet [a bug](bugs/a-crossing-letter-is-taken-for-an-answer.md).

## Wrong guesses

- That removing the waits and the dials would lower the p99 with no relay. It did not move. Those edits fall in the first two seconds, when every device probes its servers and the processor is full.
- That a late copy of the same envelope would show a slow relay. That alone gained nothing: the repeat is another envelope, and a push still left out the good path for any peer that had been heard on the slow one.
