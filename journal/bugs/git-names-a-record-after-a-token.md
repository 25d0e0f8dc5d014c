# Git's helper named a record after a token

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With a remote such as `https://TOKEN:x-oauth-basic@host`, the record was `git/host/TOKEN`. Git's standard error and `ls` printed it.

**Cause.** The path took the user's name as it came.

**Fix.** A name that would be hidden in an address is left out of the path.

**Test.** `git_echo.txt`.

**Cost.** A real name of 20 characters with no dot is left out too. Records that exist keep their paths. The token is still the record's user name, which `ls --long` and `show` print.
