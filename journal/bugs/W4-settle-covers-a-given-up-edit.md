# W4. A locked device does not warn of a held edit that was given up

State: fixed

**Found by** the simulator, in the scenario `hole-made-up-for-by-its-edit`: seed 28 of 100 at 49c67af, and seed 4 once deposits had changed the timing.

**Cause.** A settle names an author's tips, and so also covers edits that its signer had given up and never saw. A device that has such an edit holds it, and a locked one took it for answered.

**Fix.** Two places, found one after the other. A device warns while it has such an edit and the checkpoint that lacks it has yet to become usable. A checkpoint that lacks less than a stored one says that it may hold values.
That had been set only when the two were merged, and not when one replaced the other.

**Test.** That scenario, which now passes 400 seeds of 400.

**Cost.** None measured.
