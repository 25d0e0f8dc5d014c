# Measuring the link

## The problem

A device took every late answer for a narrow link. A model tester showed on the real programs that distance, a mailbox's disk and a slow server
all look the same that way: 2 MB took a minute on an idle satellite link, and as long through a mailbox whose fsync takes 300 ms.

The floor for four far readers is about 9 s: 2.4 s for the news, the pull and the first request, 5.7 s for plain TCP to carry 2 MB from a cold start,
and two more doublings for four copies. For the slow disk it is eight writes and a check-in, 2.7 s, for each mailbox that `sync` waits for.

## What was built

`internal/sync/gauge` keeps least round trips and delivered rates, as BBR does, and has no clock or socket.

| Part | Rule |
|---|---|
| `Pace` | The window is the rate times the least round trip and a short queue. While the rate still rises by half in each round, the queue may be two round trips, since it is TCP's slow start and not the link. An upload has two requests in flight, and the time of a write is taken out |
| `Link` | Narrow means that an answer took three times that server's least, and that enough bytes passed to explain it. An answer near the least of the nearest server ends it, so no liar can |
| `Turns` | A reader that has met no queue is served. The others take turns, unless their rates add up to half as much again as one gets alone. A rate that a reader only claims is cut to what it took |

Separately, a snapshot of history that the reader holds anyway now goes after attachments, down and up.

## Figures

Real programs on emulated links, on a machine with a load of 100 to 200. The first two rows are against 22f47cc, in three runs each, which alternated only for the second. The rest are one run of the commit before this work, against each run since.

| | Before | After |
|---|---|---|
| 2 MB to four readers at 600 ms, the last | 66, 35, 57 s | 11, 11, 12 s |
| 2 MB through mailboxes with an fsync of 300 ms | 58, 45, 47 s | 7, 6, 6 s; 9 s on 22f47cc's mailboxes, which do not group their writes |
| An edit beside three silent peers at 600 ms | 42 s | 7, 13, 17 s |
| 20 kB after a purge, at 128 kbit/s | 48 s | 8, 5 s |
| A password behind 2 MB at 256 kbit/s; the 2 MB | 0.9 s; 72 s | 1.1, 1.0, 0.8 s; 72 s |
| 3 MB up 1 Mbit/s to four readers; bytes against plain TCP | 29 s; 1.05 | 29, 32, 28 s; 1.07 to 1.09 |

In the simulator, the median and the worst of nine seeds, in seconds:

| | Before | After | After, without one part |
|---|---|---|---|
| 2 MB at 600 ms, one reader | 17, 22 | 10, 11 | 18, 21 without the longer queue at the start |
| Four readers | 54, 63 | 11, 12 | 30, 38 without that; 21, 22 if all take turns |
| 500 kB to four, with 1% loss | 84, 103 | 41, 52 | |
| 2 MB, every server 1 to 5 s late | 167, over 300 | 49, 87 | over 300 if only 2 s count as distance |
| 1 MB to four readers with 256 kbit/s each | 88, 121 | 39, 66 | 87, 121 if they never share |
| 1 MB up 256 kbit/s to four | 38, 41 | 39, 40 | |
| 1 MB up 1 Mbit/s to four | 11, 12 | 12, 14 | 34, 36 with no turns |
| 5 MB up 10 Mbit/s to four | 5.5, 7.0 | 6.5, 7.8 | |
| 2 MB up 1 Mbit/s to four, all at 600 ms | 65, 81 | 59, 75 | |

The price is in the last rows: readers start side by side, so a narrow uplink carries a few windows twice, for about a second. The last row is twice its floor of about 30 s.
Its readers stall behind each other's first windows and change paths, before any has measured a queue.

## What failed

- **Letting each reader alone judge whether it met a queue.** Its first ranges wait behind the other readers', so the queue passes for distance: 1 MB up 256 kbit/s took up to 87 s. The pull's round trip is now the yardstick.
- **Ending the sharing when the first reader's rate dips.** One reading is too noisy: slow readers took 80 s in the median. The sum over a period is steady.
- **Counting up to 12 s as distance, always.** One `--phones` seed of a sweep then failed: at 64 kbit/s a reader kept 6 s queued. Capping it whenever either end says `full` brought back the late servers' 300 s,
  since those make an author believe that. The cap now also needs ranges whose times differ, which no fixed delay causes.
- **Trusting the round trip with which a path opens.** A lease opens with one from an earlier run. The simulator's default is TCP, so only the real programs showed it: 31 to 40 s for four far readers,
  once a `full` also ended the start. Such a trip no longer counts, and `full` matters only above 1.5 s. Scenario `far-readers-forget-a-quicker-network`.
- **Ranking paths by their latest answer** (`lab/trials/paths-by-latest-answer.patch`, against a commit in between). The three scripts of [the open bug](bugs/H5-late-on-slow-paths.md) failed 17 seeds of 1,450, against 8.
- **Waiting longer for a peer whose last answer was late**, and **not refusing a range that is asked for twice**, changed no median.

## What is left

`focus.go` and the mailboxes' share of a narrow link are as they were, and a narrow link's backlog is still reckoned at the slowest rate, not a measured one.
`tuning.go` went from 83 values to 69, but `gauge` has about as many constants as left it. A server's least trip lasts as long as its path, so a link whose delay grows in mid-connection is judged as before.
The time that an answer waited in this device's inbox is taken out, but not its wait for the processor, nor a peer's.
