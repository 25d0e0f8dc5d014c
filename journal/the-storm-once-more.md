# The storm, once lateness adds no work

**Questions,** written before the machines were borrowed.

1. One machine cannot play the devices that overload a real mailbox on a real network, and [a model of that](a-storm-that-ends.md) has misled us before. Do the changes against an overload work there? Three fortieths of the event answer that, on 47 machines, with old and new code in turn.
2. If they do, where does the time of [the whole event](where-the-storms-time-goes.md) go now? The three fortieths did not foretell the whole last time, so only the whole can say.

**Answer.** The overload no longer feeds itself. On the same 500 machines a real device's return took 3.9 s at p99, where 0.8.0 took 13.4 and broke the fifth promise 39 times. **The target of 2 s and 10 s is still missed.**
Mailboxes still drop over half of their datagrams at the peak, and the relays' machines are now full as well.

## The whole storm

One run each of `fleet-sudden-storm-whole-hard`, first `d73cad13` and then 0.8.0 (`4a2f7737`), on 500 virtual machines of four cores: 150 for 900 relays, 80 for mailboxes and 270 for devices. The network was [as before](where-the-storms-time-goes.md), and so is the limit.
Times are in seconds. Light devices stop 40 s after the first return. **The new code here lacks [the later dials](bugs/ports-that-close-together-pass-for-a-crowd.md) that narrow a gap in the promise.**

| Half; 90%; 99%; the last | 0.8.0 | `d73cad13` | The limit |
|---|---|---|---|
| **The job,** from the first return: light devices are current | 6.2; 10.9; 20.0; over 40 | 5.7; 10.0; 11.9; over 40 | 5.2; 9.2; 10.1; 10.3 |
| A mailbox has answered | 6.2; 11.4; 36.6; over 40 | 5.4; 9.6; 11.4; over 40 | |
| A relay has welcomed the device | 5.4; 10.0; 12.4; over 40 | 5.4; 9.6; 11.4; over 40 | |
| The edit that one in ten brings is stored | 17.5; over 40 | 10.0; 14.1; 23.7; over 40 | |
| **One real device,** from a path's return | 0.73; 2.7; **13.4**; 41 | 0.30; 1.05; **3.9**; 10.8 | 0.12; 0.32 without UDP |
| The same, from its own return | 0.60; 2.5; 17.3; 43 | 0.31; 0.87; 3.9; **37** | |
| A light device | 0.68; 2.5; 12.4; over 40 | 0.37; 1.0; 3.9; over 40 | |
| Light devices behind at the end; edits not stored | 2,100; 13,690 | 632; 272 | |
| Violations | 39 `converged`, 1 `authentic` | 1 `no_crash`, for a machine that never began | |

| Cores of the median machine, of four, until 90% were current: 0.8.0; new | Mailbox | Six relays | Devices |
|---|---|---|---|
| Our programs ran | 0.52; 0.59 | 1.31; 1.28 | 1.84; 1.70 |
| The servers' threads were ready, and waited for a core | 0.36; 0.20 | 4.81; 4.33 | |
| All programs computed | 0.63; 0.61 | 0.98; 0.94 | 1.33; 1.25 |
| In the kernel, mostly for the machines' tunnel | 1.61; 1.40 | 1.58; 1.59 | 1.42; 1.40 |
| Idle with a wait for the disk | 0.10; 0.14 | 0; 0 | 0; 0 |
| Taken by the host | 0.22; 0.10 | 0.56; 0.40 | 0.51; 0.31 |
| Idle, waiting for packets or timers | 0.93; 1.38 | 0.52; 0.76 | 0.48; 0.78 |
| Datagrams a second: read | 8,200; 10,000 | 6,800; 7,800 | 3,900; 4,600 |
| Dropped at the socket | 26,500; 14,200 | 0; 0 | 0; 0 |

| What those who stay online sent the living mailboxes, in thousands a second | Before the storm | Its worst 5 s |
|---|---|---|
| 0.8.0: asks; requests; dials | 768; 22; 2 | 2,068; 1,000; 455 |
| New | 742; 63; 39 | 894; 79; 56 |

The new code's dials before the storm are probably for two mailboxes that were down.

**Why the last were last.** Of the 5,709 light devices that took over 3.85 s:

| Cause | Evidence |
|---|---|
| Waiting for a mailbox: most | 4,391 devices had no mailbox's answer by then, and 1,637 no relay's welcome |
| A fault, or liars | With one sound mailbox or none, 4.0% were among them, and with six 0.2%. Those are 12% of the slowest |
| More work | Without UDP 1.3% were among them, and with it 0.8% |
| A slow machine of the lab's | 121 returns began that late |

The real device that took 37 s from its own return was not traced. The checker found no path that delivered to it for most of that time.

**What spoils the comparison.** Each is one run. In the new code's, one mailbox never began, since its disk stalled while it was filled, and two more began 25 and 121 s late. One mailbox's machine and one of relays lost their links.
In 0.8.0's, some machines' links were silent at times, and the lab's timers were later: 0.88 s at p99, against 0.11. It also had [36 wrong receipts](leads-not-followed.md), probably for datagrams of the run before. The two runs took 615 core-hours.

## What stands in the way

1. **The returns alone overload a mailbox here.** At their peak they send 840,000 datagrams a second, beside 580,000 asks of the others, and the median mailbox got 0.59 of a core. [The floor](more-from-each-core.md#the-floor) needs more cores, or fewer reads for each return.
2. **The relays' machines are full.** Their threads waited for a core three times as long as they ran, with six relays and a tunnel on four cores. A device without UDP waits there twice: its median is 0.5 to 0.8 s, against 0.25. That is the lab's density, and not a relay's own limit.
3. **The returning devices' first asks come together,** 370,000 a second some 30 s later, since they returned together.

## Three fortieths

One run each, of `fleet-sudden-storm-part`. The first two shared 47 machines, and the last two 39 others.

| Product | Real devices: p99; worst | Light | An edit stored: half; p99 | Standing dials a second: at most; after 30 s | A mailbox's connections |
|---|---|---|---|---|--:|
| `16f4a626` | 0.62; 1.1 | 0.88; 21 | 2.1; 7.1 | 7,300; 13 | 1,684 |
| 0.8.0 | 0.68; 1.2 | 0.65; 11 | 1.4; 5.4 | 10,100; 6,800 | 17,088 |
| With the later dials | 0.83; 4.9 | 0.71; 22 | 1.4; 5.4 | 260; 40 | 379 |
| `d73cad13` | 0.66; 3.6 | 0.77; 22 | 1.6; 5.7 | 5,000; 3 | 1,619 |

The last two had no violation, but their mailboxes were hardly overloaded, so they **do not show what the later dials cost in the whole storm.** The model puts it at 2.2 times the usual idle traffic, for 1.6.
The slowest light device, which had no UDP, took over 20 s in each run of the new code, where the slowest such took 7.7 s with 0.8.0. A fix that was aimed at that by a reading did not end it.

**A wrong guess.** We expected the owner to gain there too. On those quick machines 0.8.0 never left its overload, but served owners as soon or sooner. Once more the part did not foretell the whole.
