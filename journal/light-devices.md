# Light devices, and the events at production size

**Decision.** The lab loads servers with [light devices](../docs/develop/fleets.md), which run the product's courier under a short script, beside real ones that give the latencies.
What they showed changed five things in the product.

**Problem.** The storm of 600,000 had run [once](fleet-runs.md), on 192 machines and earlier code, and had collapsed the mailboxes. A real device takes over a megabyte, so nothing of that size could be repeated cheaply.

## Options

| Option | Verdict |
|---|---|
| 600,000 real devices, recorded in brief | replaced. It needs 1,000 cores for the devices alone. Its four workloads are deleted |
| A load that only reads, as in an earlier trial by a model (1.5 million on six cores; not measured again) | not enough. A returning device also checks in six times and shakes hands with two relays, and retries are what collapse |
| The real scheduler, with no store | not built. It costs 30 to 50 ms for a return, against 5 to 7 |
| The product's courier and redial rules, under a script | taken |
| Get the tickets by handshakes | not built. Eleven for each device would cost more than the event |
| Check each receipt's signature at once | it was 13% of a collapsed run's work, and 22 checks are about 1.8 ms. Honest servers' now wait until the end |
| Delay and loss in the light devices' timers | not built. On loopback they retry sooner than at a distance. Real round trips need many machines |

The script follows a trace of 120 real devices, returning within 10 s. These are for each device, over about the next minute, with the changes below.

| | Reads | Check-ins | Dials | Datagrams |
|---|---|---|---|---|
| Real | 20.9 | 6.3 | 3.5 | 55 |
| Light | 15.3 | 5.8 | 2.6 | 50 |

So light devices were **up to a quarter lighter**, until [they shared more of the product](the-storm-rig.md). They leave out the dials by which peers meet at a mailbox, and some reads after notices.

**Roofline.** We first reckoned 2 ms for a device and its servers, which would have fitted the whole storm on 32 cores. The trace made it 6, and the first run 14: a handshake costs about
0.6 ms at the client, and on a virtual machine each datagram that wakes a process costs more than its cryptography. Hence the shares.

## What was wrong in the product

**1. A mailbox was full of check-ins that nobody waited for.** Each returning device told the sleeping author, in three mailboxes at once, that its edit had arrived. Each such check-in also draws notices, asks and reads.
They are now spread over 20 s after a muster.

**2. Silence led to dials, and dials to more silence.** A server that has just answered now has 8 s, not 1.5, before it is dialled for a bare check-in or an ask.

One mailbox had two cores to itself and the exact load of the sudden storm, with no power loss. It needs 4,500 connections. One run each. The devices shared busy cores,
and in the middle two rows their timers ran 3.5 s late at p99, against 1.1 s. That eased those runs.

| | Peak connections | Dials for each device | Requests unanswered |
|---|---|---|---|
| Neither | 18,847, its limit | 4.3 | 4,413 |
| The first alone | 4,990 | 2.7 | 0 |
| The second alone | 6,732 | 2.8 | 127 |
| Both | 5,481 | 2.6 | 3 |

**3. Under overload, the system chose what to drop.** The port's reader got a sixth of the mailbox's time, so reads were lost as readily as check-ins, and `busy` was hardly needed.
A reader that is behind now takes longer turns, and puts off seven in eight bare check-ins. The two halves were not measured apart.

Here 3,612 devices returned to a mailbox that shared one core with busy loops. One run each, with the first two changes.

| The mailbox has at most | 0.39 core: p99, maximum | Dials for silence | 0.29 core: p99, maximum | Dials for silence |
|---|---|---|---|---|
| Before | 0.29, 1.6 s | 2,611 | 4.0, 14.7 s | 16,630 |
| Bare check-ins put off | 0.20, 0.3 s | 77 | 1.8, 15.4 s | 11,072 |
| And reads too wait 8 s once a full datagram has passed ([patch](../lab/trials/spare-busy-servers-the-dials-for-reads.patch)) | 0.36, 1.7 s | 865 | 2.3, 5.9 s | 8,834 |

The last was not taken: it gained nothing clear, and adds a field to the tickets and a ping to a wake. At one and a half times the storm's load on two cores, and with no relays, **all three stayed collapsed** for the 35 s that we watched.
Putting check-ins off left throughput level in `shareload overload`: 5,134 and then 5,047 check-ins a second, and 15,426 and then 15,814 mixed requests.

**4. A server that came back was met by handshakes.** A dial to a dead server hangs for 8 s, and the system repeats its SYN every second, so it found the server back before any datagram did.
Such a dial now tries one more datagram first. With 6,000 devices the returning mailbox held 7,050 connections without this and 8,711 with it, while the lab's cores were full. With the second change as well it held 3,115.
So its gain by itself shows only in the courier's test: [the bug](bugs/handshakes-greet-a-server-that-is-back.md).

