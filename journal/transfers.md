# Transfers on slow links

The window and the readers' turns have been [replaced by measuring the link](measuring-the-link.md).

**Decision.** Whatever is large is offered, and pulled by ranges from one source at a time, with about a second's worth in flight. A transfer fails only for
lack of progress, and what has arrived is kept. An author gives its data to one reader, who passes it on.
The bytes are in [the specification](../docs/spec/formats.md#transfers), and the rules in [package schedule](../internal/sync/schedule/doc.go).

## The problem

A request had a deadline, and its answer was up to three pages of 256 KiB. At 256 kbit/s the deadline came first, and the device asked another path for the same bytes.

| 150 ms away, in the simulator | Before | After | Plain TCP |
|---|---|---|---|
| 1.1 MB down at 256 kbit/s | 114 s, 3.7 MB | 38 s, 1.27 MB | 36 s, 1.16 MB |
| The same in 10 s wakes | | five wakes, 1.46 MB | |
| The same up, to a peer | | 42 s, 1.39 MB | |
| 3 MB to four peers at 1 Mbit/s | | 27 s, 3.5 MB in both directions | 26 s |

[The performance page](figures-of-0.5.0.md#slow-links) has the figures of real programs.

## The unit

| Option | Verdict |
|---|---|
| An envelope for each 8 KiB | 1.6 kB more on each with 32 devices, and a slot holds only 256 parts |
| Ranges of one sealed envelope | bytes differ from path to path, and nothing can be checked until the end |
| **Items named by their contents, sealed in 4 KiB segments** | chosen: 1% more, any prefix is authentic, and any source can finish an item |

Small pages are cut differently by a peer and by a mailbox, so a change of source can lose up to one such page. Chunks and large revisions lose nothing.

## One source or several

A device's paths share one link, and one source filled 94% of it at 256 kbit/s. Several sources could help only where a server or a peer is slower than the link, and
we did not build that. The device tries another source now and then instead, and keeps the quicker. Without those trials, a mailbox that gives a steady 10 kB a second kept a transfer past 30 s.

We did measure several *readers* of one source, with 1 MB for four peers at 256 kbit/s and 3 MB at 1 Mbit/s.

| Option | What happened |
|---|---|
| Each pulls for itself | four copies on the slow link |
| Each gets a first window, and then the quickest has the turn | 64 kB at once took 2 s, every reader timed out, and the turn went back and forth: over 50 s where one copy takes 33 |
| The turn goes by any reported rate | a rate from an earlier, faster network won it: 4.3 MB for 3 |
| **The first to ask has the turn. The others are measured one at a time** | chosen: 3.5 MB, and under 50 s in 12 seeds of 12 |

Taking turns doubles the time of a small attachment on a fast link, so up to 512 KiB readers go side by side until they meet a queue.

## Attachments for a device that is away

They went to one mailbox in each round, which lasts six hours on a device that stays awake. If that mailbox dripped them after their author had gone, no other had them:
with two of three dripping, 20 seeds of 20 failed to fetch 600 kB in a minute. The other mailboxes now follow, each once in a round.

| When the next mailbox gets them | What happened |
|---|---|
| At once | an online peer on a slow link counts as away until its first answer comes. Its attachment went to all three: 9.7 MB in all, for 5.4 |
| **After 2 s, if a peer is still away and has long been silent. After an upload of over 2 s, nine times as long as that took** | chosen: 5.4 MB, and 100 seeds of 100 pass. A slow link is busy for a tenth of the time. `sync` skips the 2 s |

An author on a slow link that sleeps during that rest has still left one copy, until it next wakes.

## Wrong guesses

- We took a connection to keep its order. It does not, since small packets overtake bulk, and so does an item's last piece. That piece was dropped and its window fetched again:
  a newcomer's first sync took 853 to 1,175 kB in place of 640. Pieces now wait for those asked for before them.
- The parts that come with a mailbox's answer are in order of arrival, not of history. That cost a wake a fourth round trip.
- Pushes of 15 kB each looked small. Seventy in a row went up both relays, at 3.4 MB for 1.1. A device now pushes only while little is unacknowledged.
