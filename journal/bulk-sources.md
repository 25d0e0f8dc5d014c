# Fetching from one source, or from several

**Decision.** A device fetches from one source at a time. Three at once were quicker in most situations, and 2.8 times as quick where
the senders' uplinks are the limit. They are not shipped: they delay a password on a slow link, and have had too little testing.
Commit `c535155` has them, and `aef53ba` removes them.

## The problem
Each other device may hold an attachment, and so may a mailbox. Using one source pays for each byte once, and keeps one queue on the
receiver's link. But it leaves the other uplinks idle, and it finds a quicker source only by trying one now and then.

## The options
- **One.** Another source is tried after 3 s, and then ever more rarely. The quickest is kept.
- **Three.** Up to three sources, each with its own window and trials. A chunk (256 KiB) comes from one of them.
- **Three, taking over.** A source with nothing left to fetch also takes the rest of a chunk from one that is less than half as quick.

Only chunks were spread, with 104 more lines. Pages of edits were not, since each builds on the one before.

## Figures
In the simulator, at `c535155`: `SOURCES=1 go test ./lab/sim -run Sources -v`. A device returns to a 6 MB attachment that three online peers
hold. Unless stated, its link is 4 Mbit/s with a round trip of 150 ms. Times are simulated seconds: the median of five seeds, and their range.

| Situation | One | Three | Three, taking over | The receiver's kB: one, taking over |
|---|---|---|---|---|
| **The receiver is the limit** | 15.8 (15.8–17.1) | 14.3 (14.0–14.9) | 14.3 (14.0–14.9) | 6,565, 6,646 |
| The same at 256 kbit/s, 2 MB | 73.9 (73.9–75.4) | 72.4 (72.4) | 72.4 (72.4–73.9) | 2,413, 2,437 |
| A password saved during that | **0.7** (0.2–1.1) | 1.8 (1.7–2.4) | 1.8 (1.7–2.4) | |
| A password at 1 Mbit/s | 0.7 (0.1–0.7) | 0.7 (0.7–1.0) | 0.7 (0.7–1.0) | |
| **Uplinks are the limit**: 1 Mbit/s each, no mailbox¹ | 52.8 (52.8–54.9) | 18.8 (18.5–19.6) | **18.8** (18.5–19.6) | 6,527, 6,528 |
| The same with a deposit in a mailbox¹ | 11.7 (3.4–11.9) | 8.0 (5.5–8.2) | 6.6 (3.7–8.2) | 7,402, 6,580 |
| Uplinks of 128 kbit/s, 1 and 8 Mbit/s, no mailbox¹ | 18.5 (9.4–24.4) | 19.2 (18.8–19.6) | **7.6** (7.0–8.7) | 6,516, 6,552 |
| **A relay drips** after 3 s, no mailbox | 23.1 (17.5–23.5) | 16.5 (14.3–17.8) | 16.5 (14.3–17.8) | 6,561, 6,632 |
| It freezes | 23.1 (17.5–23.5) | 16.5 (14.3–17.8) | 16.5 (14.3–17.8) | 6,560, 6,636 |
| The mailbox drips after 3 s, when the peers come online | 18.5 (17.1–20.1) | 17.1 (15.5–23.5) | 16.8 (15.8–23.5) | 6,588, 6,766 |
| It freezes | 18.5 (17.1–20.1) | 17.5 (15.5–21.7) | 17.8 (15.5–21.7) | 6,594, 6,737 |
| **A distant fast link**: 100 Mbit/s, 300 ms, 12 MB | 8.4 (8.0–9.4) | 7.4 (7.0–9.1) | 7.7 (7.1–9.2) | **12,875**, 14,256 |
| The same link losing 1%, 6 MB, no mailbox | 88 (62–96) | 49 (31–85) | 48 (30–87) | 7,317, 7,300 |

¹ The receiver has 20 Mbit/s, and each device a round trip of 40 ms.

With uneven uplinks only taking over helps, since one chunk takes the slowest 16 s.
With every peer offline the three options gave identical figures, because an attachment was then left in only one mailbox in each round ([no longer](transfers.md#attachments-for-a-device-that-is-away)).
When that mailbox dripped, none of them finished in ten minutes.

With taking over switched on, `TestCosts` failed one limit: 568 messages for a password behind an attachment, against 458 with one source
and a limit of 540. All devices together moved 6.2 MB there, against 5.4. Of 100 random histories with `--phones` none failed. Of 100 default
ones, seed 68 failed `replay`. With one source that seed failed `converge` instead. We did not find the cause.

## Wrong guesses
- That several sources would gain nothing where the receiver is the limit. They gained a tenth at 4 Mbit/s, probably because a trial no longer idles the link.
- That three mailboxes are three sources. For an attachment they were one.
- That giving each chunk one owner avoids waste. On the distant link three sources cost 6 to 11% more bytes, and 28% in the worst run. We did not find why.

## Why one
The main job is the password. Each source keeps its own queue on the one link, so three made a password 2.5 times as slow at 256 kbit/s.
The large gain needs several peers online with slow uplinks, and no deposit to fetch from. One source finished in every situation in which three did.

This is a close decision, and on time alone three win. The next version to try is taking over, with one window shared by all sources.
