# A download that broke was imported as far as it went

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** An app imported two rows of three, one with half a password, with no error.

**Cause.** The reader's own `io.ErrUnexpectedEOF` was taken for the end of the file, and the size that was given was never checked.

**Fix.** Both are errors.

**What failed.** Checking the size of a file that is read as a stream broke a test that overstates it. Those formats mark their own end, so that check was left out.

**Test.** `TestADownloadThatBreaksIsNotImported`.

**Cost.** None.
