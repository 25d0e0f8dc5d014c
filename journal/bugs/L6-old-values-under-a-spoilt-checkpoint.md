# Old values leave the history after a week beside a removed device

State: fixed

**Found by** the simulator, with each record's history held against a replay: 11 of 1,000 seeds of `--tangles`. It was not run on the real programs. All 11 have a week in which a device hears only a removed one.

**How it shows.** That device erases to a checkpoint which has the removed one's late edits, and so has to give it up. Its present values are copied, and `undo --paper` takes the edits back from the attic.
But a value that was replaced during that week is missing from `history` on every device. No present value was lost in those runs.

**Cause,** by a reading and one trace. The copy leaves a [blow](../../docs/spec/records.md#copies) on its absent parent, and a write that arrives with a blow on it is not kept as history.
That is deliberate: what replaced it may since have been purged, with its history.

There is a second cause in `State.add`. The checkpoint that gives the edit up keeps a salvaged copy of the change, in which the old value is blank and not marked unknown.
When that meets the change as it was written, it blanks the value there too, for the same reason.

**Tried,** and left out. Lifting only the first rule still failed the script in 20 seeds of 20. So each of these lifts both, unless the blow is a purge's. Each passed the script in 20 seeds of 20.

| The old value is kept | How it failed |
|---|---|
| Always | `TestPurgedCopyLeavesNothingOfItsLateAncestors` finds a purged password |
| If the base lacked its edit and lacks no other now, so that the purge marks say what to hide | The tests of `records` about purges, copies and holes pass. But the case below brings a purged password back into the history |
| As before, and only if a live, applied write in the base names it as replaced | The same |

The case: two devices each replace `secret`, apart. A third has a copy of one replacement, purges the record, and then gets a copy of the other, which keeps the record alive.
It gives up the edit that wrote `secret`, and that edit comes later. A replay has no `secret`, nor has the present code. With purge marks in the snapshot the attempts have none either.
Without marks, all three list it in `history`. And 49c67af writes no marks, but carries on those that it finds, so nothing in a snapshot proves that its marks are complete.
This was run in `records` alone, with the marks switched off to stand for that release. The attempts were not swept in the simulator.

**Not tried.** A statement, in each snapshot, that every snapshot before it since the edit was given up kept its marks. It would have to be one that 49c67af cannot carry on, which is a change of format.

**Fix.** History is now [erased only by agreement](../erasing-by-agreement.md), so the device never gives up those edits, and their old values stay.

That left the vaults in which an earlier release had already erased too early: 22f47cc's stored folders with holes listed `mail-2`, and lost it once the removal came.
The merge of given-up edits is still unchanged. The device now [regains the old values](../regaining-old-values.md) from the spoilt snapshot, once the holes are given up. Until then `history` lacks them, while reads warn.
Unlike the three attempts, that asks no snapshot for a complete list of purges. It requires the record's creation to be alive, and merges the spoilt snapshot with every stored edit, so with the purges among them.

**What remains.** A value is not regained if the device that erased it was locked and never merged that snapshot, and its author is gone; or if an earlier release has since erased the spoilt snapshot too.
`undo --paper` is then the way to it, and the attic now waits until the owner has run that or acknowledged the alarm.
The scenario `attic-waits-for-the-owner` failed 8 seeds of 8. The cost is that later purges stay in that attic as long.

**Test.** The scenario `old-value-under-an-invalidated-checkpoint` fails 20 seeds of 20 at 22f47cc and under the simulator's `old-erasing`, and none now.
`TestVaultsOfRelease050SyncAndErase` excused `mail-2`, and no longer does. `TestRegainingFillsInAnEditThatWasGivenUp` has the case of the crossing purge.
