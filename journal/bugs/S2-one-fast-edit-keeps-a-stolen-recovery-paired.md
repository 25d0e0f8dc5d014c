# One edit with a fast clock kept a stolen machine paired after a later recovery

State: fixed

**Found by** a model tester (the fixes to removals). No release had it.

**How it showed.** One edit was saved with the clock a year ahead. The owner recovered from a backup, lost that machine, and recovered again. Both stayed paired, with `contested`, and the NAS applied the thief's edits.

**Cause.** [The fix for a slow recovery](W5-slow-clock-voids-the-later-recovery.md) took a stored time in the future for proof of a slow clock, and such a recovery yielded to no other.

**Fix.** That fix is undone, and field `56` of a removal is gone.

**Test.** The scenario `recoveries-after-one-fast-edit`.

**Cost.** The older bug is back.
