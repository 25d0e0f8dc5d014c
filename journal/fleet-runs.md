# Running 600,000 devices

**Decision.** The lab measures every machine's clock against machine 0's and corrects the record before judging it. A very large
fleet records 2% of its vaults in full and the rest in brief, keeps each vault on one machine, and gives relays and mailboxes machines
of their own. Waits across a time with no possible path are reported apart.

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
