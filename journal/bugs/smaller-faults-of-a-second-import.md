# Smaller faults of a second import

State: open

**Found by** models: the last by a test, the others with the real programs. None loses a value, and no fix was tried.

| How it shows | Cause | Why no small rule ends it |
|---|---|---|
| A CSV row whose user name and password have both changed becomes a second record, and the first is still filled in | A row has no ID | It looks just like a second account at that site |
| The owner removed a password here, and a later export has a new one. Clients are offered that while the conflict lasts | They are offered each side of a conflict that has a value | The rule is that of every conflict, and belongs to the clients |
| A login that 0.7.0 imported, and whose address was edited here, gets the file's rule against filling only as a conflict, and is filled in until then | A rule is repaired only if its address is still the file's | The rule may not be meant for the owner's address |
| After `undo` of a first import and `trash empty`, the same file needs `--with-deleted` | That the import was undone is noted in the record, which the purge erases | The digests of IDs have no way to take one back |
| An import that crosses a purge on another device leaves the item's ID and date in the store, but no value, and no record in any list | The purge has not seen that mark, and so does not erase it | It needs a rule in the sweep |

**Tests.** `TestKnownSmallerFaultsOfASecondImport` and `TestKnownAPurgeThatCrossesAnImportLeavesNoID`, in `internal/vault/records/transfer`.
