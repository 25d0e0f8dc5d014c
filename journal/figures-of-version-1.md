# The figures of version 1

**Decision.** [The performance page](../docs/performance.md) holds the figures of one commit. This is that page as it last stood for format
version 1, with its methods, limits and missed targets. The relay, the mailbox, the daemon, NATs, large attachments, long histories and
the 20,000-device workloads have not all been measured since, so these may be their only figures. Do not pair them with newer ones: the machines differ.

## Method

Everything here ran on loopback, on a 32-core AMD EPYC virtual machine with ext4. The tables of devices, the relay and the mailbox are from a
**slower** one (processor family 25), and the rest from a **faster** one (family 26), which is about twice as quick. The servers ran at commit `3cb9a9c`,
and the rest at `1c0eb2a`. Figures marked *earlier* are from `6ceec6f`, and those marked *busy* from a shared machine and an earlier commit.
A real network adds its round trips, and a phone its slower disk. The peers took turns with Keystead on the same machine: Syncthing
2.0.15, tuned for latency, with 3,000 files through strelaysrv 1.19.2; git 2.39.5 with signed commits and a local daemon;
and DERP 1.102.5.

A pair of times is p50 / p99. Ranges are over three runs, and "met" means met in all three. The
[journal](figures-on-a-quiet-machine.md) has every run, and says which benchmarks overlapped.

    CGO_ENABLED=0 go build -trimpath -ldflags '-s -w' -o . ./cmd/...
    ./keystead-lab bench edit

## Devices

Five devices, two relays and three mailboxes are ten processes. The vault has 3,000 records, fsync and all verification
are on, and every answer is checked.

| What | Keystead | Best peer | Target | | `keystead-lab bench` |
|---|---|---|---|---|---|
| Edit readable on all 4 others, 1,000 edits | 3.6-5.3 / 6.2-10.5 ms | | | | `edit` |
| The same at the peer's pace, 30 edits | 4.2-6.1 / 5.2-10.6 ms | Syncthing: 56-87 / 99-169 ms | 10x | met: 11-14x / 16-19x | `edit --pause 1s --count 30` |
| One relay dead or frozen | p99 6.3-9.0 ms | | 2x healthy | met: at most 1.5x | `edit --count 300 --fault dead`, `frozen` |
| One relay tampering or flooding | p99 6.0-9.3 ms | | 2x healthy | met: at most 1.5x | `edit --count 300 --fault tamper`, `flood` |
| No relay, mailboxes only | 4.7-6.0 / 6.7-9.7 ms | | | | `edit --count 300 --no-relays` |
| A running device reconnects to 10 missed edits | p50 12-16 ms | git pull: 205-238 ms | 10x | met: 15-18x | `reconnect --count 15 --settle 300ms` |
| The same from starting an app and unlocking | p50 37-49 ms | the same | 10x | **missed**: 4.9-5.8x | the same |
| The same by `keystead sync`, locked, until on disk | p50 24-27 ms | the same | 10x | **missed**: 8.6-9.0x | `sync --keystead ./keystead --count 15 --settle 300ms` |
| The whole of that command | p50 29-34 ms | the same | 10x | **missed**: 6.9-7.4x | the same |
| New device, imported records | p50 87-114 ms | git clone: 217-240 ms | 2x | met: 2.1-2.8x | `join --count 5` |
| New device, 3,000 separate edits | p50 226-275 ms | | 0.5 s | met | `join --separate --count 3` |
| The only relay is back after 5 s; a pending edit arrives | at most 1.7 s of 12, on the faster machine | Syncthing, on another machine: 116 s | p99 5 s | met | `restart --count 12` |
| 100 MB attachment, *earlier*: saved; on all 4 others | 0.8-0.9 s; 3.8-4.4 s | | | | `attachment` |
| An edit while that travels, *earlier* | 13-16 / 25-33 ms | | | | the same |

- With 30 edits, p99 is the maximum. A host that withholds processor time has raised it to 20 ms.
- Passphrase hashing is left out of all of these; it adds about 0.06 s to an unlock on the faster machine, and 0.15 s on one core.
- On the faster machine (*busy*), an app's start was 8.6-10.3x git pull, and the whole of `keystead sync` 9.95-11.4x. A start reads the edits
  since the last checkpoint: with `--logged 1500` they were 5.8-6.5x and 8.9-11.1x ([journal](device-speed.md)).
- With the other seven lies, p99 was within twice the healthy figure in 19 runs of 21, and at most 2.3x (*busy*).
- On a 2.3 GHz Xeon the peers were quicker (Syncthing 33 / 52 ms, git pull 170 ms, git clone 134 ms), and Keystead has not
  been run there. Against those figures the edit and the new device would fall short of their targets.

### Bytes

IP bytes are counted as for the peers: all that crosses loopback, between any two processes, in a network namespace of
its own. A relayed byte counts on both legs. The device starts, stays for 8 s and leaves. Each run has three wakes in a
row. The first follows ten edits, so mailboxes may also return peers' slots that the device has not read there yet.

    unshare -rn sh -c 'ip link set lo mtu 1500 up && ./keystead-lab bench wake'

