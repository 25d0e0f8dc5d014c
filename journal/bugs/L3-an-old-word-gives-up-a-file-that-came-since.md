# An earlier attachment is lost if it arrives just as another device gives it up

State: open

**Found by** a model tester (the last fixes): `sleeping-daemons-lack-drops-a-file-that-came-since`, 2 runs of 2 on the real programs.

**How it shows.** A phone is removed with a replaced attachment half sent. The laptop's daemon hears that the NAS lacks it too, and sleeps. The phone is paired again at the NAS, which gets the whole file and shows it as synced.
The laptop wakes offline, is unlocked, and writes a checkpoint without it. Both holders erase to that. `restore` and `undo --paper` find nothing. A present value that applies is never left out.

**Cause.** `allLack` takes a peer's last letter, however old. And a device that holds a file accepts a checkpoint which calls it lost.

**Tried.** Three rules on the writer's side ([1](L3-an-absent-devices-attachment-is-taken-for-lost.md), [2](L3-a-silent-holders-attachment-is-taken-for-lost.md), [3](H3-a-removed-attachment-waits-for-an-absent-device.md)).
Each narrowed the race, and none can end it: any word of a peer's is old when it is used.

**Not built.** The holder must decide. It should keep such a value and write a checkpoint that has it again, as `makeup.go` does for edits that were given up. The writer's rule could then be loosened, which would also end the wait in the third link.
This was found too late to give such a change to a tester.

**Test.** `TestAFileThatAPeerGotAfterSayingThatItLackedItIsKept`.
