# A copied value outlives a purge that saw its original

State: open

It is fixed where the purging device had a held value in that record, as when it [purges what another accepts](../copies-share-their-originals-fate.md).

**Found by** a model, in tests of the merge.

**How it shows.** One device purges a record in which it knows of nothing held. Another, which has heard of a removal, meanwhile accepts a value that the first had as current, or discards one and purges the history.
That password then stays, with a conflict on `@path`. Purging again ends it.

**Cause.** A snapshot keeps no trace of such a purge. The copy names its original, but an absent original may be purged or yet to come.

**What was tried.** The list that voids copies could be written at every purge. Then each purged record would leave, for good, a hash of its path, which confirms a guess. That seemed worse.

**Tests.** `TestAnAcceptanceThatCrossesAPurgeIsVoidAndThenSwept` passes. `TestAKeptValueThatCrossesAPurgeIsNotCurrent` is expected to fail.
