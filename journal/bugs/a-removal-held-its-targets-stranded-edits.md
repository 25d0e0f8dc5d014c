# A removal held its target's stranded edits

State: fixed

**Found by** a model tester.

**How it showed.** A salvaged device showed its lost peer's edits. After `devices remove`, which its doubt advises, a password went back and nine values were held.

**Cause.** A cut named only what was in the history, and stranded edits are not.

**Fix.** A cut [names and proves them](../stranded-edits.md) like any others.

**What failed.** Marking the edits, and applying their copies. That applied a thief's edits everywhere, if a third device had removed him without them.

**Test.** `TestARemovalKeepsItsTargetsStrandedEdits`, which was expected to fail; `TestACutOverStrandedEditsServesAPeerThatHasOnlySome`; `TestACutHasAllThatIsUnderAStrandedBase`. `TestASalvagedDeviceAppliesNoEditThatARemovalHolds` guards against the first attempt.

**Cost.** A cut may name a tip that never comes.
