# An accepted value outlives a purge by 0.6.0

State: open

**Found by** the simulator, `--tangles --midway` seed 7320018, in [the last sweep](../the-last-sweep.md). It was not tried on the real programs.

**How it shows.** A device on 0.6.0 or earlier saves a record and purges it, after its removal. Both edits are held, and the owner accepts the value. The device is then brought back with the paper key, so that its purge applies.
The accepted value stays, though the purge had seen its original. Nothing is lost, and a second purge ends it.

**Cause.** A copy goes with its original by the [stubs](../a-purge-leaves-stubs.md) that a purge leaves, and those releases leave none. It is what remains of [a fixed bug](a-copied-value-outlives-a-purge-that-saw-its-original.md).
With a purge of this release the same script passes 20 seeds of 20.

**Fix.** None was tried. Once such a purge is under a checkpoint, nothing says what it saw. To void the copy only until then would make the result depend on when each device erases.

**Test.** `known/accepted-value-outlives-an-earlier-releases-purge`, expected to fail. It does in 8 seeds of 10.
