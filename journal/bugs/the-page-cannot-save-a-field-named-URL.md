# The page could not save a record with a field named "URL"

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Every Save failed with "the key url is given twice". No release had this.

**Cause.** The check for repeated keys folds case, as Go does for a struct, except under three listed names. A new map, `seen`, was not on that list.

**Fix.** The check follows the type that the value is decoded into, so there is no list.

**Test.** `TestARecordWithFieldsThatDifferInCaseCanBeSaved` in Firefox, and `TestOnlyAStructsKeysAreReadWithoutRegardToCase`. Both failed before.

**Cost.** None.
