# `undo --paper` gives no attachments in a folder that 49c67af paired again

State: fixed

**Found by** a model tester (the operator's tools), as a lead. It repeated on the real programs, and not without the pairing.

**How it shows.** A record with an attachment is purged, 49c67af pairs the folder again, and the folder is upgraded. The record comes back without the attachment, with a false warning that it "never reached this device".

**Cause.** 49c67af left the attic's notes and chunks in the earlier store. [The fix for that](L5-undo-gives-back-the-wrong-record.md) runs only during a pairing. The upgrade then sealed that store as a backup, where `undo` does not look.

**Fix** (`adoptEarlierAttic`, and `AdoptAttic` in `replica/attic_inherit.go`). Before the earlier store is sealed, opening the folder copies its notes and chunks, for each attic file that is still there and has no note.
A file's 30 days still run from the time in its name.

**Test.** `TestAFolderThatRelease040PairedAgainGivesBackPurgedAttachments`, on a folder that 49c67af wrote, failed without the fix.

**Cost.** The first start after the upgrade copies those attachments. Speed was not measured.

If the disk has no room for the copy, it is [put off](L5-a-full-disk-drops-the-earlier-store.md).
