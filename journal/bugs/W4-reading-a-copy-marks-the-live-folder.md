# Reading an old copy of a folder made the live one raise `restored`

State: fixed

**Found by** a model tester (the operator's tools): `reading-an-old-copy-marks-live-folder-restored`.

**How it showed.** After `keystead get bank --dir COPY`, the live folder raised `restored`, and `sync` exited 7 until a peer answered.

**Cause.** The second copy of the head is kept by device. The copy found itself behind it, raised its counter by 1,000 leases and wrote that there. The live folder was then behind.

**Fix** (`marks.go`). A record beside the mark says which folder wrote it last. A folder that takes the mark over first sets it aside under its owner's name. The owner is compared with that one, unless the other folder has since stored history beyond it.

**Not taken.** One mark for each folder: a backup that is put back under another path would raise no alarm. A copy that is behind never writing: it may be the owner's only vault, and would then have no guard.

**Test.** `TestReadingACopyOfTheFolderLeavesTheLiveOneAsItWas`, seen to fail before. It also wants the alarm on each copy, and on the live folder when that is truly put back.

**Cost.** Up to a few small files in the state folder, and one more read at each start; not measured. A copy that is opened by 49c67af still causes the alarm.
