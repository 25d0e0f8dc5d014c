# A copied value outlives a purge that saw its original

State: open

**Found by** a model, in tests of the merge.

**How it shows.** One device purges a record while another accepts a held password in it. The password is then current, with a conflict on `@path`, although the purge had seen it as held.
So too for a present value, if the other device made an edit, discarded a held value of that field and purged the history, all unseen by the purge. Purging again ends it.

**Cause.** A snapshot keeps no trace of a purge. The copy names its original, but an absent original may be purged or yet to come.

**What was tried.** Counting the purge as a replacement was reasoned through, not built: it gives one result before a checkpoint and another after. A copy that a purge of the history made, and that has no unseen edit beside it, is not current.
A cure needs a tombstone for each purged change, which the checkpoints of 0.6.0 would drop.

**Tests.** `TestACopyThatCrossesAPurgeIsNotCurrent`, expected to fail.
