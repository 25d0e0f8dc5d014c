# One use of the paper key with a fast clock let later thieves' edits apply

State: fixed

**Found by** a model tester (the fixes to removals). 49c67af has it too.

**How it showed.** The paper key was once used with a clock a year ahead. For that year, what a thief wrote after `devices remove --paper` applied, if it reached a device before the removal did.

**Cause.** Each act of the paper key took the latest time of its earlier ones, so that recoveries stay in order. Keeps took that for the time of the removal.

**Fix.** A removal that is no takeover has the clock's own time. It counts after a takeover if it has a higher number.

**Test.** `TestThePaperKeysRemovalDoesNotInheritAFastClock`.

**Cost.** None. Removals that are already signed keep their times.
