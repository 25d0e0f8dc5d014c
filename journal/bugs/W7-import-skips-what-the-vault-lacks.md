# Import skipped entries of which the vault lacked a part

State: fixed

**Found by** a public bug report, tried by a model (fuller-import-drops-old-passwords), and by a model tester (clients and
connectors: reimport-skips-lost-attachment, and two leads with no case).

**How it showed.** Bitwarden's JSON after its CSV was "already in the vault", and its old passwords never arrived. An export
imported again, after the only device with an attachment was lost, brought neither the file nor a warning. Importing a vault's
own export would add records. A trashed record was exported as `PATH~ID`.

**Cause.** A duplicate was decided by present fields or by a fingerprint, and nothing asked what the record really had. The
export lists the attachments that a conflict hides, and the comparison did not. The export used the name that commands need.

**Fix.** `ReviewImport` compares each skipped entry with its record. A value that is in neither its fields nor its history, or an
attachment that it lacks, gets a warning. An attachment whose chunks are missing is sealed again under its own key, which gives the
same chunks; they go in by the path that a peer's do, so only chunks that a revision names are stored. Records are compared
with and without hidden attachments, and the trash is exported under its own paths.

Adding the fuller entry as `path (2)` was not chosen: it doubles every login that has a history, and would bring back purged values.

**Tests.** `TestASkippedEntryIsMadeUpOrNamed`, `TestAVaultHasAllOfItsOwnExport`, `TestAHiddenAttachmentMakesNoNewRecord`,
`TestTheTrashIsExportedUnderItsOwnPaths`.

**Cost.** Every import is planned twice, as one with attachments was before (not measured). `Imported` holds a slice, so Go
programs cannot compare it with `==`.
