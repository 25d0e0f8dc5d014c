# The browser saved half a surrogate pair as another character

State: fixed

**Found by** a model tester (clients and connectors), on the real programs.

**How it showed.** The host confirmed the save, and the password had U+FFFD in that place.

**Cause.** `encoding/json` replaces it without a word.

**Fix.** A save is refused by the check that `mobile` has.

**Test.** `TestHalfASurrogatePairIsNotSavedAsAnotherCharacter`.
