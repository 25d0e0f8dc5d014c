# The figures of 0.6.0

**Decision.** [The performance page](../docs/performance.md) has the methods and the medians. This entry has every run, and [the page as it was](figures-of-0.5.0.md) has all that was not measured again.
A wake is 2.5 times quicker than in 0.5.0, and five times quicker than git. A first sync, a bulk upload and an edit on loopback are slower than they were, and we left them so: each cure would have changed the timing of code that was being proved.

The machine's load was between 15 and 200, on cores other than the six that these timings had. Runs on a link with a rate mostly wait, so up to 18 ran at once, and two or three of the others.

## 150 ms, 3,000 records

| Seconds | `9b685fe3` | 0.5.0 | `6c8c657` | git | Syncthing |
|---|---|---|---|---|---|
| One missed edit | 0.19, 0.20, 0.19 | 0.48, 0.48, 0.48 | 0.77, 0.78, 0.78 | 0.95, 0.95, 0.94 | 2.50, 2.48, 2.48 |
| 1,000 | 1.55, 1.52, 1.53 | 1.45, 1.58, 1.43 | 1.65, 1.62, 1.68 | 2.94, 2.64, 2.70 | 10.9, 10.6, 11.4 |
| First sync | 2.28, 2.22, 2.13 | 1.93, 1.93, 1.94 | 2.38, 2.39, 2.37 | 2.03, 2.12, 2.06 | 18.7, 20.7, 18.3 |
| A password behind 2 MB | 0.81, 0.73, 0.61 | 0.36, 0.72, 0.28 | 3.40\*, 4.66, 4.11\* | 63.7, 63.6, 63.7 | 61.4, 61.2, 61.3 |
| 2,200 records | 46.8, 48.1, 54.0 | 46.4, 46.5, 46.3 | 132.4, 147.3, 126.4 | 40.0, 40.0, 39.9 | 50.4, 53.3, 48.9 |
| 3 MB to four | 28.4, 28.5, 28.6 | 27.7, 27.9, 27.7 | over 200\*, 187.6, 180.7 | 27.8, 27.6, 27.7 | 100.9, 100.6, 100.8 |

\* The attachment had not arrived when the records were compared. The baseline never got the 2 MB down within 200 s. Every other comparison passed. That attachment took 72, 78 and 71 s; 72 in 0.5.0, 69 by git and 66 by Syncthing.

A build of fifty minutes later, with half of [a patch](bugs/a-sync-leaves-a-purges-snapshot-behind.md) that these runs should not reach:

| Seconds | The later build | 0.5.0 |
|---|---|---|
| One missed edit | 0.17, 0.18, 0.19 | 0.48, 0.48, 0.48 |
| 1,000 | 1.52, 1.54, 1.52 | 1.43, 1.44, 1.49 |
| First sync | 2.27, 2.14, 2.20 | 1.94, 1.91, 1.92 |
| A password behind 2 MB | 0.66, 0.80, 0.71 | 0.76, 0.58, 0.78 |
| 2,200 records | 46.9, 46.8, 49.4 | 46.6, 46.7, 46.6 |
| 3 MB to four | 28.6, 28.4, 28.2 | 27.8, 27.6, 27.5 |

## 260 ms, 11,000 records

Down at 700 kbit/s and up at 3.3 Mbit/s, where a rate applies. The sizes were chosen before any run, and nothing was changed for them. Keystead is `481e45f6`. The library is a program of 15 lines, and the daemon's first sync is the `join` command.

