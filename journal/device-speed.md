# Making a device quick

**Decision.** Small commits go to a write-ahead tail with one flush, relays get an edit before mailboxes do, and signatures are checked
on all processors. The figures here are of format version 1, whose deposits and wakes have been replaced.
[docs/performance.md](../docs/performance.md) has the current ones.

The [baseline](baseline.md) took 5.0 to 6.5 ms (p50) and 7.8 to 11.7 ms (p99) to get an edit onto four other devices.
Figures here are from an idle 32-core virtual machine unless they say otherwise. On a busy one the same benchmark gave
anything from 4 to 16 ms, so no gain could be judged there.

## Finding the cost

A CPU profile of the devices misled: its largest item was Ed25519 verification (21%), and bbolt had 8%. A timeline of
one edit, from timestamps in all five processes, showed what the edit waited for:

- Two commits in a row, on the origin and then on the receiver, of 0.8 to 2 ms each. bbolt writes about ten scattered
  pages and flushes twice, where one flush of one block takes 0.14 ms.
- Three mailbox deposits were signed and sealed before the edit left. Their flushes then met the receivers' on the
  one disk, and twelve notices, each with a signature, queued for the lock that a reader needs.

## What was done

| Commit | Change | p50, ms | p99, ms | In turn with the baseline's |
|---|---|---|---|---|
| `f00b0f3`, `f33cd3c` | Small commits go to a tail file with one flush; mailboxes get an edit 10 ms after the relays, if a peer still lacks it | 2.96, 3.31, 3.19 | 4.64, 5.77, 5.46 | 5.01, 5.42, 5.57 / 7.69, 8.89, 9.06 |
| `0d8585f` | With acknowledgements sent to the author alone ([chatter](chatter.md)) | 2.89, 3.31, 3.26 | 4.88, 5.42, 5.21 | 5.82, 5.74, 6.12 / 9.00, 8.48, 9.13 |
| `39a978c` | The tail is folded into bbolt in a pause | 2.97, 3.04, 2.93 | 5.07, 4.78, 4.85 | 5.81, 5.75, 5.09 / 9.19, 8.93, 7.74 |

The first row is of 600 edits a run, before those two commits were rebased, against `98f8af1`, which is as untuned as the
baseline and has more benchmarks. The two were not measured apart. The others are of 1,000 edits. The last two steps lie
within the spread between runs, so only the first is a proven gain. In all, p50 fell 1.9 times and p99 1.8 times.

**The tail** keeps the order of work: it is flushed before anything is sent. It costs a second file with a format of
its own, so it is tested against a model across crashes and torn writes. Keeping a bbolt transaction open in place of a
map of recent values was rejected on paper, as a failed write would then need a rollback and a replay. The first version
folded during any commit that held no edit; the slowest edits still had commits of 2 to 3.5 ms, so it now waits for 50 ms of quiet.

**The head start** helps only while all devices are online and near. A peer that only a mailbox reaches pays 10 ms.

**Large values** have a bbolt bucket each, since adding a value rewrites its neighbours in the page. **Signatures** of a
page are checked on all processors. Neither was measured alone on an idle machine.

## What is left of an edit

For the slowest receiver of a middling edit, with tracing on: 0.44 ms to build and sign, 0.58 to commit, 1.44 to travel
and verify, 0.79 to commit, and 0.37 until the app has read it. Of the 1.44, verifying is about 0.3; the rest is probably
sleeping threads being woken in three processes. `GOGC=400` gave 3.23 / 5.01 ms and `GOMAXPROCS=4` 3.58 / 5.83, against
3.54 / 6.20 in the same run. A library should set neither.

## Misses

