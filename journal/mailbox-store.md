# The mailbox's store and commit

**Decision.** A mailbox holds a box's lock through the fsync, so no receipt shows a write that could vanish. It keeps a small index and
one value for each head and part in Pebble, and groups commits with at least 500 µs between fsyncs. What it does about damage is in
[damaged-mailboxes.md](damaged-mailboxes.md).

## The problem
A receipt is evidence against its signer. If one ever shows a write that later vanishes within the same incarnation,
an honest mailbox is convicted. So nothing may be released before it is durable, and the targets are 5,000 such
check-ins a second on one core, with a p99 under 20 ms while holding 150,000 boxes.

Figures are from `keystead-lab mailload`: 150,000 boxes of five slots with heads of 600 to 1,000 bytes (about 900 MB),
15,000 TLS connections, Zipf traffic, every answer checked, no cgo, ext4, one pinned core of an AMD EPYC. The machine was
shared and its load average ran from 5 to 80, so tails are noisy. Each cell is one run unless it lists several.

## Ordering: a lock for each box, held through the fsync
Nobody can then read a write that is not yet durable, and a reply that writes nothing needs no special case. The price
is that one box's check-ins take an fsync each, in turn. An overlay of pending writes would lift that, but a vault has
five devices, and we did not build it. After a failed write the box logic refuses everything until it is started again,
because a write that is visible now and gone later is exactly what convicts.

## Layout: a small index, and a value for each head and part
A receipt needs 62 bytes a slot. Heads are read only for a device that lacks them, and a check-in writes about 1.3 kB
where one value for the whole box would write 4.7 kB. That is arithmetic; the other layout was not measured.

64 heads of 128 KiB do not fit in one reply. Leaving some out would look like withholding, so the heads of a box are
capped at 2 MiB together and the writer who would pass that is refused.

## Group commit
We assumed that Pebble's own group commit would do. On one core it grouped next to nothing: the log writer runs as soon
as it is woken, and keeps the core while it is in `fdatasync`. The core was 40% idle with 256 requests waiting.

| | Saturated, a second | p99 at 3,000 a second |
|---|---|---|
| Pebble as it comes | 2,538; 2,551 | 2,281 ms; 194 ms |
| Our own groups, whose leader yields once before it commits (b87d186) | 5,477 | 108 ms |
| The same with `GOMAXPROCS=2` on the one core | 6,657 | 163 ms |
| **At least 500 µs between fsyncs** | 7,649 | 41 ms |

The interval is one line and the fastest. It cost 0.6 ms at the median against our own groups (2.3 against 1.6 ms).

## The tail
A log of flushes, compactions and collections showed compactions of 70 to 240 ms sharing the core with requests, and
40 to 50 ms of marking every few seconds: without cgo, Pebble's cache is on Go's heap.

| | Saturated, a second | p99 at 3,000 a second |
|---|---|---|
| Compaction at full speed | 6,144; 7,541 | 65; 66 ms |
| Values in blob files | 6,483 | 22 ms |
| A pause of 1 ms after each 64 KiB of table | 8,190 | 13 ms |
| The same with `GOGC=300` | 7,291 | 19 ms, and 270 MiB more |
| **Pauses that thin out as deposits or level 0 grow** | 8,711; 6,412; 7,642 | 42; 38; 33 ms |
| The same with blob files | 7,586 | 17 ms |

The last two rows ran for 20 or 30 s a phase at raised priority, the others for 8 or 10 s. The paced phase follows the
saturated one and inherits its compaction debt. These variants were a few lines of options and were not committed.

Fixed pauses had the best tail, but cap tables at about 60 MB/s, which uploads would outrun until writes stalled. The
first release (72bdadd) has the pauses that adapt. It missed the p99; [the second attempt](mailbox-tail.md) is about that.

## A full disk
Pebble ends the process if it cannot write its log. The mailbox stops taking parts, then larger heads, then everything,
well before it fills the disk itself. Against another program filling it, the file layer holds a log or manifest write
until there is space, while new deposits are refused and reads go on. Only boxes whose write was caught wait. A failed
fsync is never retried, and ends the process.

On a real 400 MB tmpfs, filled six times by another writer under 16 uploading clients, the mailbox refused with
`RefusedFull`, resumed by itself each time, and held exactly the acknowledged counters when reopened.

## What the power-cut test found
We made the store's folder ourselves before opening Pebble, to set its mode. Pebble syncs the parents only of folders
that it makes, so a new mailbox could have lost its whole store after signing receipts. The test failed at its first cut.
