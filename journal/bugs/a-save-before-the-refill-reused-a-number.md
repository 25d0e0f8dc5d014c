# A save on a salvaged device reused a revision's number

State: fixed

**Found by** a reading of the code.

**How it showed.** A save between a salvage and the refill took the number of a lost or stranded edit, which raises `equivocation` once both are known.

**Cause.** The next number came from the history, which ends at the gap.

**Fix.** The save follows the last revision that the device is known to have written, and is stranded with it. That is not done if no peer can fill the gap.

**Found on the way.** A record whose value was stranded showed as `synced`. It now shows as `local-only`. A model tester showed that a second hit could take such a save with no doubt, so the state now names it.

**Left.** A purge or a change of members must take effect at once, so it still reuses a number. So does any save if the last header is lost: a store that wrote one more edit and one that did not are then alike. Both branches are kept.

**Test.** `TestASaveBeforeTheRefillReusesNoNumber` and `TestALostStrandedSaveLeavesADoubt`.

**Cost.** Such a save leaves the device only after the refill.
