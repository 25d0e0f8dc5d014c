# A removal's own sync lets in what a thief has left through another device

State: fixed

**Found by** a model that followed the guide on the real programs.

**How it showed.** The thief had paired a machine through the stolen phone, and the laptop knew of it. `devices remove phone` signed, synced, and only then named the machine.
By then his waiting edit had applied for good, or the machine had removed the laptop, so that the second removal was refused. Two devices that were stolen together did the same.

**Cause.** The command signs first because [a sync before a removal helps the thief](../exact-cuts.md). But its sync afterwards was a sync before the next removal.

**Fix.** The command takes several names, and signs for all before it goes online; its question says so. If a device that they had paired stays paired, it names that first, and syncs only on a yes at a terminal.
Otherwise it says that it has not synced.

**Not chosen.** Advice to pass `--no-sync`, since the owner learns of the machine from the very command that needed the flag. Removing such devices too, since the first device has paired all the others.

**Cost.** With `--yes`, the removal of a device that has paired others waits for the next `sync`. A running daemon syncs in any case.

**Test.** The transcript `remove_several`, which failed before, and `TestTerminalAsksBeforeSyncingBesideADeviceThatTheRemovedOneHadPaired`.
