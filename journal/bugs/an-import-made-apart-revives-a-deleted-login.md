# An import on a device that has not synced brings a purged login back

State: fixed

**Found by** a model, with the real programs.

**How it showed.** One device imports a file, and purges a login. Another, which has heard of neither, imports the same file. Once they sync, the login is in use on both, with no conflict and no warning.

**Fixed for the trash.** A plain delete did the same. The second import makes a twin, and a twin that was deleted by a device that had not met the other went its own way.
Twins that were imported from one item are now tied from the start, so the delete crosses an edit, which is a conflict on `@state`. `TestAFirstImportThatCrossesADeleteIsAConflict` failed before that.

**Fixed for a purge.** It erases the first twin's mark, so the merge had nothing to compare. Now it leaves a note with a keyed digest of the item's ID, which shows no more than the list of imported IDs did.
A record in use whose item has such a note is listed with a conflict on `@state`, whatever its path. Choosing "deleted" puts it in the trash. Choosing "kept" ends the note, as do any other edit of the owner's, an import that is asked to bring the item back, and an undone purge.
No note is left for an item of which another record stays in use. The note kills no write, so checkpoints are checked as before.

| Considered, and not built | Why not |
|---|---|
| Let the purge end the twin | It would end a write that it has not seen, which may have a newer password |
| Derive the record's ID from the item's, so that there are no twins | IDs outlast a purge, and this one would be a digest with no key. The second import also has its own path, so no conflict would show |
| Count an item's digests in the list of imported IDs against its records | The merge of one record would depend on another, under keys that may come later. A row has no digest at all |
| Leave a deleted twin in the record's family | Its ID is a digest of the path, user name and address, with no key. It would also miss an item that was renamed between the exports |

**Cost.** A note for each purged item, for good. A purge takes two passes over the records, and while there is a note, a load takes one.
`BenchmarkPurgeOfAnImportedItem` has 30,000 records of one import. These are three runs on four cores of a busy machine, where a load with no note took 109 to 135 ms.

| Each record is checked by | A purge, ms | A load after it, ms |
|---|--:|--:|
| Its sorted heads | 205 (one run) | 241 to 252 |
| Its marks, read in place | 97 to 128 | 177 to 217 |
| The same, unless it came with the purged record's import (built) | 18 to 30 | 129 to 142 |

A vault with purges from several imports should be back at the second row; that was not measured.

**Not covered.** As with a crossed delete, `get` prints the password with no warning: `status` and `conflicts` tell. A CSV row has no ID, and [comes back even with no crossing](../../docs/security.md). A purge by release 0.7.0 has no note, since its imports kept no IDs.

**Tests.** `crossed_purge_test.go`, in `internal/vault/records/transfer`. `TestAFirstImportThatCrossesAPurgeIsAConflict` fails without the note. The transcript `import_crossed_purge` has the real commands.
