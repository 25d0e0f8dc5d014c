# A snapshot that rotted before any peer had it was never replaced

State: fixed

**Found by** a model tester (the fixes to rot): `own-rotted-snapshot-is-never-replaced`. 49c67af fails too.

**How it showed.** A laptop purged, and a bit of its new snapshot rotted. Ten days later every read and save still failed, and the purge was not erased, although both devices held every edit.

**Cause.** A checkpoint with a rotted snapshot stayed usable, so that the records would not go on without edits that only it has. That also held for one whose edits were all stored. Its author waited for a copy that nobody had.

**Fix** (`doesWithout` in `replica/rot.go`). Such a checkpoint counts as not having arrived, and its author writes another. That holds only where nothing depends on it: it is no base, every base is usable, no seal is incomplete,
it neither gives up nor makes up for edits, and it replaces no checkpoint that this device would otherwise use. In those cases reads still fail until a peer sends a copy.

An index is the same bytes in the new checkpoint, and a rotted chunk counted as held. The writer now stores it again, or it would have written checkpoints without end.

**Tests.** `TestACheckpointThatRotsBeforeAPeerHasItIsReplaced` rots each chunk in turn, and `TestAnUnsharedCheckpointWithARottedIndexIsReplacedOnce` an index. Both failed before.

**Cost.** The read that finds the rot still fails once. The author writes a checkpoint even if a peer has a sound copy. No change of format.
