# `renew --name` was refused in a vault of 32 devices

State: fixed

**Found by** a model tester in [the final checks](../final-checks.md), first in the simulator and then on the real programs.

**How it shows.** `keystead renew --name moved` said "a vault has at most 32 paired devices", although it adds none. It worked with 31 devices, or without `--name`. Nothing was lost.

**Cause.** To learn whether the name was free, `Renew` asked whether one more device could be admitted.

**Fix.** It checks only the name, unless the old keys stay paired.

**Test.** `TestAFullVaultRefusesOnlyARenewalThatAddsADevice`, which failed before.