| Seconds | Daemon | Library | Command | 0.5.0, daemon | git | Syncthing |
|---|---|---|---|---|---|---|
| One missed edit | 0.30, 0.30, 0.30 | 0.28, 0.28, 0.28 | 1.02, 0.99, 1.14 | 0.84, 0.82, 0.81 | 1.67, 1.65, 1.66 | 3.51, 3.54, 3.50 |
| 340 | 2.21, 2.20, 2.20 | 2.18, 2.70, 2.18 | 2.38, 2.36, 2.38 | 2.05, 2.23, 2.12 | 4.57, 4.67, 4.69 | 12.0, 11.2, 11.3 |
| First sync | 4.45, 4.19, 4.44 | 4.33, 4.42, 4.34 | 4.49, 4.16, 4.45 | 3.77, 3.81, 3.77 | 4.24, 4.14, 4.13 | 120.4, 113.2, 114.4 |
| A password behind 4.5 MB | 0.32, 0.28, 0.29 |  |  | 0.48, 0.64, 0.75 | 55.5, 55.9, 55.6 | 52.5, 52.1, 51.8 |
| 3,100 records | 27.3, 27.8, 31.5 | 29.3, 30.3, 31.1 | 28.5, 28.0, 29.5 | 27.7, 28.7, 29.0 | 22.7, 22.9, 22.7 | 143.5, 96.2, 56.9 |
| 7 MB to four | 24.4, 24.0, 24.6 | 26.1, 25.5, 32.0 | 26.1, 24.7, 25.8 | 22.8, 23.4, 23.4 | 22.8, 23.4, 24.0 | 74.3 |

In two runs Syncthing had not spread the 11,000 files to its devices within the 400 s allowed for setting up. Its 3,100 records varied with the machine's load, so the least figure is the fairest.

## Where we are behind

