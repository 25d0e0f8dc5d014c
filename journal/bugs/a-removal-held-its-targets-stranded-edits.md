# A removal held its target's stranded edits

State: open

**Found by** a model tester.

**How it showed.** A salvaged device showed its lost peer's edits. After `devices remove`, which its doubt advises, a password went back and nine values were held.

**Cause.** A cut names only what is in the history, and stranded edits are not.

**Fix.** The remover marks the stranded edits that it shows. They go on applying, and are handed over as copies, even if a third device fills the gap. The cut was not widened, since no peer might ever get the tip that it named.

**What failed.** Another model tester showed that this applied a thief's edits everywhere, if a third device had removed him without them. So did `renew --no-sync`.
That was worse, so another device's stranded edits are now copied as held, unless no other device is paired. `TestASalvagedDeviceAppliesNoEditThatARemovalHolds` has that.
The first fault is therefore back wherever a third device remains, and with `--paper`. The edits are held, not lost.

**Test.** `TestARemovalKeepsItsTargetsStrandedEdits`, which is expected to fail beside a third device.