| A wake with nothing new | First wake, kB | Six later wakes, kB | Later wakes within 16 kB | Flags |
|---|---|---|---|---|
| 3,000 records, no peer online | 15.1-17.8 | 13.8-14.1 | met | `--alone` |
| 3,000 records, four peers online | 18.7-37.1 | 12.7-14.5 | met | |
| 30 records | 13.2-32.0 | 12.7-14.8 | met | `--records 30` |
| 30,000 records | 14.7-22.8 | 12.7-16.1 | **missed** in one | `--records 30000` |
| 3,000, with direct links on | 13.4-21.7 | 13.5-14.9 | met | `--direct` |
| The same, with one peer asleep | 21.3-25.1 | 20.9-22.2 | **missed** | `--direct --asleep 1` |

The target of 16 kB for every wake on all paths is **missed**: the first wake was over it in 11 runs of 18, and a silent peer is asked again. These ran beside a fleet. The cost does
not follow the vault's size; the [journal](wake-bytes.md) says where it goes. On the Xeon, Syncthing takes 73 kB through a relay
and 63 kB directly.

An edit costs the five devices together 60-62 kB at their server connections, receipts and check-ins included, or 34-36 kB when edits
follow each other at once. Syncthing, which leaves nothing for absent devices, takes 18 kB of IP bytes.

### The daemon

`scripts/bench-cli RECORDS`, with two devices and no direct links, *earlier*.

| What | 3,000 records | 30,000 | Target | |
|---|---|---|---|---|
| `get`, whole command | 4.6-5.1 / 6.0-6.8 ms | 4.5-5.1 / 6.4-6.9 ms | 20 ms | met |
| `set`, whole command | 4.8-6.4 / 6.3-9.1 ms | 4.9-6.4 / 6.5-9.3 ms | 20 ms | met |
| `ls` | 6-7 / 7-10 ms | 21-27 / 29-35 ms | | |
| `get` with no daemon, passphrase hashing included | 62-73 / 70-87 ms | 81-107 / 107-114 ms | | |
| Resident, never unlocked | 16.3-16.6 MiB | 16.4-16.5 MiB | 20 MiB | met |
| Resident, unlocked | 28-29 MiB | 108-109 MiB | | |
| Resident, 2 s after locking again | 19.6 MiB | 21.9 MiB | 20 MiB | **missed** at 30,000 |
| Locked, 10 s after a peer's 100 edits or import | 19.8 MiB | 21.8-22.0 MiB | 20 MiB | **missed** at 30,000 |

The last two rows are one run at `2bb7ca2`, on six cores of a busy machine. About 13 MiB of each figure is mapped files, mostly the
program's, which the kernel shares and can reclaim. The daemon's own memory is 3.5 MiB at the start, and after locking 6.7 to 6.9 MiB
at 3,000 records and 8.9 to 9.1 at 30,000. Syncthing holds 53-60 MiB, and 28-30 more for its monitor.

An idle, locked daemon with direct links took 16.3 kB in an hour without a beacon (*busy*, in a namespace:
`bench idle --direct --keystead ./keystead --for 10m --count 6`). That meets 20 kB on Linux over IPv4. By arithmetic it is **missed** over
IPv6, off Linux or through a proxy.

### Behind NATs

`go test -v -parallel 10 ./lab/natlab`, three runs, *busy*.

| Event | Until it works again |
|---|---|
| An attachment is saved behind NATs that can be punched | direct in 20-180 ms |
| A direct link dies silently | 10-20 ms, by relay |
| The device gets a new address, or wakes from sleep | under 1 s |
| Its NAT forgets it silently: sender; idle receiver | 5.3 s; 25 s |
| A NAS named with `--peer` restarts, with no servers | 22 s |

### A million edits

`bench history`, one run, *busy*. The sizes are exact and the times rough.

| After | Statement | Anti-rollback state | Disk (most seen) | Start-up | Unlock | First sync |
|---|---|---|---|---|---|---|
| 100 edits | 446 B | 3,612 B | 2.2 MB (2.9) | 1.7 ms | 5 ms | 47 ms |
| 1,000,000 edits | 484 B | 3,916 B | 6.3 MB (11.7) | 58 ms | 21 ms | 207 ms |

The history allowance is the edits since the last checkpoint, which comes after 1,000 edits or as many as there are records,
each record's [kept history](../docs/spec/records.md), and 180 kB of [trails](branches-under-checkpoints.md) for each checkpoint. A peer that has not confirmed a checkpoint holds up its erasure for 7 days.
Erasing rewrites the store's file, and the device waits for that.

## Fleets

Each has about 20,000 devices, and a tenth or more of its servers lie. The nine one-machine workloads ran once each, while other tenants of the host had
slowed the faster machine by about 1.7 times, and seeded in 12 to 17 s. Seven had no violation. **Two missed deadlines** with all processors busy, though they lost nothing:
`offline-week` had 157 `converged` and 37 `fork_flagged`, and `stale-mailbox` one `fork_flagged`. `offline-week` fails on the slower machine too.
The [journal](lab-full-size.md) has every run, and [the lab](../docs/develop/lab.md) the commands.