**5. Edits went on being pushed only to dead relays:** [the bug](bugs/edits-are-pushed-only-to-silent-relays.md). With 200 real devices, 30 edits a second and three relays in four dying,
an edit's p99 fell from 3.5 s to 0.33. The slowest still took 7 to 8 s, which we did not trace. One run each.

## The events

One run each, on 32 otherwise idle cores, over loopback. Times are the real devices'. None of these runs had the third or the fifth change. [Later runs](full-size-runs.md) met the two rows that are missed or not shown here.

| Workload | Commit | Result | Target | |
|---|---|---|---|---|
| `fleet-storm` | `8a8671ad` | current after 0.36 s at p99, 4.1 s at most. A mailbox took 1.22 cores and 650 MiB | 2 s | met |
| `fleet-sudden-storm` | `a185f705`, with no change | 14.5 s; 23.9 s | 5 s; 30 s | missed |
| | `c1d00909` | 6.65 s; 21.7 s | | missed |
| | `8a8671ad` | 3.95 s; 13.4 s. A mailbox took 1.79 cores and 708 MiB | | met, narrowly |
| `fleet-servers-die` | `8a8671ad` | an edit's p99 1.32 s, 8 s at most. The mailbox took 1.47 cores and 681 MiB | 1 s; two cores and 4 GiB | **missed**; met |
| `fleet-breach-day` | `36f3c70a` | an edit's p99 24 ms; a removal 0.7 s at p99, 7 s at most | 1 s; 5 s | **not shown**: the warm-up had collapsed |
| `fleet-silent-servers` | `36f3c70a` | a wake's p99 1.05 s. Four vaults of 2,500 had no honest mailbox among six, and each woke once in vain | 2 s; two more turns | met |

The rows at `8a8671ad`, the sudden storms and `fleet-silent-servers` had no violation. A first `fleet-servers-die`, whose warm-up collapsed too, had 32 of `converged`.
A breach day with a twentieth of the light devices, on three cores, had none: edits took 21 ms at p99, and removals 84 ms at most.

**The bottleneck is a mailbox's two cores, and the dials that follow when it drops reads.** In all three runs at `8a8671ad` a mailbox reached its limit of 18,848 connections, which shuts out devices without UDP.
In the sudden storm the light devices' own p99 was 8.4 s and their slowest took over 36 s, so they missed the target that the 800 real ones met. One was still [behind at the end](#behind-at-the-end).
In `fleet-servers-die` the machine was 75 to 90% busy before any server died, so the lab shares the blame.

**What to try next.** A full mailbox should close idle connections of devices that hold tickets. The further ranks open 25 s after a return for all devices alike, which makes a second peak. A dial to a dead server has 8 s each time, outside the budget for redials.

## Behind at the end

Twenty light devices ended a breach day behind, and one a sudden storm. In both runs a mailbox had reached its limit of connections. Their state was not kept, so we
lowered that limit in small shares, and printed the paths of each device that ended behind. One run each.

| Share, by its light devices | Connections that a mailbox needs | Its limit | Failed dials | Behind |
|---|--:|--:|--:|--:|
| Breach day, 6,237 | 339 | none; 250 | 0; 1,456 | 0; 1 |
| Breach day, 16,684, with more edits and wakes | 874 | none; 500 | 0; 8,724 | 0; 10 |
| The same on one core | 882 | 1,100 | 0 | 1 |
| Sudden storm, 3,982 | 407 | none; 300 | 12,284; 13,445 | 0; 3 |

- **In 14 of the 15, the reader or the author had no UDP, and the mailboxes were full.** The four that we read path by path were shut out of all six. A share makes that likelier than the whole does, since
  a vault's six ranks lie on two or three machines. One of them had peers online, but both its usual relays lied, and the script answers no call on a further one.
- **One was the script's fault, and is mended.** In a vault whose relays the run leaves out, an edit made with every peer online was neither deposited nor handed to those peers.

None pointed to a lost lease or notice. That the full runs' 21 had the same causes is an inference.

## Wrong guesses

- We took a return for six reads. It is 16 to 21, since each peer's check-in is read.
- We brought 200,000 devices online in 21 s before the run began. That was a worse storm than the one under test, and it never cleared. The warm-up is now paced for the mailboxes.
- The checker blamed real devices for not logging forgeries that had gone to light ones. A relay's forgeries were also counted when a lease could not carry them.
- The courier's test of an outage passed because its dials never outlasted one.
- Three runs of one mailbox were void. In two the light devices were starved of processor time, which smooths the load, and in one the mailbox was.

**Memory.** A light device takes about 90 kB, where a real one takes about a megabyte and a disk.
