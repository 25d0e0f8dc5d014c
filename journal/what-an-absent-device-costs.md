# What an absent device still costs

[One keeper](one-keeper.md) left three targets missed: the bytes of an empty wake, a household's day with a lost device, and a save's processor time. This traces each. All runs were on a machine with a load of 40 to 90, so bytes are sound and times are rough.

## An empty wake

It took 16 kB with 3 of 5 asleep and 39 with 30 of 32, for targets of 8 and 15. The lead was that the laptop rewrites its slot between wakes.
A log of every check-in showed that it does, but only until 33 s after its purge: it spreads the snapshot to the second and third mailbox after a rest, and then passes on receipts. The benchmark began after 15 s, so it measured that.

| `link asleep`, kB: median (worst) | 0.7.0 | Now | Target |
|---|---|---|---|
| 3 of 5, begun after 15 s | | 7.5 (16.3) | |
| After 45 s | 19.1 (19.3) | 7.5 (7.5) | 8 |
| 30 of 32, after 15 s | | 22.7 (38.8) | |
| After 45 s | 349 (349) | 13.6 (13.7) | 15 |

**That is a change of the measurement, and no gain.** `--after 15s` gives the old one; those two rows are from before the changes below. A wake that follows a write of the laptop's still reads its head from three mailboxes, which is the worst figure above. The floor with five devices is 6.9 kB.

## A household with a lost device

I logged every message of `bench year` by kind. Besides the weekly upload of the backlog, there was a second one each week: the snapshot of the monthly purge, 740 kB to each mailbox, which goes [unasked](bugs/S3-erasing-waits-for-an-absent-peer.md).
Its 64 pieces also made the keeper's head 2.6 kB longer, in each of some 15 writes and 9 reads a day. Only erasing needs it, and that waits for the device anyway. So one that has been silent for two weeks must now ask.

| kB a day, one run each | One lost, before | One lost, now | None lost |
|---|---|---|---|
| Days 31 to 58, mean | 1,548 | 1,087 | 668 |
| Their median day, which has no weekly upload | 802 | 571 | 525 |
| Days 31 to 180, mean; the first was not measured again | 2,672 | 1,908 | 877 |
| Their median day | | 596 | 531 |

The target of no more than with none lost is **missed**, by 9 to 12% on the median day. What is left there is the keeper's taking over of the others' edits, and their asking for its pages' sizes. The weekly upload is mostly replaced attachments, which are history, and are not dropped.

## A newcomer uploaded the backlog

[The survey](a-survey-of-the-commands.md) showed a `join` that sent 5 MB. A sponsor's uploads wait while it serves, so its head is incomplete just when the newcomer looks for a keeper. The newcomer then sent everything itself, up to three times.

| Rule | A newcomer's uploads, in the simulator |
|---|---|
| Before | 24 to 72 ranges in six seeds |
| No deposit while it is joining and fetching | The same in the three that I ran. One real run fell to 173 kB, which I first took for the rule's doing |
| **Leave others' revisions to a keeper that has them, and has spoken in the last 2 s** | None in six seeds, or in one real run |

A device's own edits never wait for that. Nor does one that is closing.

## Processor time

The earlier ratio, 4.6, compared a vault of 10,000 more edits with one that had none. The same edits with nobody absent (`link drawer --devices 2`) must be merged too.

| A wake that saves, ms: median (worst) | Nobody absent | One absent | Ratio |
|---|---|---|---|
| 1,000 edits, before; now | 86; 91 | 99; 96 | 1.2; 1.1 |
| 10,000, before | 137 (182) | 269 (312) | 2.0 |
| 10,000, now | 151 (163) | 283 (370) | 1.9 |
| 10,000, before, in a calmer run | 106 (107) | 197 (273) | 1.9 |

So the median is at the target of twice, with no room, and the worst wake **misses** it. The difference is the opening of a store in which nothing has been erased, about 8 µs a revision.
The CBOR library filled each hash and signature byte by byte, by reflection. With one copy, and an append in place of a search, opening fell from 120 to 105 ms in 15 alternating runs. That is lost in the noise of the table.

What stands in the way is flat. Of an open and a save, 28% merges the records, 17% decodes and hashes the log, 11% collects garbage and 6% checks the file's pages. A stored index of the log would spare the second, but the start would then no longer check that the history leads to its head. It was not built.

**The 8 ms more than 0.7.0** are the inflating of [compressed records](compressing-bulk.md). With 3,000, a wake that saves took 64 ms in 0.7.0, 72 now, and 62 with compression switched off: medians of 11. It stays, since it halves a first sync.
