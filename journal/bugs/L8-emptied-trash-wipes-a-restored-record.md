# `trash empty` erased a record that another device had restored

State: fixed

**Found by** a model tester (leads): `trash-empty-wipes-restored-record`.

**How it showed.** A restore had synced. A phone that had not heard of it emptied its trash, and the record was gone everywhere, with no word.

**Cause.** A restore wrote only the state. The purge killed every value, and a state alone is no record.

**Fix.** An edit that brings a record back writes each value again, as a spare. The record then survives whole, with a conflict on `@path`.

**Not chosen.** A purge that yields to a restore: the purging device may have erased the values by then, and it changes the merge. Writing the values again in the ordinary way: they would conflict with a concurrent
edit, and show the older password.

**Wrong guesses.**
- A spare first yielded to any other write. The model showed a save that had never seen it hiding it. It now yields to an equal value, or to one that replaced something in its own twin.
- Any edit that replaced a delete wrote spares, so a plain `set` of a record whose delete was in conflict kept everything from a purge. The simulator's `purged` check failed in 4 of 400 upgrade seeds.
- A device that has not heard of a removal would vouch for a thief's new field by restoring the record. A spare does not count while the value that it repeats is held.

**Tests.** `TestRecordThatCameBackOutlivesAnEmptiedTrash`, and in the same file those on restoring.

**Cost.** A restored record's fields are stored twice until they are next set; chunks are not. The history before the purge is still erased. 49c67af takes a spare for an ordinary value: beside a concurrent edit it shows a conflict,
and may show the older value, with a warning. A restore made by that release is not protected.
