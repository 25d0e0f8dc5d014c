# A lost sector can cost a vault's only device more than was in it

State: open

**Found by** the tests of [salvage](../salvage.md), which zeroed every fourth sector of a folder.

**How it shows.** Damage of more than one byte cannot be mended. A peer makes all of it good. With none:

- A lost key grant or part of a snapshot leaves the records that need it unreadable. Without the genesis, the store is refused.
- After a lost admission the records can be read and exported, but a newcomer cannot check the history.
- After a lost removal that device shows as paired. The alarm says to look.

**Cause.** Those entries are stored once, and others depend on them. The records are not merged at all without their snapshot, so later edits, which verify, cannot be read either.

**Not tried.** A second copy of the acts, and showing later edits without their snapshot.

**What to do.** Keep a second device, or a backup.

**Test.** `TestEditsAfterALostSnapshotCanBeRead`, which is expected to fail.
