# A lost attachment that was removed is still "to come" while a device is away

State: open

**Found by** a model tester (the fixes to restores and rot): `silent-device-makes-attachment-rm-useless`. It came with [the fix of a loss](L3-a-silent-holders-attachment-is-taken-for-lost.md), which stays because the loss was worse.

**How it shows.** A phone is lost before it has sent a file, and the owner runs `attachment rm`. While any paired device stays off, each `sync` exits 7, `status` says "to come" and `backup` warns. No record needs the file.
It ends when that device syncs or is removed, or the record is purged.

**Cause.** The absent device may have the only copy of what is now an old value, so checkpoints go on naming its chunks. `chunksToCome` counts all that they name.

**Not built.** Going on asking, but not counting chunks that only old values need. A locked device cannot tell which those are. An answer stored while unlocked would lapse with the next edit, which may be an undo,
and would never reach a device that stays locked. It needs a field in the checkpoint that lists them.

**Test.** `lab/sim/known/removed-lost-attachment-beside-an-absent-device.txt`.
