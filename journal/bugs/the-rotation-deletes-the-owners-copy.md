# The rotation deleted the owner's copy, and nothing on a full disk

State: fixed

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| A backup that was duplicated as `… (KEEP).backup` went after 31 days | Names were matched by their start and end | The whole name must be one that the device gives |
| A disk that filled while the latest file was short stayed full after the doubt had ended | Only the latest file could supersede another | With no doubt, the latest whole one does |
| `bundle write --force` and `attachment get --force` replaced a backup | They had no guard | They refuse a file that begins as a backup |

**Cost.** None.

**Tests.** The stories "leaves a copy" and "makes room" of `TestTheBackupFolder`, and the transcript `backup_at_stop`.
