# Where the storm's time goes

[A later run](the-storm-once-more.md) has the table for 0.9.0.

**Question,** written before the machines were borrowed. The main job at full size is 600,000 devices that return within 10 s, on top of 3.4 million that stay online, with 30% lacking UDP, as a third of the mailboxes fail.
It has never been run whole: the [earlier run](storm-on-a-network.md) had nobody staying online, and 5% without UDP. One machine holds one mailbox at half its load, with [ideal relays](the-storm-rig.md), and so cannot say
how long the whole takes, which of relays, gateways, mailboxes and the devices' own waits takes that time, or who is last.

**Answer.** The job's limit is 10.3 s. Nine in ten devices are current after 10.4 s, and 99 in a hundred after 15. The last take over 40, and **the target of 2 s and 10 s for a return is missed.**
The time goes to the mailboxes, which drop four datagrams in five. Most of those come from the devices that stay online, whose retries keep the overload going after the storm is over.

## The whole storm

One run of `fleet-sudden-storm-whole-hard`, with the product of `c213b303`: 6,250 real and 3,999,913 light devices, 600 relays and 80 mailboxes, some lying. It had 500 virtual machines of four cores, which was the most that we were given.
Devices were 80 ms from relays and 120 from mailboxes, with 0.5% loss each way. `keystead-lab merge` prints these figures.

| | Half | 90% | 99% | The last | The limit |
|---|--:|--:|--:|--:|--:|
| **The job,** from the first return: light devices are current | 5.9 s | 10.4 s | 15.4 s | **over 40 s** | 5.2; 9.2; 10.1; 10.3 s |
| A mailbox has answered | 6.2 | 10.9 | 24.8 | over 40 | |
| A relay has welcomed the device | 5.4 | 9.6 | 11.4 | over 40 | |
| The edit that one in ten brings is stored | 16.1 | over 40 | | | |
| **One return,** from its own start: a real device is current | 0.43 | 1.4 | **6.3** | **32** | 0.12; 0.32 without UDP |
| A light device is current | 0.46 | 1.6 | 8.8 | over 40 | the same |
| The lab has begun that return | 0.003 | 0.14 | 1.1 | 15 | 0 |
| A mailbox has answered | 0.50 | 2.5 | 20 | over 40 | the same |
| A relay has welcomed it | 0.19 | 0.62 | 2.6 | 37 | 0.16 |
| Its edit is stored | 10.9 | 37 | over 40 | | 0.12 and an fsync |
| **The 270 machines for devices:** 90% of one's devices are current | 10.0 | 10.4 | | 18.3 | |
| 99% of them | 14.1 | 16.1 | | over 40 | |

| Cores of the median machine, of four, until 90% were current | Mailbox | Four relays | Devices |
|---|--:|--:|--:|
| Our programs ran | 0.44 | 1.05 | 1.76 |
| The servers' threads were ready, and waited for a core | 0.48 | 2.32 | |
| All programs computed; were in the kernel; in interrupts | 0.59; 1.75; 0.34 | 0.86; 1.49; 0.26 | 1.29; 1.38; 0.20 |
| Idle with a wait for the disk | 0.10 | 0.00 | 0.00 |
| Taken by the host | 0.34 | 0.37 | 0.48 |
| Idle, which is waiting for packets or timers | 0.84 | 0.95 | 0.57 |
| Datagrams a second: read; dropped at the socket | 8,600; 34,700 | 6,400; 0 | 3,900; 0 |
| Before the storm: our programs ran; datagrams read | 0.21; 9,900 | 0.40; 4,200 | 0.64; 3,200 |

The kernel's share is mostly the tunnel that carries these machines' packets. The host's is counted apart, so a column can pass four.
A mailbox's own time, by the profiles of 53: the store 25%, sending 16%, asks 11%, sealing answers 9%, opening requests 8%, receiving 7%, handshakes 6%, reads from memory 5%, signing 4%.

**How the limit was counted.** The returns are spread evenly over 10 s, and each needs one round trip to a mailbox. Without UDP it needs two to a relay and two through it.
Processors do not bind: an earlier study by a model put a return's floor at 0.6 ms of a mailbox, which is 6.8 s of the 53 living cores. We did not count that again.

**The long tail** is over 30 s, three times the rest of the job. Light devices stop 40 s after the first return, when 1,157 were still behind and 15,024 edits unstored. Of the slowest 1%:

| Why they were last | Evidence |
|---|---|
| Waiting for an overloaded mailbox: most | 66% of them had three or more sound mailboxes. The p99 was 2 to 3 s with six, which is mostly before the failure, and 7 to 9 s with four |
| A fault, or liars | With one sound mailbox or none, 4.2% were among them, against 0.7% with four. Those are 13% of the slowest |
| A slower machine of the lab's | Five of the 270 had 19% of them. Their timers ran 5 to 12 s late at p99, and the host took two cores of four of them |
| More work | Without UDP 1.1% were among them, and with it 0.8% |

