# If two devices import different exports while apart, the older password can be shown

State: open

**Found by** a model, with the real programs.

**How it shows.** One device imports March's export, and another February's, before they sync. Both passwords are kept, as a conflict, and reads warn of it. But February's is shown if its device had the higher logical clock.
`keystead conflicts` lists both, and `keystead resolve` ends it.

**Cause.** Neither device knows of the other's file, so neither write is a rival. `records.ShownFirst` orders two imports as it does two edits, by logical clock before time.

**Considered, and not built.** Ordering two imports by time first. An update is dated no earlier than the record's last edit, so after an edit by the owner both would have one time. The items' own dates are in the marks,
which the order of writes does not read. Either change could also alter which value a stored conflict shows after an upgrade.

**Test.** `TestKnownExportsImportedApartShowTheLater`, in `internal/vault/records/transfer`, for a first import and for an update.
