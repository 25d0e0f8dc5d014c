# Regaining old values that a checkpoint left out

## The problem

Snapshots now [keep every old value](old-values.md), but two losses stayed around the upgrade. A peer on 22f47cc wrote a checkpoint, and an upgraded device's [14 values became 11](bugs/L10-an-earlier-release-still-drops-old-values.md).
And a folder that had erased to a thief's checkpoint [lost an old value](bugs/L6-old-values-under-a-spoilt-checkpoint.md) when the removal came. In both, the value was still on the device's disk. The records just did not start from there.

## Options

Only the last was built. The others were rejected by reading the code.

| Option | Verdict |
|---|---|
| Never use a capped checkpoint while the edits are stored | The first guess. But a peer that has erased to it is upgraded, and writes one that looks whole and is not. Two devices with different capped bases would replace each other's for ever. One that crosses a gap has no choice. It does nothing for a spoilt base |
| Refute a snapshot that lacks old values | The same, and it sends honest use through the repair of holes |
| Write the missing values again, as past reserves | A purge that crosses that edit does not name them, so they would outlive it. Attachments have no such reserve |
| **Add the missing dead changes to the records, and write a checkpoint** | Taken. It only adds, so it ends. They keep their IDs and clocks, so a crossing purge erases them. No live write changes, so peers' checks pass |

## Telling left out from purged

A snapshot has no trace of a purge, which is why three earlier fixes revived a purged password. But a purge takes the record's creation too, also one of the history alone. So a value is regained only if the creation that its source knows is still alive.
A device that had given up the creation can purge without naming it. For that, the source is merged with all stored edits, and the snapshot's purge marks still count.
One case passes all three, by a reading: such a purge that came only across a gap, in a checkpoint of 49c67af, and a creation that arrives after it. That creation's own values would be back in the history.

The price of the rule is that a record which has outlived a purge regains only the values since the edit that dated it anew.

## Locked devices

A locked device agrees to a checkpoint without opening it, and may have the last copy. With a plain mark for "written by this release", it would erase to one that was made from a capped base. With an inherited mark, it would never erase in a vault that had ever erased before.
So the header lists the tips under which old values may be missing. A device waits only if it stores something there, and a peer that has regained them ends the wait without an unlock.

## What it costs

While a device may have more than its checkpoint, an unlock merges once more, and once for each base. That ends at the next checkpoint, or once the search has found nothing. It was not timed.
