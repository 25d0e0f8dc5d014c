# Running 600,000 devices

**Decision.** The lab measures every machine's clock against machine 0's and corrects the record before judging it. A very large
fleet records 2% of its vaults in full and the rest in brief, keeps each vault on one machine, and gives relays and mailboxes machines
of their own. Waits across a time with no possible path are reported apart.

**Where it stands.** 600,000 devices ran once, through two outages of every server. Nothing was lost, but the targets were missed and most devices did not get their
mailboxes back ([the whole fleet](#the-whole-fleet)). Dials were then [paced anew](redials.md), and all four events ran on [a 27th of the fleet](#a-27th-of-the-fleet) with no
violation. One p99 is missed by a second, and a crowd that wakes in one instant still misses deadlines, as does `offline-week`. The whole fleet has not run again.

## Clocks

On 240 machines whose clocks were 100 to 200 ms apart, the checker reported up to 990 false violations a run. A delivery takes 40 ms,
so a receiver often seemed to have a revision before its author.

| Option | Why not, or why |
|---|---|
| A larger fixed tolerance | It is a guess, and the offsets stay in every latency. |
| Judge by cause and effect alone | The record has no event for a send, and deadlines and latencies need real time anyway. |
| Infer offsets from deliveries | It would assume what is being checked: a false `synced` would pass as an offset. |
| Measure offsets beside the product | Chosen. Its error has a bound, half a round trip, that owes nothing to the product. |

A comparison that waited in a queue looks like an offset, and a storm fills every queue. So only those within 2% and 2 ms of a machine's best
round trip are used, and the drift between them is taken as even. The tolerance is the worst case, in which the whole round trip was spent one way.
It is zero within one machine, so a vault kept whole is judged as strictly as in a local run.

## Records in brief

We first thought of histograms kept in each process. But a receiver does not know when an edit was due or who was online, and the checker's
definitions would have been written twice. Dropping statements, links and byte counts leaves about 100 bytes a device. That still gives exact
latencies, and lets the checker apply all but two of its rules to every vault, where the aim was only to compare final heads.

Seeding a small vault takes about 16 ms of processor time for each device. Spread over five machines it is seeded five times, hence `--whole-vaults`.

## Four old failures

| The checker said | Whose fault | Cause |
|---|---|---|
| No `stale` warning at 138 s | the checker's | The device warned at 85.35 s, and the warning still stood. The peer was online but unheard until 85.6 s, and the checker counted only warnings after that. |
| Current as of 5 min 2 s ago | the lab's | The lab asked at 1560.6 s, when the word was 4 min 59.6 s old, and read its own clock 2.8 s later, in the crowd of wakes at settling. The record now has how long the call took. |
| No `equivocation` at 146.7 s | the product's | The alarm waits 0.5 s for proof, and then looked only at the peer's latest statement. The restored peer had written again 0.2 s later, so its branch now only seemed to be ahead. The device now remembers the statement that showed it. |
| A pairing never finished | the product's, in speed alone | The records were whole after 7 s. Then came 475 chunks of attachments, up to 120 MB: 6 to 10 a second from the sponsor, and only 3 a second once four more peers were online. One was missing at the end. That transfer code has since been replaced; this run was not repeated. |

## Random workloads

`keystead-lab random` ran on one busy machine.

| Code | Seeds | Failed | Cause |
|---|---|---|---|
| the old exchange | 1-100 | 1 | The checker's. With no server and few direct links, it asked devices to agree that could never meet. |
| the old exchange | 101-300 | 0 | |
| the new exchange, as it landed | 1-100 | 2 | A flooding mailbox sent forged notices of the old, whole kind. Devices took them as hints and logged nothing. That kind has left the protocol. |
| `d01493b` | 1-100 | 0 | |
| `217930c` | 301-400 | 3 | See below. |

- **377:** one in 256 of a flood's packets began like a hole-punching signal, and was dropped unlogged. Fixed.
- **345:** a mailbox's false notice of a change was never logged. It now is, and the workload passes.
- **314:** after all 12 devices of a vault were restored, one stored nothing for 29 s though it kept hearing its peers. **Open**, and the cause is unknown. Eight repeats at
  once, at a load of 300, all failed on deadlines, and were not traced. Five others passed. A sixth, on two starved threads, raised `restored` after 5.5 s where 5 are allowed,
  once it had the revision that proves it. 200 simulated histories of the same shape passed, 180 of them with a limit of 12 s.

## Steps

Times are p50 / p99 / maximum. All devices used fsync.

| | Where | Devices | Event | Result | Violations |
|---|---|---|---|---|---|
| 1 | one machine, shared with other work at a load of 75 | 4,000 | all servers down, then a quarter of the mailboxes killed | path back 10.3 / 25.5 / 30.9 s | 47 `fork_flagged`, 3 `converged` |
| 2 | the same at a load of 90, six cores for the devices | 15,000 | all servers down | most devices never got in; 2,016 deliveries never finished | 6,683 `converged` |
| 3 | 4 machines, old exchange | 15,000 | all servers down | path back 5.1 / 12.3 / 17.6 s | 0 |
| 4 | 4 machines, new exchange | 15,000 | all servers down | path back 7.5 / 19.8 / 23.7 s | 0 |
| 5 | the same | 15,000 | 87 wakes a second | wake 456 / 919 ms / 9.1 s | 2,563 `converged`, 36 `fork_flagged` |

Steps 3 to 5 are a fortieth of the fleet: 8 relays 80 ms away, 4 mailboxes on two cores 150 ms away, 0.5% loss, and 16 cores for the devices.

- **Steps 1 and 2** measured the machine. In the one vault of step 1 that we traced, a finding was shown 6 s after the commit that caused it. Step 2 shows what starved
  devices do: dials time out and are made again, and 41% of the processor time went on dialling.
- **Step 3** stopped at 8,192 connections a mailbox. That was the limit of 4,096 for one address, met by a machine with 7,500 devices. The lab now lifts it.
  Its mailboxes therefore did less work than those of step 4, and the two cannot be compared.
- **Step 4** kept the devices' processors over 90% busy for 39 s. A fifth of their time went on checking, after each failed dial, that the store had not been
  replaced. A step that sends and shows nothing now skips that. Slow devices also opened spare relays: 50,000 connections at the peak instead of 30,000.
- **Step 5**'s slow wakes took six round trips, not three. A wake asks only its first mailbox for the edits, and waited three round trips for that
  one before fetching from another. It now waits 1.2. The violations all came at settling, when 14,000 devices woke in one instant: each had a
  thousandth of a core, some stood still for 9 s, and the mailboxes' two cores were full for 27 s.

A sixth step ran on the shared machine at `64413fb`, with 4,000 devices, 3 relays, 4 mailboxes and round trips of 40 to 150 ms without loss. Its processors were
over 90% busy for 665 s of 920. It is the only run of this version with every relay down for ten minutes.

| Event | Result |
|---|---|
| All servers down | path back 6.8 / 10.8 / 11.7 s |
| The same, and a mailbox killed | 16.2 / 26.7 / 28.7 s |
| Every relay down for ten minutes | edits meanwhile 105 ms / 21.8 s / 32.6 s; one `converged` violation |
| The relays return | edits 106 ms / 1.1 s / 1.2 s; connected again 1.9 / 4.5 / 6.3 s |

The slow edits were in the outage's first 35 s. The machine's load was about 300 then, so we cannot tell that from a slow turn to the mailboxes.

## The whole fleet

Five of seven requests for machines were refused, and the last was met in part, so there was time for one run. It used `97771e5` on 192 machines, 40 to 150 ms apart
with 0.5% loss: 128 of eight cores for the devices, 38 of four for 300 relays, and 26 for 160 mailboxes, which were held to 78 cores. 54 servers lied. It was
`fleet-total-outage` with the outage twice, at 20 s and 140 s, and 200 edits a second. At 205 s, 5 s after the second return, 7 of the mailboxes' 26 machines lost
power, and were started again 2 s later. The fault's window was taken from the command before the records were read.

| | Samples | p50 / p99 / maximum | Target |
|---|---|---|---|
| Edit to peer, before any outage | 15,870 | 48 / 158 ms / 1.4 s | |
| Path back to current | 47,579 | 6.4 / 13.8 / 29.0 s | p99 10 s **missed**; 30 s met |
| The same with the power loss | 47,394 | 7.8 / 18.7 / 54.4 s | 30 s **missed** |
| A relay connected again | 600,000 each time | 2.5 / 8.7 / 25.6 s, and 3.6 / 10.8 / 24.0 s | |
| A mailbox connected again | the same | not within 60 s for 363,707, and then 375,296 | |

All 46,000 edits arrived, and all 120,000 vaults ended with equal heads. There were 26 `converged` violations, all from 230 s on, and no other. We did not trace
them one by one. Clocks were up to 62 ms from machine 0's. The records took about 70 MB.

**The mailboxes never recovered.** They held 1.8 million connections before the first outage, and at most 290,000 after it. Their processes were nearly idle, using about
6 cores in all, and a profile of one machine's seven shows 1.9 s of work in their first 25 s. The machines were not idle: they stayed 60 to 85% busy from the moment of the outage, and on the one
we examined the tunnel that carries its packets was the busiest process. That machine had sent 19 million resets and 5 million SYN cookies, and had accepted 110,000 connections, 80,000 of them before the
outage. At about 125 s, 22 of the 26 machines held under 5,000 connections each, and the best held 113,000.

Our reading is that redials exceeded what a machine's tunnel can carry, so that answers came after the dials had timed out, and the retries kept it so. We did not measure that delay.
The tunnel is the test's, and far slower than a network card. But the load that sustained it is the product's: a device with every path down dials about once a
second, and tries spare servers too. The steps with 4 machines did not show this. There a mailbox machine had 15,000 devices, and here 23,000.

Relays took 1.08 million connections in their first 5 s, on 58 cores, and carried the catching up. They then overshot to 1.6 and 1.7 million, against the usual 1.2. The
devices' machines were over 90% busy for at most 8 s. On one of them, opening sockets took 28% of the devices' time and TLS 4%.

The second outage thus began with most mailboxes already out of reach, and says little about the power loss itself.

A run of `fleet-wakes` on the same machines never began: the command reached them after its start time.

## A 27th of the fleet

A request for 7 machines was refused. Of the 12 that we then asked for in two steps, 10 came, which set the share at 3/80: 22,500 devices on four machines of eight cores, 11 relays on two
of four, and 6 mailboxes on three machines that each gave them one core. Two relays and a mailbox lied. Three sites were 40 ms across and 80, 120 and 150 ms apart, with 0.5% loss. One
vault in 20 was recorded in full. Each fault's window was taken from its command before the records were read.

| | Code | Event | Path back to current | A mailbox is connected | Violations |
|---|---|---|---|---|---|
| 1 | `245a7b3`, with counters of why paths end | every server down for a minute | 4.2 / 9.9 / 12.9 s | 5.4 / 19.2 / 24.3 s | 0 |
| | | again, and two mailboxes lose power | 3.7 / 9.6 / 10.6 s | 4.7 / 16.6 / 20.7 s | 0 |
| 3 | `d167ac0` | every server down for a minute | 4.1 / **11.2** / 12.1 s | 3.9 / 11.4 / 14.4 s | 0 |
| | | again, and two mailboxes lose power | 4.2 / 8.6 / 9.7 s | 3.8 / 13.4 / 17.7 s | 0 |
| 5 | `fdb689a`, the old dials | every server down; all mailboxes on one machine | 5.3 / **12.4** / 14.4 s | 5.6 / 21.1 / 28.1 s | 0 |
| 6 | `d167ac0` | the same | 5.2 / **10.9** / 12.1 s | 3.7 / 11.3 / 13.9 s | 0 |

| | Code | Event | Result | Violations |
|---|---|---|---|---|
| 2 | `245a7b3` | every relay down for ten minutes | edits meanwhile 47 / 129 / 896 ms; afterwards 49 ms / 817 ms / 1.3 s; a relay is connected 1.4 / 4.0 / 4.6 s | 0 |
| 4 | `d167ac0` | 131 wakes a second | wake to current 131 ms / 609 ms / 12.5 s | 0 before settling |
| | | at settling, all sleepers wake at once | 8.6 / 17.8 / 30 s | 13 `fork_flagged`, 2 `converged` |

**Runs 5 and 6** gave one machine the load of a mailbox machine of the whole fleet: 22,500 devices, and six mailboxes on three of its four cores.

| On that machine | Old dials | New |
|---|---|---|
| Resets a second during the outage | 16,100 | about 7,000 |
| Connections at the peak, where 67,500 are needed | 104,000 | 67,600 |
| Connections accepted after the return | about 195,000 | about 76,000 |
| Seconds until it was quiet | about 35 | about 20 |
| The mailboxes' processor time, for the run | 189 s | 108 s |

The old code thrashed, but **did not stay swamped** as it had in the whole fleet, where each tunnel had 191 peers and not 9. So these runs show less load, and not that the collapse is gone.

**The p99 of 10 s** was met in three returns of five on the new dials, and missed by 0.9 and 1.2 s in the others. The devices' machines, with 700 devices a core, were over 90% busy for 6 to 10 s
of each return, and a relay's connection alone had a p99 of 7.6 to 8.8 s, against 4.0 s when only the relays returned. Run 3's profile has no hot spot: 30% in the core, 18% in opening sockets and 8% in TLS.

**The crowd of wakes** filled the mailboxes' cores for all 30 s, and kept the devices' over 80% busy for 16. In the one `fork_flagged` that we traced, the device recorded nothing but traffic between the exchange and 5.6 s later, and then showed the
finding. Both `converged` are of one device, which took 19 s to get a relay and still lacked one edit when the run ended 10 s later. Wakes are not paced, and late mailboxes still draw spares: a machine went from 22,500 connections to 27,800.
The wakes' p99 is over all three distances, and was not split by them.

**`offline-week` failed badly** at `d167ac0`. Our own machine was never quiet, so it ran on the four device machines, with its 150 servers on the same 32 cores. That is harder than
the one-machine run: there are round trips and loss, and 5,000 devices and the lab's full record fsync to each disk. The machines were over 80% busy from the return to the end, 70 s later, and a
save took up to 70 s. Half of the deliveries had finished after 26 s, and 32,521 never did. The profile has no hot spot: 34% in the core's steps, 15% in the lab's edits and 9% in dials.
The lab shares the blame, by an amount that we have not measured: each process flushed its record once for every waiting device, one after another. It now skips a flush that has nothing to write.

| Violations | Cause |
|---|---|
| 78,834 `converged`, 67,543 `fork_flagged` | deadlines |
| 44 `no_loss` | In the five vaults that we traced, a device had an edit and not yet its attachment when the run ended. |
| 5 `no_false_alarm` | The lab's, in the one that we traced: it recorded that a device was offline, waited 2 s for the disk, and only then cut it off. It now cuts first. |

A rehearsal of `many-machines` on six machines, with 250 devices, two power losses, a pause, a partition and a destroyed machine, had no violation. Its edits' p99 was 11.6 s and a path came back in at most 18.8 s, with its only mailbox machine among those struck; we did not trace those.
The test at full size has not run on this version.

## Where a mailbox gives out

`mailload` at `217930c` offered wakes (TLS and a check-in) for 8 s to one mailbox on two cores, on the shared machine at loads of 70 to 170.

| Offered a second | Done a second | For a second of CPU | p50 / p99 | Resident |
|---|---|---|---|---|
| 1,000 | 1,000 | 1,153 | 34 ms / 1.0 s | 402 MiB |
| 2,000 | 1,181 | 1,202 | 3.1 / 9.1 s | 481 MiB |
| 3,000 | 1,478 | 1,222 | 4.2 / 11.3 s | 493 MiB |
| 4,000 | 1,856 | 1,466 | 5.4 / 11.9 s | 484 MiB |
| 6,000 | 1,866 | 1,492 | 12.0 / 19.6 s | 490 MiB |

Past its limit it queued, answered everything correctly and did not grow. But this load holds at most 2,048 connections open and never gives up, so it cannot show the collapse above.

## `offline-week` on one machine

At `165c103` it had 21 `fork_flagged` and 3 `converged` violations, and `f97c062`, run straight after, had none. Both delivered every edit, and both kept the processors full for 15 s.

- In the one `fork_flagged` that we traced, the finding was shown 6.0 s after the exchange, where 5 are allowed. That device showed nothing in between.
- All three `converged` are of one device. It closed its paths one by one until it had a single relay, while one of its mailboxes lied. That looks like the rule by which
  a [flooded device](jams.md) closes spare paths, set off by a busy processor and not a narrow link. We have not confirmed that.
