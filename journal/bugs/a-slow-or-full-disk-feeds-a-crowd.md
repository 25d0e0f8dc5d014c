# A mailbox's slow disk held edits up behind word, and a full one drew a crowd's dials

State: fixed

**Found by** a model's study of the storm, on one mailbox. These are its figures.

**How it showed.** With a 300 ms fsync, an edit was stored after 18 to 25 s at p99. With a full disk, each device dialled 11 times, and every connection was taken.

**Cause.** Edits shared 512 turns at the disk with check-ins that nobody waits for. And nothing signs a refusal by datagram, so a device dials to check each.

**Fix.** Check-ins with an edit have 4,096 turns. Bare ones have 512 while the port's reader is behind, and 2,048 while it keeps up, since they then wait only for the disk.
A full disk refuses 32 bare check-ins a minute, so that a lone device still learns of it, and tells the rest to wait.

**Tried.** In the study, 2,048 turns at all times mended the slow disk, and doubled the p99 of a mailbox that was short of processor time.

**Test.** `TestAFullDiskPutsOffACrowdsBareCheckIns` and `TestEditsDoNotQueueBehindBareCheckIns`.

**In the rig,** see [the faults](../less-for-each-return.md#the-whole).
