# A password that had outlived a purge was erased by the next `set`

State: fixed

**Found by** [the model](../record-commands.md) of the record commands, which also found that settling such a record's path could settle a conflict between its passwords, unasked.

**How it showed.** A value that was concurrent with a purge stayed current. When the owner overwrote it, it was in no history, and `undo` put the record in the trash.

**Cause.** A purge erases dead writes up to a clock, and the survivor's was below it. The conflict on the path of a nameless record listed the first of its values, and choosing that replaced the others.

**Fix.** An edit whose author knew of the purge carries a flag, and what it replaces is remembered unless a purge names it. The conflict lists the record's state.

**A fix that failed.** Writing the survivor again at a later clock, just before replacing it. A second, concurrent purge then missed the copy: the simulator's `purged` check failed in 2 of 1,200 tangles.

**Tests.** `TestValueThatOutlivedAPurgeStaysInTheHistory`, `TestValueThatOutlivedOnePurgeIsErasedByAnother`, `TestSettlingAPathLeavesAFieldsConflict`.

**Cost.** One flag. Until a checkpoint forgets the purge, each edit of such a record goes through its changes. Not measured. 49c67af still forgets such a value, and so does a checkpoint that it writes.