| Job | Roofline | Cause |
|---|---|---|
| A first sync: 2.2 s for 1.9, and now slower than git | [13 round trips](first-sync.md) with this pairing, which 0.5.0 reached | A trace of the packets shows two more. `Join` waits for its word to be in the mailboxes, which its peers' `sync` needs: without that, 2.17, 2.13 and 2.10 s. And the second flight's ranges are coarse, so the window grows late: with eight in flight for four, 2.51, 2.07 and 2.10 s |
| 2,200 records: 48 s against git's 40 | 45 s for our 1.44 MB, and 38 for git's 1.23 | We send a sixth more for each record. Twice git's speed would need 0.64 MB. The runs of 49 and 54 s were not traced |
| 3 MB to four: 28.5 s for 27.7 | 25 s for git's bytes | We send 3.35 MB where 0.5.0 sent 3.27, and on the second link 7.6 to 8.4 where it sent 7.5. Not traced |
| 1,000 missed edits: 1.53 s for 1.45, and 1.8 times git's speed | nine round trips, or 1.35 s: three to dial, and six of slow start | Probably the coarse ranges again |
| The `sync` command: 1.0 s against git's 1.7 | three round trips, or 0.78 s | It waits for a relay's handshake, to learn who is online |
| An edit on loopback: a fifth slower | [the steps on its path](floors.md#an-edit-on-loopback) | Not traced. The busy machine had hidden it: see below |

## Loopback

On an idle machine, in ms. "Old" is 0.5.0, with today's benchmark of large vaults copied in, and "new" is `20a73d8d`.

    edit on all 4, n 1000: old p50 3.43 3.21 3.72, p99 5.36 5.00 5.85, max 7.43 7.22 6.89, bytes 14801 14714 14797
                           new p50 3.62 4.06 4.17, p99 5.60 6.50 6.60, max 7.41 11.72 7.67, bytes 14820 14862 14821
    git n 100: p50 278 278 278, p99 299 303 311, bytes 25529 25430 25331
    syncthing files/relay/watch n 50: p50 55 63 58, p99 75 98 87, bytes 18388 18596 18528
    30,000 records, n 9, p50:
     open+close after import: old 31.9 29.4 33.7; new 5.2 6.4 5.1.  after a checkpoint: old 13.9 15.5 15.0; new 21.0 19.8 20.2
     open unlock get close after import: old 103.8 101.8 111.6; new 33.8 39.0 36.3 (max 42.5 48.7 43.1)
     the same after a checkpoint: old 165.4 173.4 172.5; new 54.1 49.6 51.7 (max 66.6 62.8 61.0)
     get command with hashing p50, 3 records: old 100 115 108; new 104 112 119.  30,000: old 243 224 224; new 136 131 153
     slowest edit during:  nothing old 9.8 7.0 10.9; new 9.2 5.2 7.6
      list old 103.9 71.3 59.6; new 24.3 10.1 8.0      (the list itself took old 101 68 57; new 178 181 188)
      search old 65.4 59.6 97.9; new 7.5 10.2 7.8      (itself old 64 59 95; new 65 117 143)
      log old 64.8 93.2 94.8; new 6.6 12.0 6.2         (itself old 63 90 92; new 79 97 145)
      export old 40.1 58.0 56.1; new 9.5 7.7 13.3      (itself old 44 60 54; new 138 152 118)
      backup old 265 347 268; new 9.9 18.7 13.3        (itself old 301 390 292; new 314 319 322)
      first purge old 664 681 717; new 24.9 26.3 31.6 (p99 16.2 16.5 22.6)
      second purge old 549 540 636; new 33.7 25.5 47.0 (p99 23.0 17.4 38.2)
      second backup old 1068 1146 1385; new 9.4 12.0 24.2
     longest wait during an unlock: old 48.8 62.6 36.7; new 4.8 2.5 2.7
    page search, 30 requests each, mean (max): empty 15.7(30) 15.2(28) 15.6(36); e 18.6(28) 17.0(27) 19.4(40); example 47.3(61) 43.2(59) 43.6(65); bucher 39.0(53) 28.7(55) 34.6(50); site12345 43.3(53) 39.1(53) 34.7(50); nothing 43.3(54) 33.7(53) 41.7(58)
    browser lookup, four cases: means 0.8 to 1.4, slowest 2.98

On six cores of the busy one, with `481e45f6`:

| p50 / p99 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 600 edits | 3.16 / 5.31 | 3.36 / 6.28 | 3.93 / 8.18 |
| 0.5.0 | 2.93 / 5.42 | 3.89 / 12.41 | 3.89 / 7.26 |
| `6c8c657` | 5.03 / 8.07 | 6.17 / 11.63 | 6.22 / 11.92 |
| Syncthing, not in turn | 60 / 109 | 64 / 94 | 56 / 86 |
| git, not in turn | 295 / 321 | 288 / 306 | 304 / 335 |

A first pair of 1,000 edits, with `9b685fe3`, gave 4.63 / 9.76 against 3.90 / 7.56. There the slowest edit beside a purge took 43 to 45 ms, and the page's slowest request 47 to 50.

## Other targets

`481e45f6`, side by side with 0.5.0 on the shared cores.

| | Now | 0.5.0 |
|---|---|---|
| 2 MB to four readers 600 ms away, s | 12, 11, 11 | 64, 56, 45 |
| 2 MB into mailboxes whose fsync takes 300 ms, s | 6, 7, 6 | 64, 54, 79 |
| An edit with five online, kB in 30 s | 20, 20, 20 | 18, 18, 18 |
| With two of five, kB in three minutes | 51, 50, 50 | 70, 70, 71 |
| Three wakes with peers online, kB | 17.7, 17.7, 17.1 | 18.8, 18.6, 17.7 |
| With none | 16.9, 11.2, 11.3 | 19.7, 15.0, 13.3 |
| An idle daemon, kB in three spells of ten minutes | 9.5, 9.7, 9.7 | 2.5, 2.8, 2.8 |
| Its memory, MiB | 24 to 25 | 22 |
| A mailbox core's wakes a second, in turn on the six cores: empty | 47,393; 47,619; 48,077 | 2,841; 2,805; 3,509 |
| With one edit from memory | 31,746; 32,922; 31,873 | 2,681; 3,781; 2,545 |
| From disk | 18,433; 17,621; 18,957 | 2,532; 2,519; 3,552 |

## A year with a lost device

`keystead-lab bench year` restarts the servers and each device at a date one day later, 400 times. No two devices are online together, and each must have every password after one sync. The lost one is removed on day 366.
A cell has a folder's MB; the ms to open, unlock and read; and all traffic in MB a day since the cell before. The times are from the shared cores, and show only that nothing grows much. Unmarked runs are of `481e45f6`.

| Run | Day 1 | Day 30 | Day 180 | Day 365 | Day 368 | Day 400 |
|---|---|---|---|---|---|---|
| Lost, at about `9b685fe3` | 2.2; 67; 0.3 | 2.2; 51; 1.0 | 10.7; 78; 3.9 | 24.4; 84; 7.1 | 13.8; 52; 1.1 | 12.9; 51; 2.3 |
| Lost | 2.2; 77; 0.3 | 2.2; 58; 1.0 | 10.6; 104; 3.9 | 19.4; 90; 7.5 | 13.9; 69; 1.1 | 13.0; 20; 2.3 |
| Lost | 2.2; 71; 0.3 | 2.2; 74; 1.0 | 10.7; 56; 3.9 | 18.4; 79; 7.5 | 14.0; 72; 1.1 | 13.1; 120; 2.4 |
| None lost, at about `9b685fe3` | 2.2; 64; 0.4 | 2.2; 52; 0.6 | 7.6; 82; 1.5 | 12.4; 89; 1.7 | 12.4; 35; 0.5 | 13.0; 92; 1.6 |
| None lost | 2.2; 71; 0.4 | 2.2; 48; 0.6 | 10.2; 118; 1.7 | 12.3; 117; 1.5 | 12.3; 71; 0.5 | 13.1; 71; 1.7 |
| Lost, 0.5.0 | 2.2; 53; 0.3 | 4.3; 70; 1.2 | 8.9; 54; 4.4 | 10.2; 78; 5.3 | 7.1; 91; 1.2 | 7.2; 79; 1.5 |

0.5.0 erased after a week whoever was away, so waiting for agreement costs 8 to 14 MB a year here. Three days after the removal the folder is within 2 MB of one that lost no peer.

**We expected the disk to be the cost, and it is the traffic.** A count for each visit shows uploads of 1 to 3 MB that recur after seven days, when a mailbox lets parts expire: files and snapshots that only the lost device lacks are deposited again. A plain visit sends 70 to 300 kB, which was not traced.
Ending deposits for a device that has long been silent would save most of that, but it could then not catch up from a mailbox alone. That was not built. The same count found [a bug](bugs/a-sync-leaves-a-purges-snapshot-behind.md), whose cost is in these figures.

The clock steps only between visits, mailboxes restart daily, and no daemon ran, so idle traffic is not included.

## The manual's tables of slow links, for 0.6.0

The manual had these until [the link benchmark](the-link-benchmark.md) replaced them. They are of `9b685fe3`.

Their records were random filler.

| 150 ms round trip, 3,000 records | Keystead (worst run) | 0.5.0 | Baseline | git | Syncthing |
|---|---|---|---|---|---|
| Start with one missed edit | **0.19 s** (0.20) | 0.48 | 0.78 | 0.95 | 2.5 |
| Start with 1,000 | 1.53 s (1.55) | **1.45** | 1.65 | 2.7 | 11 |
| A first sync, with pairing for Keystead | 2.2 s (2.3) | **1.9** | 2.4 | 2.1 | 19 |
| 256 kbit/s: a password saved 5 s after a 2 MB attachment | 0.7 s (0.8) | 0.4 | 4.1 | 64 | 61 |
| 256 kbit/s: start with 2,200 new records | 48 s (54) | 46 | 132 | **40** | 50 |
| 1 Mbit/s: 3 MB from the phone to four devices | 28.5 s (28.6) | **27.7** | 188 | **27.7** | 101 |

The password's time varies from 0.3 to 0.8 s in 0.5.0. The link sets the last two rows: their bytes alone need 45 s and 27 s. A first sync takes two round trips more than in 0.5.0, one of them to leave word in the mailboxes.

Nothing was tuned for the next link and vault. The command is the whole of `keystead sync`, with no daemon.

| 260 ms, 11,000 records, in seconds | Daemon | Library | Command | git | Syncthing |
|---|---|---|---|---|---|
| Start with one missed edit | 0.30 | **0.28** | 1.0 | 1.7 | 3.5 |
| Start with 340 | **2.2** | **2.2** | 2.4 | 4.7 | 11 |
| A first sync | | 4.3 | 4.5 | **4.1** | 114 |
| 700 kbit/s: a password behind 4.5 MB | **0.3** | | | 56 | 52 |
| 700 kbit/s: 3,100 new records | 28 | 30 | 29 | **23** | 57 to 143 |
| 3.3 Mbit/s: 7 MB to four devices | 24 | 26 | 26 | **23** | 74, one run |

On shared cores, 2 MB reached four readers 600 ms away in 11 s (0.5.0: 56), and went into mailboxes whose fsync takes 300 ms in 6 s (64).
