# With no daemon, `status` can misjudge the backup folder after a move or an upgrade

State: open

**Found by** a model tester, on the real programs, once each.

| Steps, with a backup folder set and no daemon | What `status` says | Cause, by reading |
|---|---|---|
| `paper-key replace` | "backups: off on this device", though the setting stands | `status` goes by the store's notes of the folder, and a new vault begins with none |
| Upgrade from 0.8.0. Save an edit, or delete every backup | It counts no lacking edit, and does not notice that the files are gone | Notes of 0.8.0 do not name their latest file, so `Latest` is empty |

By reading, both end at the daemon's first pass over the folder.

**Suggested fix,** not tried. Take the folder from the setting. Where the notes name no latest file, look for one, or say that it is unknown.

**Test.** `TestStatusKnowsTheBackupFolderAfterANewPaperKey`, for the first. The second has none.
