# `held` listed the name of a purged attachment

State: fixed

**Found by** the simulator (`--upgrades` 12001188).

**How it showed.** A folder that was paired again brought a held removal of a file. Another device had purged the record meanwhile. `held` listed the file's name, and none of its contents.

**Cause.** A write that crosses a purge outlives it, and a removal is a write. It needs no version 1 and no hand-over: a removed device's late `detach` does the same.

**Fix** (`withoutIdleRemovals`). A held removal is not listed while its record has no other write to that field. Accepting it would change nothing. It is listed again if the value turns up.

**What is left.** The name stays in the encrypted snapshot, as that of an applied removal which crosses a purge does. Dropping it would let the value return if its edit arrives late.

**Tests.** The scenario `held-removal-names-a-purged-file` was expected to fail. `TestAHeldRemovalDoesNotNameWhatHasBeenPurged` is the short way.

**That fix had a fault.** When the owner set the field again, the removal was listed once more, against a value that its author never saw. A settle had covered it, so a locked device did not warn of it.
The simulator found that with `--tangles --midway` and the upgrade moved earlier. An edit that sets such a field now also discards the removal. It does not replace it, which would also end a value that may yet turn up.
`TestAHeldRemovalOfAPurgedValueDoesNotTurnAgainstTheNextOne` failed before. By a reading, a locked device still does not count such a removal if the field is set by a device that lacks it.
