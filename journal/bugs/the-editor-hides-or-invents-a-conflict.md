# The editor hid a conflict, or made a false one

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** Saving a field in conflict ended the other side unannounced. Adding to notes that had changed before Show made a conflict with the text shown. Beside a held edit, a revealed password outlasted its change.

**Cause.** A hidden value is fetched later than its record, and the tab could not tell two hidden values apart.

**Fix.** Each field comes with a mark, an HMAC under a key of this run. A save is on the present version if each field that it changes has the mark last seen and no conflict, and otherwise on the version opened. A new mark hides a revealed value. The editor says which fields are in conflict.

**Test.** `TestChangingRecords/editAFieldInConflict`, `editWhatWasShownLater` and `editWhatWasNeverShown`; `TestWhatThePageSaysOfOtherDevices/removeWhileAnotherIsAway`.

**Cost.** A field that is changed and changed back under an open editor makes no conflict. Both writes stay in the history.
