# What each operation of a return costs

**Decision.** Remove the costs that buy nothing: new files, new sockets, stacks that grow by degrees, a monitor thread that spins, and waits for goroutines that have not begun. Keep every check.

**The aims are missed.** They were a third of `22f47cc`'s 64 ms for a return, and three quarters of its p99 for an edit on loopback. A return takes 48 to 50 ms, and an edit is level.

## How we looked

[The crowd's profile](crowd.md) was flat, so we profiled the outage and the return apart, counted each sample once, and held Go's profiles against the kernel's account of each thread.
The servers used 18 ms for each device, and their profiles showed 11. Four of the rest were Go's monitor thread, which its own profiler does not sample.
It sleeps 20 µs at a time while a request is in progress, and woke 32,000 times a minute in each mailbox.

All runs had two cores of a machine whose other cores were overloaded. One build took 55 ms in one run and 66 in another, which was profiled. Milliseconds are for each device, in `return-16` unless another workload is named.

## Each change by itself

These are each change's own lines in one profile before and one after. No total could show differences so small.

| Change | Before | After |
|---|---|---|
| Servers let the kernel end their sleeps up to 1 ms late: a mailbox's monitor thread, over the run | 670 ms | 165 ms |
| Tickets are written over their file. Making and renaming one had the file system search for a free inode | 2.2 ms | 0.4 |
| A goroutine for an event, a dial or a write grows its stack in one step | 1.5 | 0.6 to 0.8 |
| A device that is offline keeps a young UDP socket. It made one for each try: in 12 s of outage | 1.5 | under 0.4 |
| Receipts are encoded without reflection: all encoding of the state | 1.2 to 1.6 | 0.8 |
| `Status` reads the key of each author's latest edit once. That edit may be a whole import | 0.2 to 0.4, and 215 kB | not in the profile |
| The lab merges a vault before an edit is due again. Its `Get` had come to take a glance, which the merge then repeated. This is the lab's own share | 0.5, and 350 kB | none |
| A failed redial takes no step, and a closed port costs no socket: `total-outage` with 125 vaults, one run each | 117 steps, 43 ms | 64, 41 |

Two more were not measured by themselves.

- The server list is parsed once, and not for each new map. With 150 servers that had been 4% of a machine, in one full-size profile on a starved host.
- Shared work does not wait for a helper that has yet to begin, and a brief merge does not yield after each turn. In a crowd each such wait is a whole run queue, and checking a burst of 20 edits waited under the vault's lock.

A mailbox on one core, at 500 requests a second by TLS, in turn (`keystead-lab mailload`):

| For each processor second | Check-ins | Wakes | Their p99, ms |
|---|---|---|---|
| `22f47cc` | 1,581; 1,697; 1,590 | 984; 954; 1,013 | 14, 17, 11; 23, 38, 23 |
| No slack | 1,635; 1,685; 1,682 | 943; 951; 1,027 | 10, 61, 20; 28, 30, 15 |
| Slack | 2,340; 1,962; 2,335 | 1,220; 1,200; 1,197 | 9, 9, 10; 28, 56, 19 |

So at this load a wake by TLS costs a fifth less than it did. A full core, where [it cost more](datagrams.md), was not measured again, and should gain little: there the monitor backs off by itself.
Go can set the slack of all threads only in a program without cgo.

## Together

Three runs in turn, with no profiler. The second column also has the first of that day's changes to which messages are sent, and those probably account for most of the return's p99.

| | At `aced9cc9` | `04d85cb8` |
|---|---|---|
| Device, ms | 39.0, 39.0, 40.6 | 35.6, 37.0, 36.0 |
| Servers, ms | 16.0, 15.8, 16.6 | 12.8, 12.7, 12.2 |
| Return, p99, s | 16.3, 17.4, 19.0 | 10.2, 10.3, 8.3 |
| From an edit's being due until it is saved, p99, s | 10.5, 11.6, 12.8 | 0.9, 3.0, 1.8 |

No run had a violation. About 0.9 ms of the device's time is the lab's merging, which runs on a goroutine that the lab's meter does not see.

## What is left

| Device, in one profile | 37 ms |
|---|---|
| 64 signatures checked, and 18 made | about 6 |
| The scheduler's 72 passes, with sealing and the state, less signing | 6 |
| Opening, decoding and merging, less those checks | 4 |
| Sockets, TLS, QUIC and the courier | 8 |
| The store: checks of its files 1.9, writes 0.6, marks 0.3 | 2.8 |
| Go's scheduler, collector and stacks | 4.4 |
| The lab, and the rest | 6 |

The processor's caches are cold for every step, since 1,248 devices take turns. At these counts, signatures, sockets and servers alone pass the aim of 21 ms. So only fewer messages can reach it.
The dearest is the bare check-in: with its fsync, five notices, and the asks that confirm those, we estimate 3 ms.

**An edit on loopback**, with five devices on two cores and their stores in memory, since others were using the disk: p99 was 8.7, 7.5 and 7.3 ms at `22f47cc`, and is 8.0, 8.3 and 8.1. Medians are 4.1 to 4.6 on both.
The five devices spend 11 ms on it when they use the disk, and no part is over a seventh. The author's fsync must end before a reader's begins. Without the collector, p99 was 9.0 ms for 11.5, in one pair.

**A second look**, after a quiet machine gave medians of 3.6 to 4.2 ms against 0.5.0's 3.2 to 3.7. In one pair of profiles the five devices spent 13.5 ms on an edit for 12.4, with no single cause:
0.4 more in the store's commits, 0.2 in waking other goroutines, 0.1 in growing stacks and 0.1 in `Get`'s parsing of the address. These run side by side on five devices.
One wait is new: an input's step is left to another goroutine, so that a burst shares one write. We tried taking the step at once, as 0.5.0 did. Medians of 500 edits in ms, in turn, at a load of 1 to 5:

| | `--pause 10ms` | The usual uneven pace |
|---|---|---|
| 0.5.0 | 3.78, 3.30, 3.64, 3.55 | 3.27, 3.74, 2.52 |
| 0.6.0 | 3.90, 3.72, 3.96, 3.57 | 3.07, 3.39, 3.10 |
| With the step taken at once | 3.69, 3.62, 3.66, 3.59 | 3.57, 3.06, 3.36 |
| 0.6.0 with [cheaper reads](large-vaults.md#less-work-for-each-record) | | 3.59, 2.68, 3.80 |

The first column suggests that the hand-over is 0.15 ms of a gap of 0.2. In the second, one build's runs differ by over a millisecond, and neither shows. So the cause is not proved, and the hand-over stays.

## Tried, or weighed, and not kept

| Option | Why not |
|---|---|
| Profile-guided optimisation | 37.8 and 14.6 ms, against 35.8 and 13.5 without, in one pair. Its profile was from before a move of packages |
| P-256 for the handshake | 75 µs for 105 at each end, so under 0.2 ms, for more bytes |
| Another Ed25519 library | Our timings were too noisy to use. The fastest is [still without a release](mailbox-signatures.md) |
| No check of the store's files before a mere read; keeping the marks' files open | An estimated 0.3 ms each, and either notices a replaced folder later |
| One goroutine for all of a device's events | Not built. Time in its queue would be taken for the link's |
| Reading the latest deposits into a mailbox's memory at its start | Not built. It would meet the aim for [an edit from disk](mailbox-cost.md) only by taking the edit off the disk, so that aim stays missed |

## Wrong guesses

- That offline devices were busy with clock jumps. Of 12 ms in the outage, a third was the lab's unlocking, merging and editing, and a quarter was sockets, tickets, redials and the courier.
- That the same signature is often checked twice. A statement that is not newer, and a copy of an envelope, were already dropped first.

Devices hold over four connections each before the outage. By reading, those are the dials for their first tickets, which linger; during the outage the lab does not tell servers of a close. That was not traced in a run.
