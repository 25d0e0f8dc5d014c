# After a purge of the history, or a stay in the trash, an export made a dead password current

State: fixed

**Found by** a model, with the real programs, before any release had the code.

An import updates a value only if the item's date is later than at the last import, and the record never had that value. Two stories took away what those checks go by.

| How it showed | Cause | Fix | Price |
|---|---|---|---|
| After `purge --history`, a later export that had gone back to the purged password made it current | With no history, every value passed for one that the record never had | Such a record takes no update. The file's value is a conflict | The owner chooses at each later change of that record, even of a field that the purge did not touch |
| A record was in the trash during an import, and was then restored. An older export updated it | No date was noted in the trash | The date is noted there too | After the restore, the file that was skipped gives a conflict, where it gave an update |

Noting the date in the trash would have made another fault: after a purge of the history, a file with a date already noted was skipped in silence, as if its values had been brought.
So a trashed record with a purged history notes no date, and an import now names what it leaves out for that reason.
A noted date can also [outlast a purge that crosses it](smaller-faults-of-a-second-import.md), as it already could outside the trash.

**Tests.** `internal/vault/records/transfer/deleted_test.go`. The first two failed before the fixes, and the others guard the second fix.
