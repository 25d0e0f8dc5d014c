# The device in a crowd

**Decision.** A device reads what has arrived before it runs its timers, and takes one step for all of it. After an outage it holds a [muster](../docs/protocol.md#exchanges).
While answers are slow, it leaves its chores for last.

**Problem.** When the 20,004 devices of `offline-week` return, thousands [missed the deadlines](bugs/H8-crowds-miss-the-deadlines.md). The profile was flat, and we had [called that a floor](floors.md).
An earlier trial by a model counted instead. A returning device took 188 steps, of which 141 neither wrote nor sent. It gave up on 4.8 of its five peers even without a crowd, since they come back up to 2 s apart
and it waited 100 ms. Timers ran ahead of unread input, and inputs almost never shared a step.

**Roofline.** Six devices need six greetings, five answers and six closing statements. That is 3 envelopes sealed and 8 opened for each. Six mailboxes must each be read and written once.
With two handshakes and each missing revision, that comes to about 35 signature checks, or 3 ms here. `return-16` also holds 0.46 ordinary edits for each device, and a minute of idling.

## What each change gains

`TestAReturnStaysCheap` counts a return of six in the simulator, with five servers, over TCP. Figures are for each device, and the mean of ten seeds.
Any change deals the seeds' arrivals anew, which moves them by about a tenth.

| | Steps | Sealed | Opened | Commits | Messages | kB |
|---|---|---|---|---|---|---|
| No muster | 92 | 16.8 | 27.1 | 7.3 | 30.9 | 123 |
| Muster | 51 | 8.2 | 15.3 | 5.7 | 16.6 | 62 |
| And all that follows | 50 | 8.7 | 16.6 | 5.8 | 17.4 | 65 |

The rest shows only in a crowd. These are single runs of `return-16` on two cores, each with the changes above it, over the minute after the return. The machine's other cores were overloaded,
and the same build's time varied by a fifth or more. **Trust the counts.** Milliseconds are of devices and servers, for each device, without the lab's share.

| | Steps | Commits | Sealed | Opened | Checks | ms | p99, s | Violations |
|---|---|---|---|---|---|---|---|---|
| `22f47cc` (its first four counts are the earlier trial's) | 188 | 17 | 29 | 45 | 76 | 68 | 34 | 154 |
| One step for all input, and timers after it. Deposits go to six mailboxes by now | 71 | 15.6 | 28 | 51 | 92 | 66 | 28 | 28 |
| A path's first messages travel with its Hello again | 91 | 16.0 | 31 | 52 | 94 | 62 | 22 | 4 |
| Muster | 92 | 15.2 | 25 | 48 | 90 | 60 | 18 | 1 |
| Chores last, state written lazily, and no step for quiet input; two runs | 78, 81 | 12.3, 12.9 | 22 | 37, 39 | 73, 75 | 46, 51 | 11, 13 | 0, 0 |
| Datagrams, with tickets from a longer warm-up; quiet input left out | 80 | 10.8 | 22 | 31 | 63 | 55 | 16 | 0 |
| Quiet input again | 68 | 10.6 | 23 | 33 | 65 | 61 | 22 | 0 |

Chores and lazy state were not run apart. Together they took commits that only a timer caused from 4.1 to 2.5. Yielding before the courier's timer, in one pair of runs side by side,
took the dials to servers that need only datagrams from 2.2 for each device to 0.5, and p99 from 22 s to 18.

Dialling the second relay as soon as the first has brought nobody is for vaults whose first relay lies: a tenth of the devices had waited over 13 s for the second. It moved no figure beyond the noise.

## Where it stands

**The aims are missed.** They were a third of the processor time, and `offline-week` with no violation and a p99 of 12 s.

`return-16`, side by side with `22f47cc`, which had this lab's meter and warm-up. The last pair has the early second relay. Two more runs with that took 56 and 58 ms, with p99 of 17 and 18 s and no violation.

| | `22f47cc` | Now |
|---|---|---|
| ms for each device | 71, 69, 61, 62 | 64, 55, 57, 46 |
| p99, s | 36, 42, 28, 31 | 25, 17, 17, 13 |
| Violations | 150, 530, 49, 57 | 7, 0, 0, 0 |

`offline-week` ran four times, on 32 cores. `22f47cc` had over 4,000 violations and a p99 of 41 s in earlier runs. The second run looked like a regression, so the last two ran in turn on one machine.
They are level: the violations follow the time that the host took away. They also show that a fifth fewer steps saved no processor time.

| | `ca09ba92` | `c073faad` | `ca09ba92` | `fcd911c2` |
|---|---|---|---|---|
| Processor seconds that the host took away | 17 | 263 | 8 | 23 |
| `converged`, `fork_flagged` | 17, 10 | 343, 56 | 9, 57 | 10, 39 |
| p99, s | 21.4 | 27.1 | 21.3 | 22.9 |
| ms of the device; of servers | 51.5; 18.3 | 57.0; 19.9 | 52.7; 18.5 | 53.1; 18.4 |
| Steps, commits | 106, 12.2 | 82, 12.1 | 105, 12.3 | 82, 11.8 |
| Sealed, opened, checks | 26, 41, 77 | 25.5, 45.6, 85 | 26, 40, 77 | 26, 41, 76 |

An edit on loopback is unchanged, where the aim was three quarters. On that machine its p99 was 6.2, 6.2 and 5.2 ms before and is 5.6, 5.2 and 5.9, and its median is 3.5 ms on both, within 0.1.
Letting a lone input step on its own goroutine gained nothing on a busy machine, and was not kept.

One profile of `return-16` with datagrams, in ms for each device. Rows overlap a little, and the servers' are from another run.

| Devices | 38 |
|---|---|
| Taking in envelopes; mailboxes' answers (signature checks are 5.1 of the two) | 4.9; 2.8 |
| The scheduler's passes, with signing, sealing and encoding the state (1.3) | 7.2 |
| Commits, and checks of the store's files (1.8) | 2.3 |
| Dials; the courier and its sends; saving tickets | 2.1; 1.9; 1.4 |
| Go's allocator; its scheduler; growing stacks | 2.4; 2.0; 1.1 |
| **Mailboxes; relays** | **8.0; 3.7** |

**What to try next.**

1. Most late edits end a burst of 20, or are attachments. They do not fit a greeting, so they need an offer and ranges: several round trips of seconds each. Let them ride in the muster where the link is known to be wide.
2. The slots are most of the mailboxes' time: 6.5 check-ins for each device, though all its peers are here. Spread those over minutes. That moves the work out of the crowd, and saves none.
3. At full size, devices held 4.2 connections each before the outage where two would do, and used a third of the processors while offline. Neither has been traced.
4. Encode only the part of the state that has changed, and save tickets less often.

## Options

| Option | Verdict |
|---|---|
| A path's goroutine steps, unless another waits for the lock | replaced. On a full processor nobody is ever waiting: 188 steps for 192 inputs |
| In a crowd, let input gather for up to 500 ms after each step (the earlier trial: 100 steps) | not needed. A goroutine that only steps lets each reader drain its socket first, and has no wait to tune |
| The first device by ID serves each newcomer (the earlier trial) | not taken. It may be a newcomer itself, and lack what the others brought. The first to arrive has heard everything |
| Answer nobody until all have come | not built. One sleeping device would cost every edit 2.7 s |
| Muster at each start too | not built. It would put off the deposit of every phone that wakes |
| Put off chores after every muster | tried. Without a crowd it cost 6.6 commits and 18.6 openings, against 5.8 and 16.6: at once, they share the closing statement and its write |
| No fresh statement for any routine check-in | tried, and wrong. The trace of an edit must echo its acknowledgements, or a restored peer does not learn that it is behind. Three scenarios failed |
| Check the store's files before a send only once a second; a faster Ed25519 library | not taken. The earlier trial measured 1.6% and 3 to 4%. One weakens a check, and the other was last released in 2023 |

## Wrong guesses

- We let a mustering device greet at the first server that opened. That was often a spare mailbox, so half of a vault met there and then had to meet again. It now greets on relays only.
- We gave a relay one wait for an answer to open. In a crowd it takes two dials. A device that fell out then ended its peers' musters with its plain greeting.
- Moving steps to their own goroutine took a path's first messages out of the write that carries its Hello. No test that we ran noticed. `Opening` now steps at once.
- A newcomer that is given only the revisions cannot echo those who came before it, and they would go on calling it. So it gets their statements too.
- We expected datagrams to take most of the servers' time away. A return is mostly check-ins, which wait for the disk on either transport.

## One edit with two of five online

Real daemons and five servers, in IP bytes over three minutes, one run each. An idle three minutes are 6 kB of that.

| | kB |
|---|---|
| With datagrams, at first | 91 |
| A little later, when calls stood in for tests of a connection | 74 |
| A deposit counts for a statement that it echoes | 48 |

The second device had read the absent peers' last slots only after the author had. It took them to have spoken since the deposit, and deposited everything again.
The aim is 35 without the idle traffic, and 42 misses it. The first five seconds take 24 kB: the push, the deposit and its receipts. The second device's reads take 14, and most of the rest is calls.
Taking a notice's word for the deposit would save those reads, and would let a lying mailbox keep the second holder from stepping in.

## The scheduler's parts

`Scheduler` had over 350 methods, and has 126. Rounds, speaking, calls, mailboxes, dials, strangers, copies and transfers each have a type with their own timers. A script made the move, and the digests of 46 simulator runs stayed the same.
The parts still reach each other through the `Scheduler`, so this shows their ties and does not cut them. The package has 7,200 lines. Only `muster` and `gauge` are packages that are given facts and can be tested alone.
