# Keeping every old value

## The problem

A snapshot kept ten old values of a field, within 2 MiB in all and 512 chunks of attachments. Eleven passwords that a site rejected, and a purge of another record, [erased the one in force](bugs/L10-retries-erase-the-working-password.md).
The manual stated the bound, and it was a loss all the same.

## Options

| Option | Verdict |
|---|---|
| A higher count, or all of the last 30 days besides | Moves the loss. A password that was replaced by mistake is missed at the next login, which may be a year away |
| Keep the bounds, warn, and let the paper key undo | The checkpoint is written in the background, often by another device, so nobody is there to warn. After 30 days the value is gone |
| **Keep all until the owner purges** | Taken. It deletes the ranking and the three bounds, and changes no format |

Only the last was built.

## What it costs

`go test ./internal/records -bench OldValues`, one run on a busy machine. There are 300 records, half of the edits go to one of them, and a value has 20 bytes.

| Edits | Snapshot, kB: before | now | Loading it, ms: before | now | Changed by the last 1,000 edits, kB: before | now |
|---|---|---|---|---|---|---|
| 1,000 | 139 | 219 | 1.5 | 2.4 | 139 | 219 |
| 10,000 | 587 | 1,679 | 6 | 21 | 587 | 949 |
| 100,000 | 593 | 16,455 | 6 | 269 | 593 | 8,316 |

So an old value takes about 165 bytes, where its link already took 21 for ever. A person makes a few thousand edits in a life. A script that makes 100,000 pays a quarter of a second at each unlock.

Two things keep the traffic from growing with the square of the edits:

- **A record's history is cut into runs of a piece's size, oldest first.** Later edits leave those alone. In the last row that is the busy record's half of the snapshot. The other records have yet to fill a run, and are sent again.
- **Checkpoints come after a quarter as many revisions as the vault has changes,** if that is over 1,000. By arithmetic that is at most about 330 bytes an edit in the last row, against 593 before. A purge still writes one at once.

Old attachments are the real cost: each version stays on every device, until it is purged. They do not count towards the limit on present attachments, since refusing to save a file for the sake of its old versions seemed worse.
But a checkpoint can name only 524,288 chunks, so they have [a wide limit of their own](bugs/S3-old-attachments-end-all-erasing.md).

## Being rid of them

`purge --history` writes a record's present values again and purges all else, in one edit. Both are old operations, and the record keeps its ID, so an edit that crosses it is a plain conflict.
A purge that names only dead changes would have been shorter, but it erases by the clock, and so would also take a present value's place in the history once a crossing edit replaces that.

## Stored checkpoints

The digest by which a snapshot is checked never had the history in it, and the attachments that a checkpoint must name are computed from its own snapshot. So old checkpoints pass as before.

For the same reason a thief's snapshot can leave history out. Comparing it too would refute honest checkpoints of earlier releases, and would not help: a locked device agrees to a checkpoint without opening it.
So `undo --paper` looks for old values that a record lacks although it was never purged. That also returns what an earlier release dropped in the last 30 days.
A device that still stores such values [regains them by itself](regaining-old-values.md).

## Pairing again

A folder handed over only the present values of what it had erased. It now brings the old ones too. Each arrives alive and is replaced by the next, so one that came without its successor would be current again, even in a purged record.
It is therefore brought only along an unbroken line of applied writes, and not if the vault has had some of that record from another snapshot.

**What one costs.** In a snapshot, an old value takes about 140 bytes beside its contents.
