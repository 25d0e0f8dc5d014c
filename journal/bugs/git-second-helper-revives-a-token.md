# Git's cache brought back a purged token

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With `cache` listed after the helper, the next fetch saved the token again.

**Cause.** Whatever followed an empty answer was taken for the owner's typing. Git sends the same bytes in both cases.

**Fix.** If git's configuration lists a later helper, a login that git had already is not saved again. To refuse always was rejected: an owner who removes a record and types its token would be prompted for ever.

**Test.** `git_echo.txt`.

**Cost.** With a later helper, such a token is not saved even if it was typed; the message names `set`. Only `credential.helper` is read, so a helper for one URL, or a list that calls Keystead through a wrapper, is not seen.
