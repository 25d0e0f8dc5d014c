# An empty password in git's address trashed the valid token

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** One `git fetch https://ann:$TOKEN@host/...`, with the variable unset, sent the saved token to the trash on every device.

**Cause.** `password=` was read like a missing line, which in an erase means any password.

**Fix.** The two are told apart.

**Test.** `git_empty_password.txt`, which failed before.

**Cost.** None.