| Workload | Where | Edit to peer, p50 / p99 | A path is back, until current: p99 / maximum |
|---|---|---|---|
| `many-machines`, at `ab18919` | 500 one-core machines; 40-150 ms, 0.5% loss | 95 / 174 ms | 6.4 / 8.3 s, after partitions and power losses |
| `ordinary-day` | one machine, devices without fsync | 2.3 / 14 ms | 2.9 / 2.9 s |
| `relay-storm` | the same | 2.7 / 205 ms: 100 ms **missed** | mailboxes carry every edit |
| `stale-mailbox` | the same | 2.6 / 10 ms | |
| `total-outage` | the same | | 8.9 / 12.7 s: 10 s and 30 s met |
| `offline-week` | the same | | 24.8 / 38.6 s: **missed** |

- Wake to current in `ordinary-day` has a p99 of 16 ms during the run, and 2.3 s with the moment when all 6,000 sleepers
  wake at once. The target of 500 ms is **missed** ([journal](storms.md#a-crowd-of-wakes)).
- Catching up costs 17 to 27 times the bytes that were missing, beyond an empty wake, against a target of 1.5: **missed**. A
  backlog here is about 1 kB, and acknowledging it to peers and three mailboxes costs more than that.

## Relay

One core and 10,000 clients, with the mailbox's benchmark on other cores. Each ratio compares runs of
one round. Resident memory leaves out the kernel's for sockets.

    taskset -c 23-27 ./keystead-lab relayload cost --server ./keystead-server --cores 22 --period 3s
    taskset -c 24-27 ./keystead-lab relayload herd --server ./keystead-server --clients 15000 --cores 22-23   # also: overload

| | Keystead | DERP | strelaysrv | Target | |
|---|---|---|---|---|---|
| KiB for an idle connection | 8.2-9.0 | 64-66 | 36-37 | 12 | met |
| Connects a second, TLS included | 3,135-3,546 | 987-1,147 | 1,538-1,645 | 2x strelaysrv | met with no margin: 2.30x, 2.00x, 2.03x |
| 300 B messages a second, 1 in flight | 58-65k | 30-38k | 67-87k, without TLS | 2x DERP | **missed** in two runs: 2.15x, 1.99x, 1.51x |
| 16 in flight | 348-453k | 114-158k | 629-767k, without TLS | 2x DERP | met: 2.3-3.5x |

- On the faster machine, *earlier*, connects were 1.95-2.16x and one in flight 1.4-1.6x. The load now dials as a device does, which adds about 2% to connects.
- With one message in flight, 86% of the time is the kernel's TCP, even with almost no system calls ([journal](servers-third-reading.md)).
- A connection that has carried bulk holds up to about twice an idle one's memory (`--upload`; last measured for `72bdadd`).
- On two cores, a herd of 15,000 is in within 1.5-1.6 s, with no retry and at most 138 MiB. Met, *earlier*, on the faster machine.
- Full at 15,000 and offered 150,000 more, it refuses each in 69 µs, stays within 140 MiB, and serves the 15,000 with a
  p99 round trip of 10 ms. Met, in one *busy* run.
- The open-file limit stopped these tests at 15,000 connections. Anything above is extrapolated.

## Mailbox

One core, 150,000 boxes of five slots (900 MB), 15,000 watchers.

    taskset -c 18-21 ./keystead-lab mailload --dir DIR -- taskset -c 16 ./keystead-server mailbox

| | Three runs | Target | |
|---|---|---|---|
| Durable check-ins a second | 5,513; 5,624; 5,434 | 5,000 | met |
| KiB for a watcher | 8.4; 7.7; 7.6 | 12 | met |
| p50 at 3,000 a second | 3.1; 3.2; 3.1 ms | | |
| p99 at 3,000 a second | 11; 13; 15 ms | 20 ms | met |
| p99 of a wake (TLS and check-in) at 1,000 a second | 38; 18; 25 ms | | |
| Wakes for a second of CPU | 1,323; 1,402; 1,346 | | |

It holds 417 to 464 MiB under load. At its limit, p99 is 176 to 192 ms. The faster machine, *earlier*, did 9,184 to 10,493 a second. Uploads run at 444-470 MB/s (*busy*: `go test ./internal/mailbox -run xxx -bench Upload -benchtime 1000x`).
The journal has what was tried for the [store](mailbox-store.md) and for the [tail](mailbox-tail.md).

## Parts

Loading a snapshot takes 3.7 ms for 3,000 records and 36 ms for 30,000, without cryptography or disk (*busy*, one run on four
cores: `go test -run xxx -bench Load -benchtime 300ms ./internal/records`). The journal has the times of the
[merge](record-merge.md), [imports](import-export.md) and the [checker](checker.md).
