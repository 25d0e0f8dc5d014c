# What a thief wrote after an unreadable edit stays on disk, though it is purged

State: open

**Found by** a reading of the [fix that lets all else be erased](S3-a-rubbish-key-stops-erasing.md). A test of the core has since reproduced it. It needs a thief who signs revisions with a program of his own.

**How it shows.** A stolen device writes an edit under a rubbish key, and then readable ones. The owner removes it, and purges one of those records. It leaves every listing, but its edit stays in the store until `recover --keep-others`.
Reads warn meanwhile, and say to run that.

**Cause.** No checkpoint may cover an edit that applies and was not read. A checkpoint's set is closed under parents, so it also leaves out all that the author wrote later, and only what is in a set is erased.

**Tried** (`lab/trials/unread-edits-inside-a-checkpoint.patch`). A checkpoint covers the unreadable edit and its successors, and lists the former in its header. A listed edit is not erased, and is merged as if it were outside the set.

| Version | Result |
|---|---|
| Only that | The purged edit is erased. But a newcomer never gets the unreadable one, and does not warn: `TestAPurgeIsErasedOnceTheAuthorOfARubbishKeyIsRemoved` fails |
| A listed edit that is not stored is also a hole | The newcomer fetches it. That test passes, and this bug's no longer shows it. No wider suite or sweep was run |

It was not kept, because it would trade a small leak for a possible loss. By a reading, these are still wrong in it:

- The code for holes is frozen, and takes each for one under an unusable base. After seven days it would give this one up with no mark in the next checkpoint, and so with no warning.
- A later checkpoint by a device that can read the edit, beside one that lists it, must drop it from the merge. The trial merges it while any active one lists it.
- The list has no bound, and the edit can be a part of a large one.

**Considered, not built.** Cover the unreadable edit and list it as given up, which the format can say. A device that takes that checkpoint would neither fetch the edit nor warn of it, and 49c67af would erase it.
If it was a lost device's real password, `recover --keep-others` there would miss it: the [loss](../last-losses.md) that the rule ended. What stays now is only what the stolen device wrote after the theft.

**Looked at again: half is a stated limit.** The unreadable edit has to stay, and nobody here can tell what it holds. So no design can promise that a value which the thief knew is off the disk before the paper key has opened that edit.
What a design could do is erase his later, readable edits: the checkpoint would carry the unreadable one as chunks, and every merge would try to open it again. That touches checking, backups, the attic and the hand-over, and was not built.
It would hide from a second thief only what the first had chosen to write readably.

**Not a limit.** A device can read the later edits, and so could tell that they are purged. It stays open: no smaller fix was found, since a body cannot be erased apart from the set that a checkpoint stands for.

**Test.** `TestWhatAThiefWroteAfterARubbishKeyIsErasedWhenPurged`, expected to fail. It first passes without the rubbish.
