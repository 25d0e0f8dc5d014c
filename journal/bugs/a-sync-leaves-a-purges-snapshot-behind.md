# A sync straight after a purge can end before the snapshot is deposited

State: fixed

**Found by** a model, in the bytes of each visit of `keystead-lab bench year`.

**How it showed.** An app purged a record in a vault of over 256 KiB, synced and closed while its peers were off. They did not get the checkpoint's snapshot, so erasing waited for its next sync. With 6,000 records and five devices, those two days cost 45 MB for 18.

**Cause.** A large vault's checkpoint is [checked aside](../large-vaults.md), and its snapshot is offered only after that. Nothing then had the mailboxes reviewed, and a quick round could end before the checkpoint began.

**Fix.** A sync waits for a checkpoint that is due, and the mailboxes are reviewed whenever work that was set aside ends.

**What failed.** An earlier patch did much the same, and the test still failed. By a reading, the round was then already over. A sync now stays in a hurry until its verdict.

**Test.** `TestASyncAfterALargePurgeLeavesTheSnapshotInAMailbox`.

**Cost.** That sync lasts until the snapshot is uploaded.
