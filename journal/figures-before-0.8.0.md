# The performance page before it was measured again

This is that page as it stood, with figures of 0.6.0 and of several commits on the way to 0.8.0.

But for the slow links, these figures are of 0.6.0 a few fixes before its release, `481e45f6`, unless marked. They have not been measured again. Each is the median of three runs, with fsync and all verification on, and every answer checked.
They ran on an AMD EPYC virtual machine with ext4. Except on loopback, timings had six of its 32 cores, but **shared its disk and memory with heavy other work**. The journal has [every run, the rooflines and earlier figures](final-figures.md).

The peers are git 2.39.5 with signed commits, and Syncthing 2.0.15, tuned for latency, through its relay. For them a record is a file of 400 or 500 bytes. Each git pull starts the moment that it can, which is its best case.
The baseline is `6c8c657`, the first commit with a benchmark. `bench` below stands for this:

    CGO_ENABLED=0 go build -o bin/ ./cmd/...
    unshare -rn sh -c 'ip link set lo mtu 1500 up && PATH=$PWD/bin:$PATH keystead-lab bench ...'

## Slow links

`keystead-lab link` puts one device, the phone, in a network namespace behind two TUN devices, and delays and paces the packets between them, with a queue of 500 ms or 48 kB.
The other devices, two relays and three mailboxes are on the fast side, as is git's server with TLS 1.3. A start is timed from the program's launch until it has everything.

    lab/link/build bin
    go run ./cmd/keystead-lab link start                 # and with --peer git, or --link lossy

These are of `f49e044c`, in turn with 0.7.0, on an idle machine with 32 cores that ran all the jobs at once. Each is the median of three runs, with the worst sample in brackets. The vault has 3,000 [realistic records](the-link-benchmark.md).
"Lossy" is 2% loss and 60 ms of jitter each way, at 8 Mbit/s unless a rate is given.

| 150 ms round trip | Job | Keystead | 0.7.0 | git | Target |
|---|---|---|---|---|---|
| Start with one missed edit | `start` | 0.17 s (0.18) | 0.17 (0.18) | about 1 | no worse |
| With 1,000 | `start` | 1.55 s (1.87) | 1.55 (1.85) | | 1.35: **missed** |
| A first sync, with pairing | `first` | 1.35 s (1.47) | 2.21 (2.38) | 1.78 (2.23) | 0.85 of git's |
| Lossy | | 2.21 s (2.84) | 3.64 (3.87) | 2.57 (3.29) | git's |
| 2,200 new records at 256 kbit/s | `bulk` | 8.6 s (8.8) | 19.8 (20.1) | 17.8, encrypted | 8.8 |
| Lossy | | 9.1 s (10.4) | 21.7 (26.8) | | 8.8: **missed** |
| 3 MB up at 1 Mbit/s; the line needs 24.9 s | `files` | 27.0 s (27.4) | 33.8 (36.5) | | 26.4: **missed** |
| Lossy | | 30.6 s (30.7) | 35.2 (47.3) | | 27.9: **missed** |
| A save as the address changes | `fault` | 0.39 s (0.47) | 0.67 (2.79) | | 0.5 |
| A save on waking, when the NAT has forgotten | `fault` | 0.39 s (0.39) | 4.5 (4.6) | | 0.5 |
| A wake that saves, beside a device 3,000 edits behind | `drawer` | 0.87 s (1.35); 44 kB | 0.87 (8.6); 43 kB | | 60 kB at worst |
| Its processor time at 10,000; with those edits and nobody absent | | 283 ms (370); 151 | | | twice: **missed** by the worst |
| An empty wake with 3 of 5 asleep; with 30 of 32 | `asleep` | 7.5; 13.6 kB | 19; 349 | | 8; 15 |
| `List` of 30,000 records | `listing` | 105 ms (153) | 412 (483) | | 100: **missed** |
| An autofill process, with those | `listing` | 71 ms (88); 44 MiB | 228 (262); 97 | | 100; 50 |

