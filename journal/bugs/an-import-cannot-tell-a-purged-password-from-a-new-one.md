# After `purge --history`, an import cannot tell a purged password from a new one

State: open

**Found by** models: the first case with the real programs, the others by reading the code and by tests.

An import compares a file's value with the one that the last import brought. A purge of the history erases that, and may leave no hash of it. The import then goes by dates, and errs both ways. Ours stays current in each case.

| Story, after the purge | What happens | What should |
|---|---|---|
| The item has a later date, but only another field has changed | The purged password comes back, as a conflict | It stays out |
| The same CSV file, and the field was removed here, not replaced | The purged value comes back, as a conflict | It stays out |
| A CSV file with a password that is really new | It is named in a warning, and not stored. So it is with every later CSV file | It is a conflict |

To end the first two, keep ours with `keystead resolve` and purge the history again. For the third, save the password by hand before you delete the file.

**Considered, and not built.** Always leaving the value out drops new passwords from every kind of file, and always making a conflict undoes a purge with the very file that it followed.
A digest of the purged value would tell them apart, and would confirm a guess of it. The way out is to ask the owner, during the import, for each such value.

**Tests.** In `internal/vault/records/transfer`: `TestKnownAChangeOfAnotherFieldLeavesAPurgedPasswordOut`, `TestKnownAPurgedFieldStaysOutWithTheSameRow` and `TestKnownARowsNewPasswordIsKeptAfterAPurgeOfTheHistory`.
