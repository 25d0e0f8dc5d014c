# An earlier attachment is lost if it arrives just as another device gives it up

State: fixed

**Found by** a model tester (the last fixes): `sleeping-daemons-lack-drops-a-file-that-came-since`, 2 runs of 2 on the real programs.

**How it shows.** A phone is removed with a replaced attachment half sent. The laptop's daemon hears that the NAS lacks it too, and sleeps. The phone is paired again at the NAS, which gets the whole file and shows it as synced.
The laptop wakes offline, is unlocked, and writes a checkpoint without it. Both holders erase to that. `restore` and `undo --paper` find nothing. A present value that applies is never left out.

**Cause.** `allLack` takes a peer's last letter, however old. And a device that holds a file accepts a checkpoint which calls it lost.

**Tried.** Three rules on the writer's side ([1](L3-an-absent-devices-attachment-is-taken-for-lost.md), [2](L3-a-silent-holders-attachment-is-taken-for-lost.md), [3](H3-a-removed-attachment-waits-for-an-absent-device.md)).
Each narrowed the race, and none can end it: any word of a peer's is old when it is used.

**Fix** (`replica/lost.go`). Nobody decides that a value is lost. A checkpoint keeps it and names its chunks, so a holder keeps them, locked or not, and the others go on asking.
A new field marks the missing chunks that only old or held values need as unawaited. That changes only the count of what is to come, and not even that while a peer is known to have them.
So stale word can cost a warning, and no data. Marks are inherited, so two devices that lack different chunks cannot answer each other for ever. Purged and discarded values are left out as before.

**Not taken.** Letting the holder decide. A locked holder cannot tell a value that was given up from one that was purged, and cannot write a checkpoint.
Keeping the value without naming its chunks: 49c67af calls such a checkpoint false.

**What remains.** A device that still runs 49c67af leaves such a value out of its own checkpoints, as it always did. `allLack` stays only to time checkpoints that give up a seal's pack, or are written beside unread edits.
The first version let a seal's attachment call for such a checkpoint without it (`TestASealsAttachmentCallsForNoCheckpointWhileASilentPeerMayHaveItsPack`).

**Tests.** `TestAFileThatAPeerGotAfterSayingThatItLackedItIsKept`, which showed the bug. `skipped_old_test.go` takes over four planted bugs that only a checkpoint of 49c67af's can now reach.

**Changed tests.**

- The case "lacks it" of what is now `TestARemovedDevicesAttachmentIsKeptWhateverPeersHaveSaid` demanded that the value be dropped, which is this loss. It now demands that it be kept, and not be to come.
- `rejoin-brings-a-held-attachment`, `held-attachment-turns-up` and `attachment-of-an-approved-device` expected that devices stop asking (`missing 0`). They now expect `to-come 0`. Their ends are unchanged.
- `lost-attachment-removed` expected the wait to go on while a device is off, which was [a bug](H3-a-removed-attachment-waits-for-an-absent-device.md). It now expects it to end.

**Cost.** Two optional fields in a checkpoint, which 49c67af ignores. Devices ask for a lost file until it is purged, discarded or out of the history allowance, as they did for one that was never removed.
Their letters list its chunks, and calls about it slow to one in six hours. `history` still lists it, and restoring it begins the wait again. Bytes and speed were not measured.
A device on 49c67af ignores the marks, so on it `attachment rm` does not end the wait, as before. If more than 64 chunks are lost and it is the only peer, the other device also shows edits as local-only.
On the real programs that raised no alarm. The upgrade ended the wait, and the next edit ended the false count.
