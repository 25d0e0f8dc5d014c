# `purge --now` did not name a kept export, or an earlier backup folder

State: fixed

**Found by** a model tester.

**How it showed.** A purged password stayed in the plain-text `vault.earlier-ID.json` that `export --force` had kept, and in the folder that was set before. Neither was named.

**Cause.** A note of an export would have vouched for it, so none was made. A new folder dropped the notes of the old.

**Fix.** Such an export is noted as one that nothing covers. The last 32 folders are remembered, and each backup that is in them now is named, if a member wrote it. The first version named every file there, and a model tester was told to delete another vault's only backup.

**What is left.** A move to a new vault begins with no notes.

**Tests.** The transcript `backup_at_stop`, and the story "is still named" of `TestTheBackupFolder`.
