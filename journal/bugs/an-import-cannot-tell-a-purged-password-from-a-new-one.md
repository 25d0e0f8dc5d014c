# After `purge --history`, an import cannot tell a purged password from a new one

State: limit

**Found by** models: the first case with the real programs, the others by reading the code and by tests.

An import compares a file's value with the one that the last import brought. A purge of the history erases that, and may leave no hash of it.

**The loss, which is fixed.** With no date to go by, the import took the value for the purged one, named it and left it out. A CSV file's new password was then never stored.
So was that of an export which had only been seen while the record or the item was in the trash, since its date counted as imported.
Now a value is left out only if the item's date is no later than one at which an import brought its values. Any other is a conflict, in which ours stays current. The guess from the purge's own date is gone, and a mark says whether it brought anything.

**The limit.** Import a row with password P, replace it, and purge the history. What is left must say nothing of P, or it would confirm a guess of it. So a second file with Q meets the same knowledge whether Q is P or not.
The same holds for an item with a later date, which another field may have caused. The import keeps the data, and warns that a purged value may be back. To refuse instead, it would have to refuse every such value, new ones too.

**Second reading.** A model that wrote none of this finds that it is a limit: two pasts, with P and with another password, leave the same bytes, and the import keeps both values, shows ours and warns.
It tried one case that the argument had left out. A record that release 0.7.0 imported still shows the item's date, so an equal date might place the value. But that release noted no format, and a poorer one gives the same date without the field. So that is kept too.

**Considered, and not built.** Asking the owner about each value: a script cannot answer, and the conflict asks the same question later.

**Tests,** in `internal/vault/records/transfer`. `TestAValueThatMayBePurgedOrNewIsKeptAsAConflict` and `TestAnExportThatWasOnlySeenIsNotTakenForPurged` failed before the fix.
`TestAPurgedPasswordStaysOutIfItsItemHasNotChanged` and `TestAFieldThatMayBePurgedOrNewDoesNotBecomeCurrent` hold the rest.
