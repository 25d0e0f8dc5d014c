# The figures up to 0.5.0

This is the performance page as it stood before [the figures of 0.6.0](final-figures.md). It has what was not measured again, such as faulty relays, pushes and a million edits.

Only [the first table](#beside-the-fifth-release) and [the last section](#many-machines) are of code with datagrams; all else describes devices on TCP. The [headline figures](#headline-figures) are of the fifth release, a few small fixes before its end. The others above [Many machines](#many-machines) have not been measured on it: they are of commit `aa2673d`, or of `71273cd` where marked †, and the simulated bytes of `a5a4ead`. "Before" is `f97c062`, the last commit of format version 1, run beside it.
Unless stated, a figure is the median of three runs on a 32-core AMD EPYC (family 25) virtual machine with ext4, with fsync and all verification on.
A pair of times is p50 / p99. The journal has [the runs' spread](figures-on-real-links.md), and [version 1's figures](figures-of-version-1.md)
for what was not measured again: one relay, one mailbox, the daemon's commands, NATs and 100 MB attachments.

The peers are git 2.39.5, with signed commits, and Syncthing 2.0.15, tuned for latency, through strelaysrv 1.19.2.
For them a record is a file of 400 or 500 bytes. Nothing tells git of a push, so each pull starts the moment that it can, which is git's best case.

## Beside the fifth release

Each row is of the commit that its link names, with the method and every run. The last ran on 32 otherwise idle cores, and the others on a busy machine.

| | Now | `22f47cc` | Target |
|---|---|---|---|
| [Round trips](datagrams-on-the-device.md) to ten missed edits; for all of `sync`, with eleven servers | 1.0; 3.1 to 3.6 | 3; 10.2 | 1; 3 |
| [A `sync` with an edit of its own](short-visits.md): round trips; at 64 kbit/s; bytes on TCP alone | 3.1 to 3.6; 3.3 s; 35 kB | 16; 5.2 s; 30 kB | 3; no worse: **missed** for the bytes |
| One missed edit at 150 ms with 2% loss, p99 | 181 to 218 ms | 668 to 785 ms | 250 ms |
| An idle daemon's hour, with its peer online; away | 145; 177 to 186 kB, and [up to 203](bugs/idle-budget-is-missed-while-a-peer-is-away.md) in the simulator | 16; 115 kB | 180 kB: **missed** |
| [A mailbox core's wakes](mailbox-cost.md): empty; one edit from memory; from disk | 17x; 10 to 12x; 7x | 1 | 15x; 10x; **missed** |
| [2 MB to four readers](measuring-the-link.md) 600 ms away | 11 to 12 s | 35 to 66 s | 15 s |
| 2 MB through mailboxes whose fsync takes 300 ms | 6 to 7 s | 45 to 58 s | 12 s |
| [30,000 records](large-vaults.md): the slowest edit beside a purge | 37 to 72 ms | 585 to 636 ms | 20 ms: **missed** |
| An edit on loopback, p99 | 5.2 to 5.9 ms | 5.2 to 6.2 ms | 0.75x: **missed** |

## Headline figures

`dca3996` and the fourth release took turns on an otherwise idle machine. Each figure is the median and range of three runs. The first five rows use the 150 ms [link](#slow-links), four at a time, and every record was compared afterwards.
The last two are `keystead-lab bench edit --count 600 --settle 30ms` on [loopback](#loopback). The peers' figures in the README are from the tables below.

| | Fifth release | `49c67af` |
|---|---|---|
| Start with 1 missed edit | 0.48 s (0.48 to 0.49) | 0.49 s (0.48 to 0.49) |
| 256 kbit/s: a password saved 5 s after a 2 MB attachment | 0.56 s (0.46 to 0.78) | 0.56 s (0.45 to 0.88) |
| 256 kbit/s: start with 2,200 new records | 46.7 s (46.6 to 46.8) | 46.3 s (46.3 to 46.4) |
| 1 Mbit/s: 3 MB from the phone to four devices | 27.6 s (27.6 to 27.7) | 27.6 s (27.6 to 27.7) |
| A newcomer's first sync | 1.92 s (1.92 to 1.92) | 1.91 s (1.91 to 1.91) |
| An edit is readable on all four others: p50 | 3.89 ms (3.78 to 3.91) | 3.54 ms (3.50 to 3.69) |
| The same: p99 | 6.23 ms (5.93 to 6.61) | 5.50 ms (5.35 to 5.83) |

## Slow links

One device, the phone, is in a network namespace behind a pair of TUN devices. A script, which is not in this repository, delays and paces the packets
between them, with a queue each way of 500 ms or 48 kB, whichever is more. TCP is real, the MTU is 1,500, and only a full queue loses packets. The other devices,
two relays and three mailboxes are on the fast side, and direct links are off. git goes through nginx with TLS 1.3. A start is timed from starting the program
until it has everything, and every record is compared afterwards. Bytes are IP bytes on the phone's link, in the direction of the data, until it is quiet.

Rows with a rate ran on a busy machine, all four systems at once, where the link sets the time. The others ran on a machine that did nothing but these benchmarks.

| 150 ms round trip, 3,000 records | Keystead | Before | git | Syncthing |
|---|---|---|---|---|
| Start with 1 missed edit | **0.48 s** | 0.78 s | 0.92 s | 2.5 s |
| Start with 1,000 missed edits | **1.5 s**, 0.57 MB | 1.6 s, 1.1 MB | 2.8 s, 1.6 MB | 13 s, 0.70 MB |
| A newcomer's first sync, with pairing for Keystead | **1.9 s**, 0.64 MB | 2.3 s, 0.64 MB | 2.0 s, 1.7 MB | 20 s, 2.0 MB |
| 256 kbit/s: start with 2,200 new records | 46 s, 1.4 MB | over 150 s | **40 s**, 1.2 MB | 49 s, 1.4 MB |
| 256 kbit/s: a password saved 5 s after a 2 MB attachment | **0.9 s** | 1.7 s | 64 s | 61 s |
| The same, saved 30 s after | **0.2 s** | 6.5 s | 39 s | 36 s |
| That attachment | 72 s | over 200 s | 69 s | **66 s** |
| 1 Mbit/s: 3 MB from the phone to four devices | 28 s, 3.3 MB | 175 s, 34 MB | **27 s**, 3.1 MB | 101 s, 12.5 MB |

The next link and vault were chosen after the design, and then used to tune it.

| 370 ms round trip, 7,000 records | Keystead | Before | git | Syncthing |
|---|---|---|---|---|
| Start with 1 missed edit | **1.1 s** | 1.9 s | 2.1 s | not run |
| Start with 1,000 missed edits | 4.2 s, 0.55 MB | **3.9 s**, 1.1 MB | 6.9 s, 6.6 MB | not run |
| A newcomer's first sync | 5.3 s, 1.4 MB | 7.4 s, 1.5 MB | **5.1 s**, 3.9 MB | not run |
| 180 kbit/s: start with 900 new records | 30 s, 0.60 MB | 64 s, 2.0 MB | **26 s**, 0.51 MB | 34 s, 0.59 MB |
| 180 kbit/s: a password saved 5 s after a 2 MB attachment | **0.8 s** | 5.9 s | 97 s | 92 s |
| That attachment | 108 s | over 200 s | 102 s | **97 s** |
| 2.6 Mbit/s: 3 MB from the phone to four devices | 15 s, 3.2 MB | 101 s, 62 MB | **14 s**, 3.1 MB | 42 s, 12.5 MB |

A first sync should take no longer than git's clone. On the longer link it **misses** that by 4%. Pairing and connecting take six round trips, and TCP's
slow start seven more, so [the floor](first-sync.md) is 4.8 s.

The following are one run each on such a link, against one plain TCP connection where one is named.

| What | Keystead | Target |
|---|---|---|
| Round trips until a starting daemon has 1 or 10 missed edits, at 600 ms | 3.0, by relay or by mailbox | 3.4 |
| The whole of `keystead sync` | 3.0 by relay, 5.0 by mailbox, 4.0 with both | 5.5 |
| 5,000 imported records down at 256 kbit/s | 1.04 times the bytes of a fast link | 1.3 |
| The slowest password, one every 8 s, behind 2 MB at 256 kbit/s | 0.8 s | 5 s |
| That attachment | 1.1 times plain TCP's time | 1.5 |
| 3 MB to four devices at 1 Mbit/s, until shown as synced | 1.2 times plain TCP's time, 1.05 times its bytes | 1.5, 1.4 |
| A save until it is on a sleeping phone's disk, by [push](../docs/operate/push.md): `keystead-lab bench push --count 30`, at 150 ms | 0.79 / 0.84 s† | |

## Bytes

These are IP bytes between all devices and servers, so a relayed byte counts on both legs. Real programs are counted on the loopback of a network namespace, in one run.
The [simulator](../docs/develop/simulator.md) estimates the same, and a test holds it there. The test also prints messages, signatures and fsyncs.

    go test ./lab/sim -run Costs -v
    unshare -rn sh -c 'ip link set lo mtu 1500 up && keystead-lab bench wake'    # or --alone
    unshare -rn sh -c 'ip link set lo mtu 1500 up && keystead-lab bench idle --direct --for 5m --count 3'

| What | Real programs | Simulated | Target |
|---|---|---|---|
| An edit, 5 of 5 devices online | 17 kB | 19.9 kB | 22 kB |
| An edit, 32 of 32 online | 272 kB | 290 kB | 400 kB |
| An edit, 2 of 5 online, and the next 3 minutes | 74 kB | 38 kB | 35 kB: **missed**, since the second device reads the deposit |
| Six devices return with 12 offline edits | | 256 kB, 6 mailbox fsyncs | 150 kB: **missed** |
| The same when a device takes 200 ms over each message | | 614 kB | |
| A wake with nothing new, no peer online | 10.4 kB† | | 12 kB |
| The same with four peers online | 15-17 kB† | 16 kB, 10.6 of them on the device's own link; no mailbox fsync | 12 kB: **missed**, but met on its own link |
| An idle, locked daemon, on Linux over IPv4 | 15 kB an hour†, from 15 minutes; 115 while a peer is offline, from 2 minutes | | 20 kB |
| Anti-rollback state once heads agree, 5 and 32 devices | | 3.1 and 27 kB | 6.1 and 33.8 kB |

With five servers and signed statements, the floor is 13 kB for that wake and 166 kB for that return, even if devices greeted each other on one relay only.
The journal has [the sums and the designs tried](floors.md#bytes).

That idle daemon, with direct links on, holds 21-22 MiB†, which **misses** the target of 20. By arithmetic, the idle bytes miss theirs over IPv6, off Linux or through a proxy.

## Loopback

Five devices, two relays and three mailboxes are ten processes, with 3,000 records, and every answer is checked. The commits took turns on an otherwise idle machine. The baseline took turns with a slightly earlier commit, which gave 3.4 / 5.5.
git uses a local daemon without TLS. The [baseline](baseline.md) is `6c8c657`, the first commit with a benchmark. Passphrase hashing is left out.

    CGO_ENABLED=0 go build -trimpath -ldflags '-s -w' -o . ./cmd/...
    ./keystead-lab bench edit --count 600 --settle 300ms

| What, in ms | Keystead | Before | Others | `keystead-lab bench` |
|---|---|---|---|---|
| An edit is readable on all four others | 3.4 / 5.4 | **3.0 / 4.8** | baseline: 5.4 / 8.6; git: 290 / 320† | `edit --count 600` |
| The same with one relay dead | 3.6 / 5.8 | **2.9 / 4.8** | | `edit --count 300 --fault dead` |
| The same with one relay frozen | 3.7 / 6.1 | **2.9 / 5.7** | | `edit --count 300 --fault frozen` |
| The same with one relay tampering | 3.7 / 6.1 | **3.1 / 4.8** | | `edit --count 300 --fault tamper` |
| Edits over a second apart, on a machine less idle | 5.8 / 12.7† | | | `edit --pause 1s --count 30` |
| A running device reconnects to 10 missed edits, p50 | **9.2** | 10.6 | git pull: 201-217†, two runs | `reconnect --count 10` |
| The same from starting an app, p50 | 31.5 | **30.5** | the same | the same |
| A newcomer gets the vault, p50 | 78 | **69** | git clone: 230† | `join --count 3` |

An edit's p99 should be within a tenth of what it was before, and **misses** that: it is 6 to 26% higher. The store's checks for replaced files alone add about 8%.
The journal has [each step's time, and what was tried](floors.md#an-edit-on-loopback). Syncthing has no figure here, because its runs were cut off before they finished.

### Processor time for a returning device

1,248 devices, six to a vault, make 1.5 edits each while offline, and all return at once to 8 relays and 4 mailboxes. The figure is the user and system time of devices
and servers over the next 30 s, for each device. Devices do not fsync. The journal has the [workload](figures-on-real-links.md#the-return), for `keystead-lab run`.

| Cores | Keystead | Before | A path is back, until current: p99, now and before |
|---|---|---|---|
| 8 | 28 ms, 6.5 of them on servers | 36 ms, 11.2 on servers | 3.5 s, 3.9 s |
| 2† | 32 ms | 36 ms | 15 s, 13.5 s |

The target, half of what it was before, is **missed**. The journal [counts the work](crowd.md).
One run on two cores, in which the host withheld processor time, had 5 violations.

## A million edits

Five devices took turns to edit 3,000 records (`keystead-lab bench history`). This is one run of `ebd6c93`, with the stores in memory on a busy machine, so the
sizes are exact and the times rough.

| After | Statement | Anti-rollback state | Start-up | A newcomer's first sync | One device's folder |
|---|---|---|---|---|---|
| 100 edits | 451 B | 3,716 B | 55 ms | 77 ms | 2.2 MB |
| 1,000,000 edits | 497 B | 4,113 B | 25 ms | 2.3 s | 2.7 GB |

The statement and the state grow only by the digits of their counters. Start-up follows the edits since the last checkpoint, and not the whole history; version 1
took 58 ms after a million edits, in a run of its own. A device keeps 20 bytes of each edit for ever, which a newcomer must fetch. The folder is so large
because the [attic](../docs/spec/history.md#the-attic) keeps what was erased for 30 days, and this run made its million edits in 25 minutes. In a shorter run the attic took 2 kB for each edit.

## Many machines

### 20,000 devices

`keystead-lab run lab/workloads/NAME.json`, on 32 otherwise idle cores, without devices' fsync. Each figure is a p99 from one run. The [journal](full-size-runs.md) has every run.

| Workload | Commit | | `22f47cc` | Violations |
|---|---|---|---|---|
| `offline-week`: path back to current | `f3661780` | 9.3 s | 41 s, on another day | none |
| `stale-mailbox`: wake to current, before the final rush; in it | `f3661780` | 0.6 s; 12.9 s | | **two**: [a fork was not flagged in time](bugs/a-mass-wake-flags-a-fork-late.md) |
| `relay-storm`: an edit; while no relay is up | `f3661780` | 1.09 s; **1.08 s** | 1.01 s; 0.55 s | none |
| `total-outage`: path back to current | `72570a38` | 5.9 s | | none |
| `ordinary-day`: an edit; a wake | `4e019541` | **45 ms**; 3.3 s | 37 ms; 4.4 s | none |

### 600,000 devices

Each row is one run of a share of the event, on those cores and over loopback, with [light devices](../docs/develop/fleets.md) beside real ones. Times are the real devices', with fsync. None had a violation.
No event has run whole, or on a real network.

| Event | Commit | p99; maximum | Target for p99 | The busiest mailbox |
|---|---|---|---|---|
| 600,000 return in a minute | `8a8671ad` | 0.36 s; 4.1 s | 2 s | 1.2 cores, 650 MiB |
| The same in 10 s, and a third of the mailboxes die | `72570a38` | 3.9 s; 16 s | 5 s | 1.8 cores, 690 MiB |
| 4 million are online, and 40% of the servers die: an edit | `72570a38` | 0.16 s; 4.8 s | 1 s | 0.6 cores, 580 MiB |
| A breach day: an edit. The slowest removal took 71 ms | `968eece1` | 0.12 s; 3.3 s | 1 s | 1.3 cores, 970 MiB |
| 40% of the servers are silent: a wake | `36f3c70a` | 1.05 s; 14 s | 2 s | |

- The light devices fared worse. In the second event their p99 was 7.1 s, and on the breach day 20 of 210,000 were still behind at the end.
- In the first, second and fourth a mailbox reached the 18,848 connections that its open-file limit allowed, and the load generator ran late.
- The third and fourth are lighter than the event: 2% of devices lack UDP where it has 5%, and two light vaults in three use no relay. The fourth also lost a mailbox that splits views.

### Capacity plan

For 10 million devices, of which 4 million are online, on 300 relays and 40 mailboxes.

| | A mailbox | A relay |
|---|---|---|
| Give it | two cores and 4 GiB | one core and 1 GiB |
| The most that those runs took | 1.8 cores and 1 GiB | 0.3 cores and 124 MiB, at up to 11,400 connections. Its full load was not run |
| Connections, by arithmetic, if one device in 20 lacks UDP | 30,000 | 29,000 |
| The same after 40% of the servers die | 50,000 | 48,000 |

That reaches the default `--max-connections` of 50,000, so raise it and the open-file limit. Add the kernel's socket memory, and a mailbox's disk: an estimated 1.8 GB for 300,000 boxes, plus deposits for absent devices.

**A mailbox's two cores run out first.** Reads that it drops turn into dials, which fill its connections and shut out devices that lack UDP. At 1.5 times the second event it had not recovered after 35 s.
