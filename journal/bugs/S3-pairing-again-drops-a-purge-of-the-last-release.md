# Pairing again dropped an erased purge, if 49c67af began it or gave up edits

State: fixed

**Found by** a reading of the [fix for old records](S3-pairing-again-drops-the-purge-of-an-old-record.md). A test of the replica then reproduced it, by leaving out the fields that 49c67af does not write.

**How it showed.** A folder has erased a purge, and is paired with a vault that still has the record, as after recovery from an older backup. The record stayed, and nothing was held, in two cases:

- The folder rests on a checkpoint that gave up edits without numbering them, as those of 49c67af do.
- 49c67af began the pairing, and this release makes the hand-over.

**Cause.** An erased purge is inferred from a snapshot that had seen a record, and lacks it. In the first case the absence might be a given-up edit. In the second the estate does not say what the snapshots had seen.

**Fix.** 49c67af does list the given-up edits, inside the snapshot, and the estate now numbers them from there. If they are listed nowhere, or are too scattered, [a delete is held](S3-pairing-again-drops-a-purge-that-it-cannot-prove.md) in place of each purge.

In the second case a delete is held too. A store has each author's revisions up to the latest that its leftovers or its admission name. Those that it did not leave whole were in a snapshot.

**Not chosen.** Holding purges on that guess: accepting all that is held would destroy records whose edits were given up.

**What no rule can find.** Take a record that was written after the folder was paired, and was its author's last trace there. If it is purged and erased, and 49c67af then begins the pairing, the leftovers are just those of a folder that never had it.
To hold a delete for it would mean one for every record that the vault has gained since. The checkpoint that tells the two apart is only in the old store, which this release does not read again.

**Test.** `TestAnErasedPurgeIsHandedOverFromWhatTheSecondReleaseWrote`.

**Changed tests.** It was expected to fail, and asked only that something be held. It now says what is held and what is left after accepting, beside a record that was given up, one that is kept and one that was never seen.

**Cost.** A delete may be offered for a record whose edits were only given up.
