# Pairing again dropped an erased purge, if 49c67af began it or gave up edits

State: fixed

**Found by** a reading of the [fix for old records](S3-pairing-again-drops-the-purge-of-an-old-record.md). A test of the replica then reproduced it, by leaving out the fields that 49c67af does not write.

**How it showed.** A folder has erased a purge, and is paired with a vault that still has the record, as after recovery from an older backup. The record stayed, and nothing was held, in two cases:

- The folder rests on a checkpoint that gave up edits without numbering them, as those of 49c67af do.
- 49c67af began the pairing, and this release makes the hand-over.

**Cause.** An erased purge is inferred from a snapshot that had seen a record, and lacks it. In the first case the absence might be a given-up edit. In the second the estate does not say what the snapshots had seen.

**Fix.** 49c67af does list the given-up edits, inside the snapshot, and the estate now numbers them from there. If they are listed nowhere, or are too scattered, [a delete is held](S3-pairing-again-drops-a-purge-that-it-cannot-prove.md) in place of each purge.

In the second case a delete is held too. A store has each author's revisions up to the latest that its checkpoints, its leftovers or its admission name. Those that it did not leave whole were in a snapshot.

**Not chosen.** Holding purges on that guess: accepting all that is held would destroy records whose edits were given up.

**Wrong at first.** The leftovers and the admission alone miss a record that was its author's last trace in the folder. That seemed beyond any rule, but the old store is still beside the new one when this release first opens the folder.
The estate now takes the checkpoints' parents from there. They prove no purge, since 49c67af's leftovers lack the values of edits that were still stored.

**What is left.** If 49c67af has also deleted the old store, after 30 days of a pairing that never ended, only the leftovers and the admission remain to go by.

**Tests.** `TestAnErasedPurgeIsHandedOverFromWhatRelease040Wrote`, and `TestAPairingThatRelease040BeganHoldsItsErasedPurgeAsADelete` on folders that 49c67af's programs wrote.

**Changed tests.** The first was expected to fail, and asked only that something be held. It now says what is held and what is left after accepting, beside a record that was given up, one that is kept and one that was never seen.

**Cost.** A delete may be offered for a record whose edits were only given up.