**Reconnecting from a cold process** has [its own section](#starting-cold).

**An empty wake** costs 21 kB of IP bytes against a target of 16. With no peer online it is 17.5: 10.6 kB in five TLS
connections with three check-ins, and 6.9 kB of TCP and IP headers. Four peers' greetings and answers add the rest.
Certificates are minimal already, and there are no tickets. We tried fewer connections, by changing `relayCount` and
`mailboxCount`. The third wake in a row took 23.0 kB as it is, 20.0 with one relay, 16.5 with one mailbox, and 13.7 with
one of each. Only the last meets the target, and it gives up what
makes a dead or lying server cost no time ([relays](relay-copies.md), [mailboxes](mailbox-watching.md)). Direct links add 34 kB
for four QUIC handshakes. Punching waits 2 s so that a short wake is spared them. Discovery on the local network does
not wait, since a one-off `sync` would miss a peer that has no other path. No change made for speed moved these figures by more than 1 to 2 kB.

## Starting cold

Ten missed edits took 42 ms from starting the process, where a running device took 11. The target is a tenth of
`git pull`, which took 173, 179 and 184 ms on the same four cores. `bench reconnect` starts the lab's program, unlocks and
reads the answers. `bench sync` runs `keystead sync` on a locked folder, which is what `git pull` does, since that
decrypts nothing. It sees the edits on disk by polling the second copy of the head, up to about 1 ms late.

We had blamed fresh memory. Timestamps through one `keystead sync` showed mostly work that is done once in a process.
Each column is one run, and the machine was quieter for the second, which came before the last three changes below.

| Step, ms | Before | After | Change |
|---|---|---|---|
| Until `main` | 6.3 | 3.3 | none: that is the machine's load. All packages' initialisation is about 1 ms, and none was cut |
| Arguments, opening the store | 4.0 | 3.0 | Ed25519 built its tables here, for 1.5 ms; other goroutines do that now |
| Five TLS connections | 4.1 | 2.3 | the same for its table for verifying |
| Greeting, pull, two commits | 7.2 | 4.9 | |
| Three check-ins | 4.7 | 1.5 | they go together once every peer has answered and is level |
| Status | 2.9 | 0.4 | the fingerprint built a list of 7,772 words; another goroutine does that now |
| Closing | 2.9 | 1.6 | the first garbage collection waits for 16 MiB of heap |

Unlocking adds the index. `records.Load` now checks, hashes and summarizes on all processors: 3,000 imported records
went from 5.6 to 3.5 ms and 30,000 from 70 to 31, warm, on four cores, in one run each. Bodies are decrypted in place.
The last three changes: the word list starts after the store is open, the tail file is made while dialling, and a
content key is derived once for a run of edits (opening and reading with 1,500 logged edits: 24.9 to 20.4 ms, warm).

Medians of 15, in ms, in turn with `72bdadd`. All ten processes shared four cores of a busy machine. A star marks a run
in which other work took a fifth or more of those cores. The first five are of `8006395` with `214502d`, the rest of `98c3b52`.

| Run | On disk: before | after | Whole command: before | after | Library: before | after |
|---|---|---|---|---|---|---|
| 1 | 20.6 | 18.1 | 31.3 | 24.1 | 37.5 | 26.4 |
| 2 | 19.5 | 15.4 | 28.0 | 19.5 | 39.0 | 22.6 |
| 3 | 18.0 | 18.2* | 26.4 | 24.1* | 34.1 | 43.3* |
| 4 | 18.8 | 41.0* | 28.1 | 53.5* | 38.6* | 55.8* |
| 5 | 28.5* | 18.1* | 50.5* | 21.8* | 50.6* | 25.7* |
| 6 | 19.2 | 16.3 | 27.4 | 19.9 | 30.5 | 25.5 |
| 7 | 18.0 | 17.6 | 26.6 | 21.6 | 31.9 | 26.8 |
| 8 | 19.4 | 17.5 | 28.2 | 21.7 | 35.4 | 23.4 |
| `--logged 1500`, 8 samples | 28.1 | 23.4 | 38.8 | 29.2 | 55.7 | 42.9 |
| The same | 26.6 | 21.1 | 34.2 | 25.1 | 48.2 | 38.2 |
| The same | 26.0 | 19.9 | 32.7 | 22.8 | 47.4 | 35.6 |

By runs 6 to 8 the edits are on disk 10 to 11 times sooner than with git, which just meets the target. The whole command
(8 to 9 times) and the library (7 to 8 times) miss it. So does every figure once the log is long, and a vault of 3,000
records logs up to 3,000 edits between checkpoints. Opening decodes each for 5 µs, over half of it in CBOR, and the first
read costs about as much again.

These medians of on disk / whole command / library compare builds. A has the table's changes and the index, B adds the
early tail file, and C adds the later word list and builds the index outside the vault's lock, queueing edits that
arrive meanwhile. Other work had the same cores for most of them, and they are slow and scattered.

| Samples | A | B | C |
|---|---|---|---|
| 15 to 20, builds in turn | 18/23/30, 17/21/26, 36/55/60 | 17/22/49, 17/21/64, 31/41/28 | 35/55/28, 38/49/56, 33/53/46 |
| 25 to 40, samples in turn, the log growing | 39/56/69, 22/29/38, 28/34/42 | 39/53/69, 21/26/38, 27/34/48 | 37/53/69, 22/27/36, 32/39/54 |
| The same | 35/47/68, 37/44/57, 28/34/47 | 39/48/56, 36/56/59, 29/38/50 | 37/45/63, 36/46/56, 27/34/47 |
| 24, samples in turn, a short log | 25/34/41 | 25/34/38 | 25/33/38 |
| The same on tmpfs | | 23/28/37 | 22/26/35 |

Indexing outside the lock showed no gain beyond that scatter, and a goroutine could have held plaintext past a lock.
Decoding the log on all processors showed none either: 21/26/38 when added to C on tmpfs, and with 1,500 logged edits
26/29/54 against B's 26/30/50. Neither was committed, and an idle machine might judge them otherwise. The early tail
file is as unproven. It stays because it moves two flushes behind a round trip. Signing the first statement while
dialling was rejected on paper: a restored device that starts offline would use up counters, by which peers notice a rollback.

## Starting cold, again

A second round of timestamps, against `843bb4e`, found the waits below. All ten processes shared six cores of a busy machine.
Here and in the next two sections, `843bb4e` was built before its rebase, on `49b5c86`.

| Commit | Wait | Change |
|---|---|---|
| `3815df9` | The first read held the vault's lock for 6 ms, while five open connections waited to greet | The merge runs outside the lock, and edits that arrive are queued in it |
| `414a41f` | Making the control socket, up to 1.4 ms; deriving peers' keys, 0.3; building the commands, 0.4; a last commit before the fold, 0.3 | The socket waits 50 ms; the next two overlap other waits; the last commit is the fold |
| `839c94c` | Decoding the log, 5 µs an edit | On all processors |
| `d3bbb91` | Reading and decrypting bodies, which stays under the lock | On all processors |

The first and third had shown nothing before, in runs that scattered more. The unfinished merge is the value of the core's
`records`, so whatever drops the records drops it too, and `Lock` waits for the reader that runs it.

Medians in ms of `bench sync` and `bench reconnect` with `--count 15 --settle 300ms`, and of `bench join --count 5`. In
each of three rounds `843bb4e`, `d3bbb91` and git took turns. The later build also has a faster Ed25519 in its servers.

| | `843bb4e` | `d3bbb91` | git | Times sooner than git |
|---|---|---|---|---|
| `keystead sync`, on disk | 11.5, 14.3, 13.7 | 11.5, 12.1, 12.3 | 153, 160, 145 | 13.4, 13.2, 11.8 |
| The whole command | 13.7, 17.2, 16.4 | 13.4, 15.2, 14.6 | the same | 11.4, 10.6, **9.95** |
| An app's start, until it reads the edits | 17.2, 18.2, 18.6 | 16.4, 15.5, 16.8 | the same | **9.3**, 10.3, **8.6** |
| `--logged 1500`: on disk | 17.2, 14.9, 15.0 | 11.6, 12.9, 13.3 | the same | 13.2, 12.4, 10.9 |
| The whole command | 19.7, 17.9, 18.0 | 13.8, 15.6, 16.3 | the same | 11.1, 10.3, **8.9** |
| An app's start | 24.4, 25.1, 28.1 | 23.6, 24.9, 25.0 | the same | **6.5**, **6.4**, **5.8** |
| A new device | 40.3, 38.0, 37.3 | 36.3, 40.0, 35.4 | 171, 148, 149 | 4.7, 3.7, 4.2 |

The gain is about a tenth. Most of the distance from the figures published earlier is the machine, since the old build is
quicker here too. Three earlier rounds, at `c665bb2` and under more load, gave 9.5, 11.1 and 13.0 times for the whole
command and 9.4, 9.7 and 8.8 for an app. With 30,000 records an app's start went from 47, 47 and 51 ms to 36, 43 and 40.
The last commit by itself gained 0 to 2 ms in seven runs of eight with a short log, and nothing with 1,500 logged edits.

**An app's start still misses the target.** Of its 16 ms, 5 to 6 pass before `main`, as the benchmark's app is the lab's
30 MB program; `keystead version` takes 3.5 ms in all. The heap's first collection falls in the read of the bodies, under
the lock: with `GOGC=400`, which a library should not set, the start took 14.6, 11.8 and 12.2 ms against 17.0, 14.0 and 19.0.

Tried or considered, and not kept:

- Faulting in the command's heap ahead of use, with `madvise` in the foreground, in the background or with huge pages. The
  whole sync took 13.8-18.7, 13.3-15.5 and 13.7-17.4 ms against 13.3-15.2, in four runs each.
- Reading the bodies outside the lock, on paper. It needs a read transaction that lives through commits and rewrites of
  the store, for at most 1.5 ms by the timeline.
- Keeping the tail file between runs, on paper. A `vault.db` restored alone would bring its void records back to life.

**A new device** was not tuned. It has no one large cost: 7 ms to start and pair, 3 to install, 8 to connect and ask, 13 to
receive and commit a megabyte, and 4 for the first read. With 3,000 separate edits it took 109 ms in two traced runs, over a quarter of it checking and storing revisions.

## Unlocking, and the other commands

The benchmarks above leave out the passphrase's hashing, which was most of what an owner waits for. Two thirds of its
processor time were page faults. Argon2 reads each block before writing it, so Linux first maps the zero page, then copies
it, and interrupts the other lanes. Since `7046f42` as much memory is written to beforehand and freed, and the
hashing reuses it. That needs a forced collection, which a library has no business making in an app's process. So only the
`keystead` command does it, and not above 64 MiB of heap. Peak memory stayed at 83 MiB.

`get` with no daemon, 3,000 records, means of seven in ms:

| Cores | Before | Touched first | And with huge pages |
|---|---|---|---|
| 6 | 146, 141, 143 | 59, 58, 57 | 69, 54, 55 |
| 2 | 201, 200, 174 | 95, 94, 86 | 76, 74, 77 |
| 1 | 161, 164, 159 | 145, 150, 146 | 111, 130, 122 |

Huge pages were not kept: the advice would stay on a daemon's heap, and could raise its resident size. Interrupts cost
more in a virtual machine, so the gain may be less on bare hardware.

Whole commands through an unlocked daemon with no peers, in ms, as ranges of three runs in turn, at `843bb4e` and at `c665bb2`.
The records are those of `scripts/bench-cli`, and the commands were timed in the same way by a script that was not kept.

| Command | 3,000 records: before | after | 30,000: before | after |
|---|---|---|---|---|
| `get`, `set`, `show`, `history`, `status`, a 20 kB `attach` | 4-6 | 4-6 | 4-5 | 4-5 |
| `ls` | 5-7 | 5-6 | 18-20 | 19-23 |
| `ls --json` | 16-22 | 16-19 | 168-188 | 127-132 |
| `search`, few matches | 7-10 | 7-9 | 48-50 | 38-46 |
| `trash` | 9-11 | 6-8 | 52-54 | 25-31 |
| `import` of a CSV file | 72-80 | 64-77 | 720-823 | 584-685 |
| `export` as JSON | 65-86 | 67-72 | 642-696 | 564-627 |
| The same with a 20 MB attachment | 702-801 | 527-630 | 1,224-1,587 | 1,236-1,525 |
| `export` as KDBX | 223-291 | 241-271 | 1,306-1,415 | 1,094-1,243 |
| A 20 MB `attach` | 131-159 | 132-134 | 107-109 | 103-109 |
| `unlock` | 88-139 | 71-171 | 133-154 | 69-87 |
| `get` with no daemon | 138-148 | 56-69 | 167-198 | 93-123 |

Exports are the slowest that is left. The JSON is built whole in memory, twice, and the KDBX library's Argon2 has the same page faults.

## Measured again

On six cores of a busy machine, at `d3bbb91` unless another commit is named.

`bench edit --count 300 --fault LIE`, p99 in ms, in three rounds. Every p50 was 1.2 to 2.1 ms. Two runs of 21 were over
twice their round's healthy figure; each lie was within it in the other rounds. A p99 of 300 rests on three edits.

| Healthy | `replay` | `withhold` | `reorder` | `forge` | `split_view` | `stale` | `slow` |
|---|---|---|---|---|---|---|---|
| 2.15 | 2.09 | 2.53 | **4.86** | 2.81 | 2.52 | 2.42 | 2.35 |
| 2.18 | 1.99 | 2.38 | 2.21 | **4.68** | 2.33 | 3.79 | 3.39 |
| 3.33 | 6.06 | 3.52 | 2.92 | 2.83 | 5.20 | 2.84 | 2.81 |

`bench idle --direct --keystead ./keystead --for 10m --count 6`, at `843bb4e`, in a namespace, over IPv4: 2,496, 2,776,
2,889, 2,576, 2,916 and 2,649 IP bytes for each daemon, or 16.3 kB in an hour without a beacon. Each held 12.9 to 14.3 MiB.

`go test -v -parallel 10 ./lab/natlab`, three runs, all passed.

| Event | Until it works again |
|---|---|
| Daemons start behind NATs that can be punched | direct in 1.9-2.0 s |
| A direct link dies silently | 10-20 ms, by relay |
| The device gets a new address | 0.84-0.97 s, where `72bdadd` took 0.5-0.6 |
| It wakes from sleep, forgotten by its NAT | 0.02-0.89 s |
| Its NAT forgets it silently: sender; idle receiver | 5.2-5.3 s; 24.9-25.1 s |
| A NAS named with `--peer` restarts, with no servers | 22.1-22.4 s |

`bench history`, one run on ext4. The sizes are exact and the times rough.

| After | Statement | Anti-rollback state | Disk (most seen) | Start-up | Unlock | First sync |
|---|---|---|---|---|---|---|
| 100 edits | 446 B | 3,612 B | 2.2 MB (2.9) | 1.7 ms | 5.1 ms | 47 ms |
| 1,000,000 edits | 484 B | 3,916 B | 6.3 MB (11.7) | 58 ms | 21 ms | 207 ms |

A run at `839c94c` had a start-up of 51 ms after 100 edits and 10 ms after 20,000. So the 58 ms is probably no cost of
history, but one 50 ms wait for the lock of the process that the benchmark has [just killed](#found-on-the-way). We did not confirm that.

## Found on the way

The history benchmark kills a device and opens its folder at once, and got "open in another process". A killed
process's memory map holds bbolt's lock for a moment after the folder's own lock is free. The store now waits for it.
