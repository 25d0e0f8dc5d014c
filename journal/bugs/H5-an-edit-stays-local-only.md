# After a tangled history, an edit is still shown as local-only when all devices agree

State: open

**Found by** the simulator, once its excuse for local-only edits had been narrowed.

**How it shows.** The history has crossed removals, a recovery, lost devices and weeks of erasing apart. 30 s after all is healed, a device still shows one edit as local-only, in 16 of 30 seeds.

**Cause.** Not traced.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/edit-stays-local-only.txt`. It is shrunk, but not minimal.
