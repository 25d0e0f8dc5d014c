# A synced edit is held if its device's remover lacked it

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The phone syncs a password to the NAS. The laptop, which lacks it, removes the phone. The NAS then holds it, and shows the old one.

**Cause.** Nothing orders the edit and the removal.

**Not fixed.** A thief's later edit gives the same bytes, so a rule that applies one applies the other. `held accept` applies it.

**Test.** `TestASyncedEditOutlivesItsDevicesRemoval` is expected to fail. It first passes with a laptop that has the edit.