Git's time for one edit is from a busy machine. So are the processor time and the empty wakes, which are one run of a later commit, and these: the worst wake that saves took 39, 25 and 55 kB beside a device 1,000, 3,000 and 10,000 edits behind, where 0.7.0 took megabytes. A wake just after the laptop has written reads its head, and then takes up to 21 kB with five devices, and 39 with 32. `link survey` times [each command](a-survey-of-the-commands.md).
Vaults of over about 10,000 records are not compressed, so their first sync gains less. The journal has [Syncthing's figures, and other links](final-figures.md), for 0.6.0.

## Loopback

These are of `20a73d8d`, in turn with 0.5.0 **on an idle machine** with 32 cores. Each device and server is a process. Passphrase hashing, about 0.1 s, is left out.

| In ms | Keystead (worst run) | 0.5.0 | Target | Command |
|---|---|---|---|---|
| An edit is readable on four other devices, p50 / p99 | 4.1 / 6.5 (4.2 / 6.6) | **3.4 / 5.4** | 0.75 times that p99: **missed** | `bench edit` |
| 30,000 records: open, unlock and `get`, after an import; after purges | 36; 52 (39; 54) | 104; 173 | 60 | `bench large --records 30000` |
| The slowest edit beside a list, search or log of those | 12 (24) | 98 | 20 | the same |
| Beside a purge | 34 (47) | 681 | 20: **missed** | the same |
| The page's slowest search of those, in 0.6.0: mean; maximum | 33; 54 (36; 55) | | 50: **missed** by the maximum | `go test ./internal/app/page -run - -bench Search` |
| The browser's lookup, in the worst run | 1.4; 3.0 | | 10 | `go test ./internal/app/browser -run - -bench Lookup` |

By scripts outside the repository, that edit takes Syncthing 58 / 87 ms, and git's commit, push and four pulls 278 / 303. On the busy machine the baseline took 6.2 / 11.6, beside 3.4 / 6.3 for `481e45f6`.

## The web app

The download is 5.7 MB from `make dist`, and 6.7 from `make`. With 3,000 records and an unlock key, a password shows about 1.5 s after a start in Chromium, 2 in Firefox and 2.5 in WebKitGTK. With a quarter of the processor expect 3 to 6 s, and 5 to 8 for a pairing.
Go then holds about 30 MiB, or 90 after a passphrase, and WebKit's process 245 MiB more than for an empty page. These are of 0.8.0 before its release, on a busy machine where times vary twofold, by `go test ./test/browser -v -run Measure -measure -parallel 1`. The journal has [the rest](the-web-apps-speed.md).

## One mailbox

One core answers 47,600 empty wakes a second, 31,900 with an edit from memory, and 18,400 with one from disk. 0.5.0 answers 2,800, 2,700 and 2,500, so the last **misses** its target of ten times.

    keystead-lab mailload --dir load --boxes 60000 --readers 20000 --duration 2s -- taskset -c 0 keystead-server mailbox

## Bytes

These are IP bytes between all devices and servers, so a relayed byte counts twice. Rows with no command come from a script outside the repository, which counts five real daemons' packets.

| | Keystead | 0.5.0 | Target | Command |
|---|---|---|---|---|
| An edit and the next 30 s, all five online | 20 kB | 18 | 22 | |
| An edit and the next 3 minutes, two online | 50 kB | 70 | 35: **missed** | |
| A wake with nothing new: peers online; off | 18; 11 kB | 19; 15 | 12: **missed** with peers | `bench wake`, and with `--alone` |
| An idle daemon's hour, with five servers | 58 kB | 17 | | `bench idle --for 10m --count 3` |
| With eleven, peer online; away (an earlier commit) | 145; up to 186 kB | 16; 115 | 180: **missed** | |

That idle daemon holds 25 MiB, and **misses** its target of 20.

## A year with a lost device

Nothing is erased until a lost device is removed. In `bench year`, four devices sync in turn each day on a stepped clock, with 3,000 records, eight edits a day, a 100 kB file a week and a purge a month.

| | One lost | With `--none-lost` |
|---|---|---|
| One device's folder on day 180 | 12 MB | 10 MB |
| All traffic a day, days 31 to 180 | 1.9 MB | 0.9 MB |
| The median of days 31 to 58, without the weekly upload | 571 kB: **missed** | 525 kB |

Each has one run. One device leaves all that the lost one lacks in each mailbox once a week, and that grows. So remove it.

Beside devices that are 1,000 to 10,000 edits behind, a phone's worst wake that saves takes 25 to 55 kB in `link drawer`, and 72 kB with the laptop off.

## 20,000 devices

`keystead-lab run lab/workloads/NAME.json`, on 32 idle cores, without devices' fsync. Each figure is a p99 from one run. Those of 0.5.0 are from other runs, on machines of the same kind.

| Workload | Commit | p99 | 0.5.0 | Violations |
|---|---|---|---|---|
| `offline-week`: back to current | 0.6.0 | 9.6 s | 41 s | none |
| `stale-mailbox`: a wake in the final rush | 0.6.0 | 13.7 s | | none |
| `relay-storm`: an edit; with no relay up | 0.6.0 | 1.10; 1.06 s | 1.01; 0.55 s | none |
| `total-outage`: back to current | 0.6.0 | 5.7 s | | none |
| `ordinary-day`: an edit; a wake | 0.6.0, while the host took an eighth of the cores | 275 ms; 5.7 s | | none |
| | `4e019541`, on a quiet host | 45 ms; 3.3 s | 37 ms; 4.4 s | none |

## Production size

Each row is one run of an earlier commit, with [light devices](../docs/develop/fleets.md) beside real ones. Times are the real devices'. These are shares of the event on one machine (`keystead-lab run lab/workloads/fleet-NAME.json`), and had no violation.

| Event | Commit | p99; maximum | Target for p99 |
|---|---|---|---|
| 600,000 return in a minute | `8a8671ad` | 0.36 s; 4.1 s | 2 s |
| The same in 10 s, and a third of the mailboxes die | `72570a38` | 3.9 s; 16 s | 5 s |
| 4 million online, and 40% of the servers die: an edit | `72570a38` | 0.16 s; 4.8 s | 1 s |
| A breach day: an edit | `968eece1` | 0.12 s; 3.3 s | 1 s |
| 40% of the servers are silent: a wake | `36f3c70a` | 1.05 s; 14 s | 2 s |

Light devices had a p99 of 7.1 s in the second, and 20 were left behind in the fourth. The third and fourth are lighter than the event: 2% of devices lack UDP, not 5%, and most use no relay.

These two ran whole, by `keystead-lab share`, on virtual machines of uneven speed, 40 to 150 ms apart with 0.5% loss.

| Event | Commit | Machines | p99; maximum |
|---|---|---|---|
| 600,000 return in 10 s beside 3.4 million that stay online, 30% lack UDP, and a third of the mailboxes die | `c213b303` | 500 | 6.3 s; 32 s. **Missed:** the target is 2 s; 10 s |
| 20,000 real devices, ten minutes with no relay, real power cuts and a partition: an edit | `5a313511` | 66 | 0.43 s; 5.1 s |

Neither lost an edit or gave a wrong answer. In the first, mailboxes got under half of their cores, two real vaults took over 30 s to agree, and 1,157 light devices were still behind after 40 s.
[The journal](where-the-storms-time-goes.md) shows where its time went.

### Capacity plan

For 10 million devices, of which 4 million are online, on 300 relays and 40 mailboxes.

| | A mailbox | A relay |
|---|---|---|
| Give it | two cores and 4 GiB | one core and 1 GiB |
| The most in the whole storm, adding up the parts that each was split into | 1.8 cores and 1.6 GiB | 0.8 cores and 450 MiB |
| Connections, if 30% of devices lack UDP | next to none until it is overloaded, and then its limit | 35,000 by arithmetic, and 58,000 after 40% of the relays die |

That passes the default `--max-connections` of 50,000, so raise it and the open-file limit. Add the kernel's socket memory, and a mailbox's disk: an estimated 1.8 GB for 300,000 boxes, plus deposits for absent devices.

**A mailbox's two cores run out first.** Once it drops asks, idle devices retry and dial, and keep it overloaded. The plan has no slack for 600,000 in ten seconds, so give mailboxes fast cores that nothing else uses, or run more.
