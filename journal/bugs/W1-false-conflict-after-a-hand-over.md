# A hand-over of more than ten erased edits of one field left a false conflict

State: fixed

**Found by** a reading, when [handing over](../hand-over.md) was built.

**How it showed.** A folder changed one field more than ten times, erased that history, and was paired again. Its last value was shown, and conflicted with the vault's, which it had replaced.

**Cause.** The snapshot has forgotten the changes that lead from one value to the other.

**Fix.** The copy names the vault's value as a parent where that can be deduced. The folder's snapshot has seen the value and lacks it, so it was replaced or purged. A purge takes the record's creation too, and that is still there.
And the field has one live write, so no other can have replaced it. If any of this fails, the conflict stays.

**Not chosen.** Taking every value that the snapshot has seen and lacks for replaced. A thief's purge, or a thief's concurrent value, would then [hide a good password](L4-salvaged-value-with-a-broken-line.md).

**The first fix lost a value**, which the simulator found (default seed 141). It took a snapshot to have seen every edit with a lower number, also one on a restored disk's other branch.
Now hashes must show it: the folder notes which of the vault's tips its snapshots have. The scenario is `hand-over-beside-another-branch`.

**Tests.** `TestAFolderWithManyErasedEditsOfAFieldIsPairedAgainWithNoConflict`, seen to fail without the fix, and `forgotten_test.go`, which also has the three cases in which the value must stay.

**Changed tests.** `TestHandingOverManyErasedEditsMakesNoConflict`, which was expected to fail, now gives the copy the folder's snapshot, as a hand-over does.

**Cost.** 20 bytes for each such parent. No change of format.
