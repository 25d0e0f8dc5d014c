# A second import hid a changed password, and an export hid conflicts and earlier attachments

State: fixed

**Found by** a model that moved in and out as a new user would (second-import-does-not-name-the-changed-login, export-is-silent-about-conflicts), and one that
reread the manual (export-drops-an-earlier-attachment-unannounced).

**How it showed.** After a password was changed in the old manager, a second import said only "1 renamed", and `get` gave the dead one. An export showed one side of
a conflict as the only value, and left out a replaced attachment, with no word.

**Cause.** Import compared only the entries that it skipped. Export listed what its file format loses, and not what an `Entry` cannot hold.

**Fix.** Each added entry is compared with the record that has its user's name and address, wherever that was moved, or else its path; a warning names both and the fields
that differ. Updating the record instead was not chosen: an older export would then overwrite a newer password. `Exported.Losses` names each conflict and earlier attachment.
They are not among `Warnings`, since `Export` would then fail for programs that it serves today.

**Tests.** `TestASecondImportNamesTheLoginsThatChanged`, `TestAnExportNamesConflictsAndEarlierAttachments`.

**Cost.** An import reads every record's fields once more; not measured.
