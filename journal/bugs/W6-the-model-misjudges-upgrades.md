# The simulator's model was wrong about two kinds of upgraded history

State: fixed

**Found by** the simulator (`--upgrades`), and traced by a model tester.

**How it showed.** The check `replay` failed where the model was at fault. No user saw this, but it could hide or mimic a real fault.

**Cause.** `mergeOld` in `lab/sim/seals.go` held edits that a cut covers, if the cut's tip was in a seal that is a hole. The device went on applying them from its own checkpoint, which the cut leaves usable.
The whole history agrees with the device: the tip descends from those edits. The other fault, in `usedUnchecked`, is [recorded elsewhere](S1-after-erasing-too-early.md).

**Changed tests.** For edits that a used checkpoint took as applied, the model now follows a cut's tip through seals that are holes. It still uses the true ancestry, so it applies nothing past a cut, and it requires those edits to apply.

**Tried before.** A trial was not taken, since it would have hidden [a fault of the product](W6-removal-holds-old-passwords.md). That is fixed, and has its own scenario.

Other seeds of the same script showed [the rest of the fault](W6-a-recovered-device-disagrees-with-the-replay.md).

**Tests.** `upgrade-cut-tip-in-a-hole`, which failed 3 of its 20 seeds, and `upgrade-checkpoint-done-without`.
