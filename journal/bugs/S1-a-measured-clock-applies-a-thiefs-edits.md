# Allowing for a remover's slow clock applied a thief's edits

State: fixed

**Found by** a model tester (the fixes to removals). No release had it.

**How it showed.** A thief's edit and purge reached the NAS after his removal was signed, and before it arrived. They applied everywhere, with no alarm, if the NAS's clock had once been ahead, or if the remover's slipped back before the two met.

**Cause.** [The fix for a slow remover](W5-slow-remover-holds-a-synced-edit.md) took an echoed time, which was by the NAS's own earlier clock, for true, and a difference that it measured later for the one at the removal.

**Fix.** That fix is undone. A measured difference never widens what a removal allows.

**Tests.** `TestAClockThatWasOnceFastPutsNoThiefsEditInTime` and the scenario `remover-slips-before-it-meets`.

**Cost.** The older bug is back.
