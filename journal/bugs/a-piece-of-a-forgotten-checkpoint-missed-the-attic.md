# A piece of an erased snapshot never reached the attic

State: fixed

**Found by** the simulator: `--mailboxes 14`, seed 91036015.

**How it showed.** A disk is put back, catches up, and erases its old base. One piece of that base was later deleted without having passed through the attic. `undo --paper` there would lack its values. That last step was not run.

**Cause.** A piece went to the attic only if nothing still named it, or only a checkpoint that may be shed. This one was also a piece of a checkpoint that the disk had written and forgotten. By elimination, an entry that was carried from its own slot named it; that was not confirmed. Such an entry is dropped with no attic.

**Fix** (`compaction/erase/erase.go`). Every piece goes to the attic unless a remaining base has it. That replaces the list of exceptions.

**Test.** The scenario `piece-of-a-forgotten-checkpoint`, which failed 3 seeds of 20 before, and none of 40 after.

**Cost.** A piece that something else still names can be in the attic twice.
