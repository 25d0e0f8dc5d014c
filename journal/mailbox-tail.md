# The mailbox's tail on one core

**Decision.** Values stay in Pebble's tables, and compaction is paced so that it does not take the core from requests. Blob files were
quicker in the benchmark, and were removed because a damaged one made Pebble panic.

## The problem
At 72bdadd a check-in's p99 at 3,000 a second was 33 to 136 ms, against a target of 20. The load is that of
[the store's journal](mailbox-store.md). Other jobs held the load average between 8 and 46, and one binary's rate moved
by a third with them (5,024 to 6,945), so only runs that alternate or share the same minute can be compared.

## What the tail waited for
An execution trace of 8 s of that load (the first at saturation), split by goroutine and state:

| | Time | How it came |
|---|---|---|
| Requests | 3.8 s | evenly |
| Compaction and flushes | 1.4 s | 340 MB in 4 KiB reads and writes, in bursts |
| Deleting tables | 0.2 s | up to 12 ms each, several in a row; the event loop then waited up to 28 ms |
| Marking | 35 ms | in slices of up to 7.5 ms |

Slow requests were mostly runnable, or waiting for a log writer that was. Reads that missed the cache took 23 ms in
all. A check-in costs 160 µs at saturation but 240 µs on a schedule, so 3,000 a second fill 70% of the core, and
anything above another tenth builds a queue.

## Blob files: better in the benchmark, and removed
With heads in Pebble's blob files (3234d66) compaction moves only keys, and p99 fell to about 11 ms at once. Two things
undid it. A test that damaged one blob file made Pebble 2.1.7 panic when it came to rewrite that file, and a restart
would pick the same file. And the load replaces the same 15,000 heads, which flatters blobs. `BenchmarkChurn` replaces
all 750,000 three times over (on tmpfs, one run each; the log is one of the bytes written):

| | Bytes written for each deposited | Most disk for each live byte |
|---|---|---|
| Tables, level 0 merged at 2 sublevels as in 72bdadd | 8.4 | 1.6 |
| **Tables, at 4** | 7.0 | 1.6 |
| Tables, at 6 | 6.4 | 1.6 |
| Tables, at 4, with 32 MiB memtables | 5.9 | 1.7 |
| Tables, at 4, with a base level of 256 MiB | 8.9 | 1.5 |
| Blobs, rewritten at 30% dead | 4.9 | 2.0 |
| Blobs, never rewritten, gathered at depth 8; 16; 32; 100 | 6.5; 6.0; 5.8; 4.9 | 2.0; 2.1; 2.2; 2.9 |

In the steady state blobs save a third at best, so compaction has to be harmless while it runs in any case. Also,
`BlobFiles.Local.LiveSize` leaves out files that were there at the start, which would have broken the disk limit.

## What stayed (aec83f5)
- Blocks of 16 KiB, written 64 KiB at a time, and level 0 merged half as often.
- A pace of about 27 MB/s, or six times the deposits. It doubles for every two sublevels of backlog, where it doubled
  for each, and there are no pauses when nobody has deposited for a second.
- 40 ms between deletions, and tables of about 8 MiB at every level.
- A request's stack grows in one step. Growing it fell from 6.1% of the time at saturation to 1.2%.

The price is about 90 MiB under load, we think because larger blocks fill the same cache sooner. `BenchmarkUpload` is
unchanged: 470 and 444 MB/s against 444 and 461.

Against 72bdadd in the order old, new, new, old, old, new, new, old, with 20 s a phase. The new build also has the
changes to the server's loop up to aa0de70.

| | 72bdadd | Now |
|---|---|---|
| Saturated, a second | 5,024; 5,396; 5,619; 5,272 | 6,138; 5,819; 7,333; 6,269 |
| p99 at 3,000 a second, ms | 28.5; 41.4; 52.1; 23.0 | **21.3**; 7.9; 13.9; 14.5 |
| KiB for a watcher | 9.2; 9.5; 9.3; 9.1 | 8.2; 7.7; 8.3; 8.3 |
| Wakes for a second of CPU | 1,441; 1,406; 1,539; 1,436 | 1,351; 1,439; 1,496; 1,454 |
| p99 of a wake at 1,000 a second, ms | 69; 41; 17; 29 | 26; 52; 219; 27 |

One run in four still missed, at a load average of 33. What is left in the traces is marking, which takes a quarter of
the core for 0.1 s every few seconds, and fsyncs of 5 to 12 ms on the shared disk.

**Wakes are no cheaper, and their tail is no better, perhaps worse.** We did not find why.
Of a wake's 700 µs the TLS handshake takes 33%, the check-in's two
signatures about 15%, the log and its fsync 10%, reads of the store 6% and the runtime's monitor thread 3 to 6%; most of the rest
is sockets. The slot's signature cannot be skipped on a connection that has already shown one, since a mailbox that
passed on a bad slot would look like a forger.

## Every other run
Phases of 10 s unless stated. Traced and profiled runs are included. "Thinning" is a wait between fsyncs that grows
to 2 ms with the load: it seemed to save 13% of the CPU in consecutive runs, and saved none side by side. That was our
main wrong guess, with a second processor for the runtime to use during an fsync.

| | Saturated | p99 at 3,000, ms | Wake p99, ms |
|---|---|---|---|
| 72bdadd | 6,945; 5,703; 5,326 (20 s) | 76; 36; 31 | 140; 22; 18 |
| Blobs | 7,557; 6,098; 6,725 | 11; 10; 24 | 14; 16; 42 |
| Blobs, `GOMAXPROCS=2` | 5,941 | 19 | 35 |
| Blobs, slower pace, 8 MiB files | 7,274; 7,300 (25 s) | 12; 12 | 15; 17 |
| The same, 2 ms between fsyncs | 6,803 | 13 | 15 |
| Tables, slower pace, thinning (15 s) | 6,515 | 16 | 19 |
| The same, spaced deletions | 5,269 (15 s); 5,302 | 19; 58 | 25; 24 |
| The same, 16 KiB blocks | 6,413 | 16 | 15 |
| The same, buffered writes | 5,573; 6,015; 6,331; 6,090 | 19; 13; 17; 22 | 64; 44; 20; 35 |
| Final, on a store that 72bdadd wrote (20 s) | 5,842 | 16 | 43 |
| Final, with pauses of 4 ms (20 s) | 6,275; 7,034 | 15; 16 | 80; 118 |
| Final, boxes drawn evenly (40 s) | 6,483 | 15 | 18 |

In these pairs two mailboxes ran at once, each with two cores of clients. Wake p99 was 1.5 to 6 s on both sides of the
first three; we think the clients could not keep up, and shared too few ports.

| First against second | Saturated | p99 at 3,000, ms |
|---|---|---|
| Thinning; 500 µs | 5,510; 5,447 | 20; 19 |
| Blocks of 4 KiB; 16 KiB | 5,772; 5,648 | 18; 15 |
| Blocks of 4 KiB; the same with blobs | 5,773; 5,842 | 37; 18 |
| With 3,000 watchers: 72bdadd; final | 4,982; 6,490 | 44; 17 (wakes 1,138; 200) |
| With 3,000 watchers: final with 4 KiB blocks; final | 5,803; 6,207 | 14; 9 (wakes 20; 19) |

## Found on the way
A full store compacted only its parts, so the space of expired heads did not come back. It now compacts both.
