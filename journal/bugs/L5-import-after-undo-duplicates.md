# Importing a file again doubled a record that `undo --paper` had brought back

State: fixed

**Found by** a model tester (the fixes to purges and the store): `import-after-undo-duplicates`. It came with the undo's mark; 49c67af does not have it.

**Cause.** The mark took the place of import's fingerprint in the key `i`.

**Fix.** The record has both, as concurrent values of that key. Import already reads them all, in 49c67af too.

**A fix that failed.** With only that, the property test lost a purge: a record that had come back passed for one that 49c67af had brought back, which is known by its fingerprint. That test now passes over records with a mark.

**Test.** `TestImportKnowsARecordThatHasComeBack`, seen to fail before.

**Cost.** One more small change in a record for each time that it comes back.
