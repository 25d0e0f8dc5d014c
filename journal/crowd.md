# The device in a crowd

**Decision.** A device reads what has arrived before it runs its timers, and takes one step for all of it. After an outage it holds a [muster](../docs/spec/sync.md#exchanges).
In a crowd, it dials one relay, meets its peers there, and [leaves all else for later](#edits-first).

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

## Where that left it

**The aims were missed.** They were a third of the processor time, and `offline-week` with no violation and a p99 of 12 s.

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

## Edits first

**Problem.** With the muster, `offline-week` still had 27 to 871 violations and a p99 of 21 to 30 s. We logged each message with the function that sent it, and read the slowest vaults line by line.
A crowd ends when its work is done, and 12 s on 32 cores are 19 ms for each device. So what counts is all the work that comes before the last edit.

| In the first 12 s of `return-16`, for each device | Before | After | Cause |
|---|---|---|---|
| TLS dials | 3.2 | 1.7 | the spare server that happened to answer first; the second relay; datagrams that were only late |
| Mailbox reads | 3.1 | 1.7 | each mailbox opened as soon as the last had answered |
| Check-ins | 1.0 | 0.3 | the trace of the offline edits, and acknowledgements that crossing statements had left unconfirmed |
| Calls received by mailbox | 3.8 | 0.6 | each device's call for a copy of itself reaches five peers |

Those are single runs. The first had half the warm-up, so some of its dials were only for tickets.

- **`converged`** was mostly a burst of 20, which took a pull, an offer and ranges. A crowd also looked like a narrow link, so devices closed their mailboxes and dialled them again.
- **`fork_flagged`** was late, not missing, in the one case that we traced. The same step made two findings. The lab's reader got the first after 1.9 s and the second after 5.5, of the 5 allowed. We blamed the reader, but [it was mostly the step](bugs/a-mass-wake-flags-a-fork-late.md).
- **Evidence after settling.** Proofs come from the receipts in the heads that a wake reads, so they end when the crowd does. We did not trace the one late case of the full run.
- A spare server that answered first went into the statement's `reach`. Peers followed it there, and were told to come back.

**Decision.** Package `ramp` opens the paths, and [package schedule](../internal/sync/schedule/doc.go) has the rules. This departs from the earlier rule that a muster never holds back a read.
In a crowd, a mailbox that is not open yet can wait 12 s for a device with company, and 22 s if every peer is there. The `crowd-*` scenarios keep the promise of 30 s under that.

**Each change by itself.** `TestInACrowdEditsGoFirst` with eleven servers, over TCP, for each device in the first 11 s. Each row leaves one change out. Means of ten seeds, which move by about a tenth.

| Left out | Handshakes | Sealed | Opened | Messages | Steps |
|---|---|---|---|---|---|
| Nothing | 3.7 | 6.8 | 13.4 | 10.1 | 28 |
| The rest | 6.1 | 7.4 | 15.7 | 13.9 | 36 |
| The second relay waits for a reason | 4.2 | 6.3 | 12.9 | 11.8 | 32 |
| Up to 64 KiB in a greeting or an answer | 3.9 | 18.1 | 27.7 | 21.9 | 38 |
| A save does not end the muster | 4.1 | 7.9 | 15.4 | 12.3 | 31 |
| No `reach` from a muster | 4.0 | 7.7 | 14.6 | 12.3 | 31 |
| Words wait 5 s | 3.6 | 6.5 | 13.4 | 10.9 | 32 |

These show only on the real programs. They were not run alone, but each moves a count of its own, given for each device.

| | Before | After |
|---|---|---|
| Spare relays are probed by datagram, and the second relay waits: relays dialled in the first 6 s | 1.9 | 1.5 |
| A muster at a crowded wake: calls sent by relay, and answers to them, in `stale-16` | 1.5; 0.9 | 1.0; 0.3 |
| That, and a courier that allows for its late timers and for slow handshakes: mailboxes that fell back to TLS | 1.7 | 0.5 |
| The end of a `stale` warning is written lazily: commits for findings alone | 2.0 | 1.0 |

**Result.** `return-16`, in turn with `aced9cc9` on two cores of a busy machine. The later build also has cheaper tickets, stacks and servers. Milliseconds are of devices and servers.

| Three runs each, with no violation | `aced9cc9` | `a086e0bd` |
|---|---|---|
| p99 of the return, s | 18.9, 16.9, 19.3 | 7.6, 8.8, 9.1 |
| p99 of an ordinary edit, s | 14.6, 13.1, 17.3 | 5.1, 6.0, 5.1 |
| ms for each device | 56, 59, 62 | 45, 43, 47 |
| Steps; commits | 68; 10.8 | 77; 9.9 |
| Sealed; opened; checks | 22; 33; 66 | 18; 27; 59 |

Steps rose: with a shorter queue fewer inputs share one, and the ramp has timers.

| One run each on 32 cores | Before | After |
|---|---|---|
| `offline-week`: violations; p99 | 871; 30.4 s | none; 11.7 s, at `26e76d5d` |
| `stale-mailbox`: violations; a wake's p99 at settling | 18; 19.8 s, on a starved host | none; 12.8 s, at `c1d00909` |

**Missed.** The processor time is nowhere near a third: most of the work has moved behind the edits, and is still done. Six check-ins for each device, and the reads that they draw, are the largest part.
The margin is under two. On one core, four runs of `return-16` had 0, 104, 552 and 830 violations, against 2,711 in one run of an earlier build. The message of the commit that lengthened the muster gives only the first.

| Also tried or weighed | Verdict |
|---|---|
| Let letters that need no answer gather for a second (`lab/trials/gather-input-in-a-crowd.patch`) | no gain: 51 steps for 57, and as many commits |
| Dial both relays at once in a crowd | p99 stayed at 14 to 17 s. It costs every vault a handshake, to help the one in fourteen whose first relay lies |
| Dial the second relay at a fixed time | on a slower machine most vaults reached that time, and made it slower still. It now goes by the pace |
| Have every word wait 2 s in a crowd | `chatter-fills-a-slow-link` failed in 2 seeds of 12 |
| Lengthen the waits from timers 0.5 s late, not 1 s | no gain on one core: 830 violations beside 552 |
| Put off the chores after a crowded wake too | no gain in `stale-16`, and a phone may not stay |
| Spread the slots over minutes | not built. It saves no work, and would put off the proof against a mailbox that splits a vault |

**Wrong guess.** We took `return-16` for a fair sample. Its outage is 12 s. With the full 70 s, a share of `offline-week` showed that nearly half of the devices held no muster,
because an outer mailbox that was being visited answered first. Those visits now wait two minutes into an outage. One that is under way when a longer outage ends may still do that.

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
The parts still reached each other through the `Scheduler`, so this showed their ties and did not cut them. [A later move](scheduler-packages.md) took six packages out.
