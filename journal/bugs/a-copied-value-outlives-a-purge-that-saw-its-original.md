# A copied value outlived a purge that saw its original

State: fixed

**Found by** a model, in tests of the merge.

**How it showed.** One device purges a record in which it knows of nothing held. Another, which has heard of a removal, meanwhile accepts a value that the first had as current, or discards one and purges the history.
That password then stayed, with a conflict on `@path`.

**Cause.** A snapshot kept no trace of such a purge. The copy names its original, but an absent original may be purged or yet to come.

**Fix.** Every purge of a record [leaves stubs](../a-purge-leaves-stubs.md) of what it saw, apart from the record. Purges by 0.6.0 leave none.

**Cost.** About 120 bytes for each purging edit, and 8 for each change that it names, until a later purge finds that all have agreed on it.

**Tests.** `TestAKeptValueThatCrossesAPurgeIsNotCurrent`, which was expected to fail, and `TestMendedScripts` in `lab/edits`.
