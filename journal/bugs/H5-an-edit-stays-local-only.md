# After a tangled history, an edit is still shown as local-only when all devices agree

State: fixed

**Found by** the simulator, once its excuse for local-only edits had been narrowed.

**How it shows.** The history has crossed removals, a recovery, lost devices and weeks of erasing apart. 30 s after all is healed, a device still shows one edit as local-only, in 16 of 30 seeds.

**Cause.** A held edit with an attachment had been taken back from the attic. Peers get only its copy, so none acknowledged the original, and it counted until it was erased again.

**Fix.** An edit that a checkpoint has given up does not count once this device has copied it. The copy does. It costs nothing.

**Test.** The scenario `copied-edit-is-not-local-only`, which was its test as a known bug.
