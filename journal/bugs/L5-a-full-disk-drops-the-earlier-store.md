# A full disk deletes the earlier store, with nothing in its place

State: fixed

**Found by** a model tester (the fixes to history and attachments), on the real programs: `full-disk-drops-the-earlier-store`.

**How it shows.** 49c67af pairs a folder again whose attic has a record with a 20 MB file. The first command after the upgrade runs with 22 MB free. Afterwards there is neither `kept-*.db` nor `kept-*.backup`,
and nothing was said. With room again, `undo --paper` says that the file "never reached this device".

**Cause.** `retireEarlier` deleted an earlier store even if its backup had failed, since the new store has all its values. It does not have that attic's files.
[Copying those](L5-the-upgrade-seals-purged-attachments-away.md) made it worse: a part of the copy took the backup's room, and the attic file was noted first, so the copy was never tried again.

**Fix** (`retireEarlier`, `AdoptAttic`). The store stays if either copy fails, unless it is damaged or its backup would have expired. Each start tries again, and `undo --paper` tries the attachments again.
That copy begins only if all of an attic file's attachments fit, and the file is noted once they are in.

**Tests.** `TestAFullDiskPutsOffTheSealingOfAnEarlierStore` and `TestAnEarlierStoreThatCannotBeBackedUpLastsAsLongAsItsBackupWould` failed without the fix. The tester's script passes.

**Cost.** While the disk stays full, each start tries the copy, and the earlier store stays as it was: the passphrase that it had opens it, and [its keys may be unwrapped](S4-an-earlier-store-is-not-wrapped.md).
That ends at the first start with room or after 30 days, or with `purge --now`. `undo --paper` on a disk that is still full brings the record back without the file, and warns. Speed was not measured.
