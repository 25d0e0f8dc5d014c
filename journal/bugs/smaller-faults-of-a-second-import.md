# Smaller faults of a second import

State: fixed

**Found by** models: the first by a test, the others with the real programs.

- **An import that crossed a purge left the item's ID and date in the store,** in no record that any list had. The purge had not seen that mark. The sweep now purges a record that has nothing but such marks, once all have agreed on them.
  Test: `TestAPurgeThatCrossesAnImportLeavesNoID`, which had been expected to fail.
- **After `undo` of a first import and `trash empty`, the same file needed `--with-deleted`.** That the import was undone was noted only in the record. The purge now leaves a keyed digest that says so, beside those that it leaves for other items, and the next import ends it.
  A purge or a delete by the owner still counts. Tests, in `undone_test.go`: the first two failed before the fix.
- **A login was filled in while a conflict over its "never fill" rule was open.** A file's rule had no say until it was chosen. Now it can withhold a login at once, and still give it to no page.
  The price is that a login which the file narrows is not filled in there until the conflict is settled. Tests: `TestALoginIsWithheldUntilTheOwnerRefusesAFilesRule`, `TestAFilesRuleWithholdsALoginWhoseAddressWasEditedHere`.
- **A file's password was offered in place of one that the owner had removed.** A file's value is now offered only beside one of ours. Test: `TestAFilesPasswordIsNotOfferedInPlaceOfARemovedOne`.
- **A CSV row whose user name and password have both changed becomes a second record.** That is a limit, and a second reader, a model, agrees: closing one account and opening another at that site gives the same file, and to refuse it would be to refuse every second account.
  Both are kept, and the first is named as gone if another row shows which export this follows. Test: `TestARowWithANewNameAndPasswordIsAddedAndTheOldOneNamed`.

The tests of the rule and of the removed password failed before their fixes.
