# A device recovered from a removed device's backup raises `disputed` without cause

State: fixed

**Found by** the simulator, in [long runs](../long-runs.md).

**How it shows.** The backup has an edit that the others gave up. The recovered device disputes their checkpoint, which says truly that it lacks that edit, and names its honest author.

**Cause.** `lackedMore` in `internal/replica/verdict.go` believes a declared lack only if a checkpoint that went into this one had also given something up.

**Tried.** A trial raised no alarm if the two merges differ only in records that such a lack touches, and no seed of 20 failed. It was not taken: a thief could forge within those records with no alarm.

**Fix.** Before it accuses, the device merges once more without those declared edits that crossed their author's removal, and raises no alarm if that gives the checkpoint exactly. So no forged value passes, in any record.
A thief can leave out such an edit with no alarm, but the checkpoint is refuted and replaced as before.

**Test.** The scenario `rescue-disputes`. Six variants were run by hand, with more edits, a later backup, and the held values replaced, accepted or purged: 10 seeds of each passed.

**Cost.** One more merge, only for a checkpoint that does not match.
