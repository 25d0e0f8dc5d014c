# Part of a large edit that came inside a checkpoint showed with no warning

State: fixed

**Found by** a model tester (the fixes to large edits): `checkpoint-inside-an-edit-gives-false-cut-edit`, with `HOW=silent`. 49c67af showed any part at once.

**How it showed.** A device with part of an edit of over 384 KiB wrote a checkpoint. It got the rest, and erased to that checkpoint. A device that was away took the checkpoint, and its connection broke before the rest.
It showed half a folder move. Reads did not warn and there was no alarm, though `sync` exited 7. A reading found a second way: the part of a removed device raised `cut-edit` only where it had been stored.

**Cause.** A checkpoint stood for all that its author held. The other device holds the part only as a link, which does not say that more follows, and the snapshot has it merged in.

**Fix.** A checkpoint leaves out the hidden parts, as it does [an unreadable edit](S3-a-rubbish-key-stops-erasing.md) (`partscope.go`). They stay stored, and merge like a concurrent edit. A purge among them calls for no checkpoint until the rest has come.
A checkpoint that has a part all the same names it, and a device that has the part only through it raises `cut-edit`. That is so if the rest cannot come, or if its author has holes, must replace a checkpoint that has the part, or writes it only for an attachment's sake.
It names none whose alarm its author has acknowledged.

**Wrong at first.** Leaving the parts out [had been rejected](W-a-peer-shows-part-of-a-large-edit.md) because later edits name them as parents. But a checkpoint's set is closed only along each author's own chain.

**Not chosen.** Erasing to no checkpoint that ends inside an edit: a locked fleet could not write the next one, and would keep the purged value.

**Tests.** `TestACheckpointBringsNoPartOfAnEdit`, `TestARemovedDevicesPartThatComesInACheckpointHasTheAlarm` and `TestAPurgeInsideAPartCallsForNoCheckpointUntilTheRestComes`.

**Changed tests.** The first was `TestAPartThatComesInACheckpointIsHiddenOrWarnedOf`, expected to fail. It no longer lets a warning pass.
`TestTheAlarmEndsWhenTheRestOfAnErasedPartComes` needs a checkpoint over a part, and now signs one as 49c67af would. Its checks are the same.

**What is left.** A checkpoint that 49c67af writes [neither leaves out a part nor names it](W-a-checkpoint-of-the-last-release-has-part-of-an-edit.md).

**Cost.** A new optional field in a checkpoint's header, which 49c67af ignores. Writing a checkpoint beside a part merges the records once more. Not measured.
