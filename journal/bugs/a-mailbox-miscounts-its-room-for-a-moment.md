# A mailbox miscounted its room during a measuring or a commit

State: fixed

**Found by** a model's reading, after `TestTheStoreLimitHoldsAndExpiryFreesIt` had failed once under load. Its message was not kept, so either cause may have been the one.

**Causes.** A measuring zeroed the count of recent deposits before it had the new size, so the store could pass `--max-disk`.
Deletions counted as garbage before their commit. A compaction that began then freed nothing and zeroed that count, so a full mailbox stayed full.

**Fix.** Each measure records the commits that it includes. Garbage counts after its commit.

**Tests.** `TestDepositsCountWhileTheStoreIsMeasured` and `TestDeletionsAreGarbageOnlyOnceTheyAreCommitted`. Both failed before.

**Cost.** None.
