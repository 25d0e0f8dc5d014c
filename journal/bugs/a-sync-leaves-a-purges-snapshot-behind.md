# A sync straight after a purge can end before the snapshot is deposited

State: open

**Found by** a model, in the bytes of each visit of `keystead-lab bench year`. 0.5.0 did not show it there.

**How it shows.** An app purges a record in a vault of over 256 KiB, syncs and closes, while its peers are off. They get the purge and every password, but not the checkpoint's snapshot, so erasing waits for the purging device's next sync.
By then they have all asked for the snapshot, and each deposits it again for the others. With 6,000 records and five devices, those two days cost 45 MB for 18, and three syncs on loopback took 5.4 s for 0.4. Nothing is lost.

**Cause.** A large vault's checkpoint is [checked aside](../large-vaults.md), and its snapshot is offered only after that. `Sync` waits for the check, but nothing then has the mailboxes reviewed. On an idle machine another timer happened to do so.

**Tried.** [A patch](../../lab/trials/deposit-a-snapshot-once-it-is-checked.patch) reviews them after the check, and has a sync begin a due checkpoint at once. Its first half cured three runs of three of the benchmark, and gave the lower figures above.
The test still failed with both. By a reading, the round is then already over, so a peer that has not yet been given up no longer counts as absent, and gets no deposit. The round would have to last until the check ends. The patch was not taken.

**What to do.** Sync once more after a purge, or stay connected for two seconds.

**Test.** `TestASyncAfterALargePurgeLeavesTheSnapshotInAMailbox`, expected to fail.
