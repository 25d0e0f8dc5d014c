# `audit` forgot what a removed device knew, and listed changed passwords again

State: fixed

**Found by** a model tester, with the real programs on three devices. In each case the laptop removes the phone and changes one of two passwords; with nothing more, the answer was right.

| Then | `exposed` |
|---|---|
| `paper-key replace` | listed nothing, also after a device that had not heard followed |
| `purge --history`, `undo --paper`, or a purge and an import of one's own export | missed that record |
| a removed folder is paired again, and its held edits are accepted | missed those |
| the old password is saved in another record | missed that one |
| a device saves before it hears, and history is erased | missed that password, which the phone did read |
| history is erased, and `devices remove --paper` repeats the removal | listed the changed one again |
| a suspended device of the thief's is removed too | the same |
| `recover --keep-others`, with no theft at all | listed every password |

**Cause.** It judged only the edits that carry the value now, in that record, against a device's latest removal. Each of the first five replaces or erases those edits. Nothing tested it through the library.

**Fix.** It judges a text wherever that was written, by its edit, the edit's original and the value's date ([the options](../audit.md#what-a-removed-device-could-read)). A purge of history now keeps each field's date.
A device is out from the owner's first removal of it, or of the sponsor that left it suspended. A folder's earlier keys do not count.

**Limit.** A password that was copied after the removal, from a record that is then purged, [was not listed](audit-misses-a-copy-from-a-purged-record.md).

**Tests.** `TestAPasswordIsExposedUntilItIsChanged` and the three after it in `test/audit_test.go` failed before. The import was checked only with the real programs.
