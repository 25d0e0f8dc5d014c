# A locked device did not warn of held values of version 1

State: fixed

**Found by** the simulator (`--upgrades`, seed 42559). [The journal](../version-1-migration.md) had called that seed fixed.

**How it showed.** In an upgraded vault, a device whose clock was slow removed another. After a third was upgraded, old values were held, and the locked device's status did not say so. Unlocked, it did.

**Cause.** A settle answered for seals one by one. The third device had signed one for its own seal, truly, before it had the remover's. What version 1 holds depends on all the seals, checkpoints and cuts together.

**Fix.** One rule replaces the list of seals. If any edit of version 1 does not apply or is in doubt, and no one checkpoint has merged it all, a locked device warns until a settle names that very merge by a hash of its inputs.
This also covers two checkpoints that read different seals, which nothing did. My first version trusted a lone checkpoint to speak for itself. Seed 943218 showed that a later keep can hold what it lists as lacked, so that counts too.

**Tried before.** Naming every seal outside the checkpoints once one was doubtful. That cured its own scenario, and not the seed.

**Test.** `upgrade-locked-device-warns-after-a-settle` failed 5 of its 20 seeds. `upgrade-locked-device-warns-after-a-keep` is for the second case.

**Cost.** In such a vault, one more settle whenever the inputs change, and a warning on locked devices until it comes. Settles of 49c67af do not end that warning, nor do ours end its own.
