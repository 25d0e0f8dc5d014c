# A lost attachment that was removed is still "to come" while a device is away, or devices take turns

State: fixed

**Found by** a model tester (the fixes to restores and rot): `silent-device-makes-attachment-rm-useless` and `attachment-rm-never-ends-the-wait-in-turns`. Both came with [the fix of a loss](L3-a-silent-holders-attachment-is-taken-for-lost.md), which stays because the loss was worse.

**How it shows.** A phone is lost before it has sent a file, and the owner runs `attachment rm`. While any paired device stays off, each `sync` exits 7, `status` says "to come" and `backup` warns. No record needs the file.
The same goes on while devices only take turns with `sync`. It ends when all are online with one unlocked, or the record is purged.

**Cause.** The absent device may have the only copy of what is now an old value, so checkpoints go on naming its chunks. `chunksToCome` counts all that they name.
A chunk is lost once every peer's latest letter asks for it, and letters are kept only in memory. `sync` has them, but is locked and writes no checkpoint. The next unlock has none.

**Tried, and undone** (c908089). The device stored a digest of the peer's statement and of the missing chunks, to stand for that letter. The wait in turns then ended in the second round.
A model tester of the fix lost a file with it in ten minutes (`stored-lack-drops-a-file-that-came-since`): the phone turned up and gave the NAS the whole file, and the laptop, not synced since, wrote a checkpoint without it on the stored word.
I had taken "until its next statement" for a bound on that word's age, but a device that does not sync gets no next statement. A limit in minutes would only narrow that.
The safe form is for a device that holds a file to refuse to erase to a checkpoint that has given it up. A daemon that goes offline may keep an old letter in the same way, by a reading.

**Not built at first.** Going on asking, but not counting chunks that only old values need. A locked device cannot tell which those are. An answer stored while unlocked would lapse with the next edit, which may be an undo,
and would never reach a device that stays locked. It needs a field in the checkpoint that lists them.

**Fix.** That field, which came with [the fix of the loss](L3-an-old-word-gives-up-a-file-that-came-since.md). Ending the wait now gives nothing up, so it needs no peer's letter.

**Tests.** The scenarios `removed-lost-attachment-beside-an-absent-device` and `lost-attachment-removed-in-turns`, which showed the bug.

**Changed tests.** The first gave the wait ten days to end, and now gives it 30 s.

**Cost.** If the only holder is away and has not said so, no device shows the old value as to come until it returns.
