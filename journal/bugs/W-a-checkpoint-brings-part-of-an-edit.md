# Part of a large edit that comes inside a checkpoint shows with no warning

State: open

**Found by** a model tester (the fixes to large edits): `checkpoint-inside-an-edit-gives-false-cut-edit`, with `HOW=silent`. 49c67af showed any part at once.

**How it shows.** A device with part of an edit of over 384 KiB writes a checkpoint. It gets the rest, and erases to that checkpoint. A device that was away takes the checkpoint, and its connection breaks before the rest.
It shows half a folder move. Reads do not warn and there is no alarm, though `sync` exits 7. It ends when the rest comes.

**Cause.** That device holds the part only as a link, which does not say that more follows. The snapshot has the part merged in, so it cannot be hidden.

**Tried.** Nothing, for lack of time. A checkpoint could name its unfinished parents, which is a change of format and would give only a warning. To show no part, nobody may erase to a checkpoint that ends inside an edit, and a later one must be written when the rest comes.

**Test.** `TestAPartThatComesInACheckpointIsHiddenOrWarnedOf`, expected to fail.
