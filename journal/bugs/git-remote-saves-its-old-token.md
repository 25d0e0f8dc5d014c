# An old token in a remote's address replaced the new one

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A fetch through the helper, and then one in a clone with `user:old@` in its remote, put the old token on every device with no conflict.

**Cause.** Each `get` made the notes forget what git had stored, and an earlier password was doubted only if there were no notes at all.

**Fix.** Two special cases are gone. A `get` forgets nothing, and an earlier password that git has not prompted for never replaces the present one.

**Test.** `git_echo.txt`.

**Cost.** Going back by `git credential approve` makes a conflict, or is declined with a message if git still has that token in its notes. The prompt and `set` work as before.
