# A device recovered from a removed device's backup raises `disputed` without cause

State: open

**Found by** the simulator, in [long runs](../long-runs.md).

**How it shows.** The backup has an edit that the others gave up. The recovered device disputes their checkpoint, which says truly that it lacks that edit, and names its honest author.

**Cause.** `lackedMore` in `internal/replica/verdict.go` believes a declared lack only if a checkpoint that went into this one had also given something up.

**Tried.** A trial raised no alarm if the two merges differ only in records that such a lack touches, and no seed of 20 failed. It was not taken: a thief could forge within those records with no alarm.

**Test.** `lab/sim/known/rescue-disputes.txt`.
