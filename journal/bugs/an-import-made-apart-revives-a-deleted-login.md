# An import on a device that has not synced brings a purged login back

State: open

**Found by** a model, with the real programs.

**How it shows.** One device imports a file, and purges a login. Another, which has heard of neither, imports the same file. Once they sync, the login is in use on both, with no conflict and no warning.

**Fixed for the trash.** A plain delete did the same. The second import makes a twin, and a twin that was deleted by a device that had not met the other went its own way.
Twins that were imported from one item are now tied from the start, so the delete crosses an edit, which is a conflict on `@state`. `TestAFirstImportThatCrossesADeleteIsAConflict` failed before that.

**Why a purge is left.** It erases the first twin's mark, so the merge has nothing to compare.

| Considered, and not built | Why not |
|---|---|
| Let the purge end the twin | It would end a write that it has not seen, which may have a newer password |
| Derive the record's ID from the item's, so that there are no twins | IDs outlast a purge, and this one would be a digest with no key. The second import also has its own path, so no conflict would show |
| Count an item's digests in the list of imported IDs against its records | The merge of one record would depend on another, under keys that may come later. A row has no digest at all |

**Test.** `TestKnownAFirstImportThatCrossesAPurgeIsNotSilent`, in `internal/vault/records/transfer`.
