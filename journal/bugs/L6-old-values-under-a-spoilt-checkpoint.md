# Old values leave the history after a week beside a removed device

State: open

**Found by** the simulator, with each record's history held against a replay: 11 of 1,000 seeds of `--tangles`. It was not run on the real programs. All 11 have a week in which a device hears only a removed one.

**How it shows.** That device erases to a checkpoint which has the removed one's late edits, and so has to give it up. Its present values are copied, and `undo --paper` takes the edits back from the attic.
But a value that was replaced during that week is missing from `history` on every device. No present value was lost in those runs.

**Cause,** by a reading and one trace. The copy leaves a [blow](../../docs/records.md#hearsay) on its absent parent, and a write that arrives with a blow on it is not kept as history.
That is deliberate: what replaced it may since have been purged, with its history.

**Tried.** Nothing. Keeping such a write needs proof that no purge has been forgotten meanwhile, and a mistake there would bring purged passwords back.

**What to do.** After a removal, sync every device within a week.

**Test.** `lab/sim/known/old-value-under-a-spoilt-checkpoint.txt` failed in 20 seeds of 20, and in none without its trigger.
