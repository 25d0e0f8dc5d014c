# A survey of the commands

`keystead-lab link survey` runs about 40 commands once each, with no daemon and no delay, while a laptop is online. It looks for what nobody had timed.
These ran side by side at a load near 90, so they show only what is far out. Most include 0.2 s of passphrase hashing.

| Seconds | 300 records | 30,000 | 300, with 30 devices absent | 3,000 and 10,000 edits, with 3 absent |
|---|---|---|---|---|
| `status`; an empty `sync` | 0.02; 0.04 | 0.02; 0.05 | 0.03; 0.15 | 0.09; 0.22 |
| `get`; `set`; `ls` | 0.2; 0.3; 0.2 | 0.3; 0.6; 0.5 | 0.2; 0.2; 0.2 | 0.3; 0.3; 0.6 |
| `sync` after attaching 1 MB | 0.09 | 0.2 | **10.2** | **10.4** |
| `sync` after a purge | 0.1 | 0.3 | 0.1 | **3.4** |
| `audit` | 0.3 | 2.2 | 0.4 | 0.8 |
| `export` as KDBX; `import` of JSON | 1.2; 0.6 | 4.4; 3.4 | 0.7; 0.3 | 1.4; 0.8 |
| A late `join` | 0.7 | 1.1 | | **5.2** |
| `devices remove` | 0.6 | 1.2 | | 0.6 |
| `paper-key replace` | 1.5 | 7.1 | | 2.9 |

## Ten seconds of nothing

The worst took 0.2 s of the processor. A device that serves a peer holds its uploads until 10 s after the last range, and a `sync` waits for the deposit. That is the ordinary case of a laptop at home and a phone asleep.
The wait now ends when the readers have said that they have all. With three devices, that `sync` fell from 10.2 s to 0.25, and the one after a purge from 4.1 to 0.3. The floor is the 0.13 s of an empty one.

- My first version failed 14 seeds of 20 on a slower link. The last ranges are never confirmed, so the link counted as jammed for the same 10 s. The reader's word now confirms them.
- It then sent a backlog to mailboxes although its only reader had just fetched it, and `TestCosts` caught that. The review that would have ended the upload waits for the link, which the upload kept busy. The 10 s had hidden it.

The late `join` [uploaded the absent devices' backlog](what-an-absent-device-costs.md#a-newcomer-uploaded-the-backlog). The rest of it is fetching and checking a history that cannot be erased.
`paper-key replace` spends its time on carrying each record over, with no one hot spot. It is rare, and was left.
A `sync` still waits 2 s for a peer that was lately online and has gone, as just after a `join`.

## Listing

`List` looked up each local-only record's origins twice, and parsed each address twice. Both second looks are now skipped where they can change nothing. In three alternating runs of 15 listings of 30,000, at a load of 100, the quickest fell from 139 to 156 ms to 99 to 115, and the medians from 257 to 300 to 183 to 282.
On an idle machine it had taken 105 ms, for a target of 100. That was not measured again.

## A file on its way down

2 MB at 1 Mbit/s take 21.3 s, for the line's 16.6. The reader tries each mailbox in turn, and [scouts](scouting-before-a-trial.md) are only for one peer's paths. I tried them for deposits too.

| Seconds, mean | Clean, 3 seeds | Lossy, 3 | Reno, 8 |
|---|---|---|---|
| As it is | 21.3 | 23.5 | 33.4 |
| Scouts for deposits | 19.8 | 21.3 | 36.0, and worse in every seed |
| The same, unless the link has shown that it can carry more | 20.3 | 23.5 | 34.5 |

Where TCP slows at each loss, a trial's fresh start helps. Linux's default is such a TCP, so neither was taken. `lab/trials/scouts-for-deposits.patch` has the first.

An upload is unchanged, at 1.09 times the line's time, and 1.16 when lossy. Its packets show no gap but BBR's pauses and one of half a second for the scouts. Its roofline, with those pauses and the first round trips, is 1.06.
