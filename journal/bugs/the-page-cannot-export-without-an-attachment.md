# The page could not export while an attachment was missing

State: fixed

**Found by** a model tester, in Chromium.

**How it showed.** Export gave an error, and no way on.

**Cause.** The page never asked to leave such files out.

**Fix.** The preview names each, and the export leaves it out. An export with a warning that the preview lacked is refused.

**Test.** `TestWhatThePageSaysOfOtherDevices/exportWithoutAFile` and `TestAnExportHasNoFlawThatTheOwnerWasNotToldOf`.

**Cost.** None.
