# The figures on real links

**Decision.** [The performance page](../docs/performance.md) leads with a phone's link, where people wait, and holds one commit's figures (`aa2673d`) beside
peers from the same runs. An edit on loopback stays about half a millisecond slower than at `f97c062`, as a stated miss.

## The runs of `aa2673d`

| Three runs | `aa2673d` | `f97c062` | git |
|---|---|---|---|
| First sync at 150 ms, s | 1.91, 1.92, 1.91 | 2.27, 2.28, 2.27 | 2.02, 2.00, 1.99 |
| First sync at 370 ms | 5.30, 5.30, 5.33 | 7.39, 7.39, 7.00 | 5.17, 5.14, 5.11 |
| 2,200 records at 256 kbit/s | 46, 47, 46 | 135 once, twice over 150 | 40, 40, 40 |
| A password 5 s behind 2 MB | 0.9, 0.6, 0.9 | 1.6, 1.7, 1.7 | 64, 64, 64 |
| An edit on loopback, p99 in ms | 5.21, 6.67, 5.38 | 4.65, 4.86, 4.80 | |
| With a relay dead | 5.66, 6.39, 5.76 | 4.91, 4.80, 4.81 | |
| Frozen | 6.06, 7.28, 5.64 | 5.74, 5.79, 4.82 | |
| Tampering | 6.05, 6.85, 5.68 | 5.66, 4.81, 4.73 | |
| Processor time for a return, ms | 27.6, 29.3, 27.2 | 40.4, 34.0, 36.2 | |

Every comparison of records passed for `aa2673d`, git and Syncthing. For `f97c062` eight runs failed it, all of which had reached their time limit.
Two earlier sets of loopback runs, of three and seven pairs, put the ratio of the p99s at 1.03 and 1.00, and two with timing added at 1.16 and 1.12. The p50 was mostly
0.4 to 0.6 ms higher, so we take the first two for noise, and call the target missed. The sections below are of earlier commits.

## A link that nobody had tuned for

The new exchange was tuned at 150 ms. At `785cade` it did well there, so we tried 370 ms and 7,000 records, and it fetched much of the data twice.
These are all the runs, before and after the last tuning of transfers.

| 370 ms | `f97c062` | `785cade` | `71273cd` |
|---|---|---|---|
| First sync, idle machine | 7.0-7.5 s, 1.45 MB | 10.5, 12.3, 13.0 s; 2.3 MB | 8.4 s three times, 1.44 MB |
| First sync, busy machine | 7.2-7.7 s | 12.7, 24.7, 29.5 s; 3.2 MB | not run |
| 900 records at 180 kbit/s | 40-103 s | 32, 43, 45 s; 0.64-0.81 MB | 30, 30, 32 s; 0.60 MB |
| 3 MB up at 2.6 Mbit/s | 70-93 s | 20, 21, 27 s; up to 4.4 MB | 16 s three times, 3.2 MB |
| 1,000 missed edits, idle machine | 3.9 s | 4.1, 4.3, 6.4 s | not run |

At 150 ms, the three runs of `71273cd` were within 5% of each other, except for the password behind an attachment (0.1 to 1.1 s).
Syncthing's catch-up at 256 kbit/s took 48, 56 and 66 s on the busy machine, and 48 s is probably its figure on an idle one.

## Why an edit is slower on loopback

| `bench edit`, p50 / p99 in ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `6c8c657` | 5.93 / 9.39 | 6.09 / 9.77 | 5.88 / 9.65 |
| `f97c062` | 3.52 / 5.58 | 3.05 / 5.09 | 3.36 / 5.41 |
| `71273cd` | 4.15 / 8.01 | 3.76 / 6.29 | 3.88 / 6.61 |
| `f97c062`, on another machine | 2.78 / 4.88 | 2.97 / 5.43 | 2.78 / 4.72 |
| `785cade`, on that machine | 3.48 / 5.71 | 3.40 / 5.34 | 3.34 / 5.70 |

During run 1 of `71273cd` the virtual processors waited 256 s in all for their host, and during run 3 16 s, against under 2 s in the others. Both are in the medians.
Run 1 had a p99 of 16.9 ms with a dead relay, and a join of 168 ms. Run 2 and `785cade` were undisturbed, and also miss the target.

Paired processor profiles of 2,500 edits put the difference in the store's checks for replaced files, before and after each commit (about 0.07 ms each, and four are on
an edit's path), in expanding short statements (0.06 ms) and in reading a record's sync state (0.06 ms). The rest is spread. Signature checks halved.

Syncthing's loopback benchmark was given 100 s a run, which was too little, so it has no paired figure.

## The return

```json
{ "seed": 1, "duration": "20500ms", "vaults": 208, "devices_per_vault": {"6": 1},
  "records_per_vault": {"median": 400, "max": 2000}, "record_bytes": {"median": 500, "max": 8000},
  "edits": {"per_second": 92, "vault_zipf": 0.3, "record_zipf": 1.1, "mix": {"update": 7, "create": 2, "delete": 1}},
  "presence": {"always_on": 1}, "relays": 8, "mailboxes": 4,
  "events": [{"at": "1s", "do": "offline", "target": "device", "fraction": 1, "for": "19500ms"}] }
```

It ran under `taskset`, beside the link benchmarks on other cores. The processes' times were read from `/proc` at the progress lines for 20 s and 50 s.

| ms for each device | 8 cores | 2 cores | 2 cores: the longest wait until current |
|---|---|---|---|
| `f97c062` | 35.7, 37.9, 33.9 | 37.5, 36.1, 34.5 | 16, 15, 16 s |
| `71273cd` | 37.6\*, 26.2, 29.1 | 44.5\*, 28.7, 32.0 | 30\*, 18, 26 s |
| `f97c062`, on another machine | 38.7, 34.1, 34.2 | 36.9, 33.5, 35.7 | 15, 13, 14 s |
| `785cade`, on that machine | 26.3, 28.0, 40.4\* | 31.4, 33.3, 45.8\* | 27, 19, 30\* s |

\* The host withheld processor time. On two cores those runs had 5 and 4,305 violations; no other run had any. By chance `f97c062` met no such
spell, so we cannot say how it would have done. Even undisturbed, the last device waits longer on two cores than it did.
