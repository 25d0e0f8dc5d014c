# The simulator's model is wrong about two kinds of upgraded history

State: open

**Found by** the simulator (`--upgrades`), and traced by a model tester.

**How it shows.** The check `replay` fails where the model is at fault. No user sees this, but it can hide or mimic a real fault.

**Cause.** `mergeOld` in `lab/sim/seals.go` holds edits that a cut covers, if the cut's tip is in a seal that is a hole. `usedUnchecked` counts as used a checkpoint that a later one lists as done without.

**Tried.** A trial corrected both, and both seeds passed. It has not been taken: it changes a check, which needs a second reading, and it would hide [a fault of the product](W6-removal-holds-old-passwords.md) from random runs.

**Test.** `lab/sim/known/model-cut-tip-in-a-hole.txt`. The second fault is [corrected](S1-after-erasing-too-early.md), and its script is the scenario `upgrade-checkpoint-done-without`.