No edit of a real device was lost, and no honest server gave a wrong answer. **Two real vaults of 1,250 broke the fifth promise:** an edit took 30.6 and 32.3 s, though both ends had a relay.
We guessed that late mailboxes had stretched the waits by a healthy relay, and the simulator did not bear that out. Those relays' machines were among the worst in resent segments, and [a crowd kept the further relays closed](bugs/a-crowd-hides-the-third-relay.md).

## What stands in the way

Sent to the living mailboxes, in thousands a second:

| | Before | 0 to 10 s | 10 to 20 | 20 to 30 | 30 to 40 |
|---|--:|--:|--:|--:|--:|
| Returning devices: datagrams | | 801 | 614 | 635 | 567 |
| Those that stay online: asks | 772 | 1,820 | 2,049 | 1,915 | 1,061 |
| Their requests' datagrams | 19 | 327 | 863 | 1,139 | 1,236 |
| Their dials | 1 | 269 | 380 | 389 | 396 |

1. **An overload feeds itself.** An ask that goes unanswered is repeated, then becomes a dial and a request, as the fifth promise demands. A mailbox that cannot answer all asks is thus sent four times as much, for as long as that lasts.
2. **These machines gave a mailbox 0.44 of its core,** since it waited behind the tunnel for as long as it ran. So this was about twice the planned load, on processors that are slower than ours. With 0.64, in the fifth run below, the overload ended by itself.
3. **A return is followed by some 50 datagrams that nobody waits for.** They go on for 30 s at the storm's own rate. [The likely cause](what-a-mailbox-sheds.md) is a check-in that is put off and costs its path.

## The runs that led there

Three fortieths of the event (`fleet-sudden-storm-part`, with no lying mailbox), one run each, and each on other machines. So a row's change is **not** measured apart from its host's speed, which the last column shows.

| Product | What it added | Real devices: p99; worst | Light | An edit stored: median | Standing dials a second, at most | A mailbox ran, of a core |
|---|---|---|---|--:|--:|--:|
| `413151a6`, on too few machines | | 8.9; 11 s | 38; over 40 | 37 s | | 1.29 of two |
| The same | | 17.6; 34 | 16; over 40 | 34 | | 1.14 of two |
| `01ce7803` | [batches](a-mailbox-in-batches.md); mailboxes split in two | 2.2; 34 | 3.4; 35 | 31 | | 0.57 |
| `53145fb7` | [calls shed, leases kept](what-a-mailbox-sheds.md) | 2.7; 6.7 | 4.0; 38 | 30 | 51,000 | 0.50 |
| `1a46b706` | a queue for asks; a fourth core for the tunnel | **1.0; 1.6** | 1.5; 14 | 3.4 | 9,800 | 0.64 |
| `e87f7f47` | [rarer tries of dead servers, four gateways](bad-days.md) | 1.2; 2.3 | 1.3; 35 | 6.2 | 38,000 | 0.55 |
| `dc27e674` | [further relays after 20 s](bugs/a-crowd-hides-the-third-relay.md) | 3.2; 9.0 | 2.1; 31 | 6.8 | 30,000 | 0.57 |

The first had one violation of the fifth promise, and the others none. In the last, the host had taken 2.4 cores from one mailbox's machine, which was overloaded before the storm began. Before the storm a whole mailbox took 0.71 cores in the second run, and two halves 0.40 in the fifth.

## Options that we did not take

| Option | Why not |
|---|---|
| Asks that draw no answer unless there is news | It would save about half of the standing packets. But a lost ask would go unnoticed, and two in a row would break the 30 s. Not built |
| One mailbox of two cores to a machine | The tunnel's one core was full when a whole mailbox was sent 60,000 datagrams a second. So each was split in two, and **filling two cores is still not shown** |
| The whole run again, on later code | One costs 440 core-hours, of which 180 go to starting the machines |

## What these runs leave out

- Mailboxes are killed by the lab, and not by a power cut. Limits for one address are lifted, since each machine stands for thousands.
- Standing vaults make no edits and have no week of deposits. Their sleepers lack nothing, so they are [not called by mailbox](bad-days.md).
- The report calls the lab a bottleneck in every run: light devices' timers were 0.55 s late at p99 in the whole one.
- The whole run had each relay split in two. With four gateways a half would pass 20,000 open files, so the workload now has three.

## Wrong guesses

- **That the cost of a return was the bottleneck.** Work had gone into that. The 3.4 million who only wait were a third of a mailbox's time before the storm, and 80% of its load after.
- That the three fortieths would foretell the whole. They gave 1.0 to 3.2 s, and the whole 6.3, on much the same code. The whole also had lying mailboxes, vaults with most of theirs dead, and busier tunnels.
- That four cores carry 30,000 light devices. They carry 15,000. And one address again ran out of ports, so a first attempt never began.
