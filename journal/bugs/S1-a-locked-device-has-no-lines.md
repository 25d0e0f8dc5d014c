# A replaced value returns from a drawer, after a locked device has erased

State: fixed

**Found by** a model tester (the latest fixes), in `drawer-removal-brings-back-a-replaced-value`. It takes no thief, backup or wrong clock.

**How it showed.** A tablet lies in a drawer while the laptop changes a password twelve times, and a locked NAS erases. The tablet then removes the lost laptop, which spoils the checkpoint.
The drawer's password was back, in a conflict with the current one. A field that had been removed was back too, and `get` printed it with the conflict warning. Nothing is lost.

**Cause.** A snapshot keeps ten old values, so the copy's line to the tablet's value breaks off. [The remembered lines](S1-links-are-erased-with-the-values.md) exist only on a device that merged the snapshot while unlocked.

**What is fixed.** The line is deduced, [as in a hand-over](W1-false-conflict-after-a-hand-over.md), where the later value's author is proved to have had the earlier one (`endedBy`, `hadSeen`).
That is so if it wrote both, or if one of its acts or whole revisions before the later value has the earlier one under it. The tester's script passes.

**What was left, until [snapshots kept every old value](../old-values.md),** and so the lines. It can still happen under a stored snapshot of an earlier release. Another device wrote the earlier value, and only erased edits showed that the later author had it. An erased revision keeps no parents by other authors.

| Cure | Why not |
|---|---|
| Deduce the line whenever the snapshot has seen the value | A thief's purge of one concurrent value leaves the same snapshot. That value would go to the history, where it should be in conflict |
| Rule that out by the purges that the checkpoint tells | The list is bounded and unchecked, and 49c67af writes none |
| Put the lines in the snapshot | This would work. It changes the snapshot's format, and was not tried |

**A record's first value** no longer returns there (`creationKnownToAll`). Whoever edits a record without having its creation gives it another date. So if the snapshot has one date for the record, and no twin, every author had the creation.
`TestAValueThatOnlyErasedEditsHadSeenStaysReplacedUnderAnEarlierReleasesSnapshot` failed without that.

**For a later value it is a limit.** The tablet changes a password to T, and the laptop then changes it twelve times, to L1 and on to L12.

| History | Right answer |
|---|---|
| The laptop had T, and L1 replaced it | L12 alone |
| The laptop lacked T. A thief's own program then purged that one change | L12 in conflict with T |

Only L1's parents differ, and the old snapshot has dropped L1. What is left of it is a salted hash, and a link with no parents by other authors. Both snapshots have L2 to L12 and lack T, and both histories can have a late edit by the thief that is erased too.
So the owner is asked: L12 is shown, each read warns of the conflict, and nothing is lost (`TestALaterValueThatAnEarlierReleasesSnapshotForgotIsInConflictBehindTheNewest`, which runs the first history).

**Wrong at first.** I looked for the proof only in the graph's whole revisions. An act that came across a gap is not among those.

**Tests.** `TestAValueThatItsAuthorReplacedLongAgoStaysReplaced` and `TestAValueThatAnotherReplacedLongAgoStaysReplaced` failed before. `TestAValueThatWasNeverSeenStaysInConflictWithManyChanges` guards the other side.
`TestAValueThatOnlyErasedEditsHadSeenStaysReplaced` was expected to fail until then.

**Since then** a device [erases nothing while the tablet is in its drawer](../erasing-by-agreement.md), so the case arises only in a store that an earlier release has erased. These tests switch the old timeout on.

**Cost.** One pass over an author's whole revisions and the acts, for each value that a copy might end. Not measured. Nothing has a new form.
