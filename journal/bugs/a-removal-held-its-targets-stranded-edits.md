# A removal held its target's stranded edits

State: fixed

**Found by** a model tester.

**How it showed.** A salvaged device showed its lost peer's edits. After `devices remove`, which its doubt advises, a password went back and nine values were held.

**Cause.** A cut names only what is in the history, and stranded edits are not.

**Fix.** The remover marks the stranded edits that it shows. They go on applying, and are handed over as copies, even if a third device fills the gap. The cut was not widened, since no peer might ever get the tip that it named.

**Test.** `TestARemovalKeepsItsTargetsStrandedEdits`, which failed before.

**Cost.** Other devices hold those edits until the copies come.
