# A doubted value came with exit 0

State: fixed

**Found by** a model tester, in the manual.

**How it showed.** With a newer password held, `get` and `run` warned on stderr and succeeded, so a script used the old one. A record that was only held was "not found", with exit 6.

**Cause.** That was the documented rule.

**Fix.** `get`, `show`, `totp` and `attachment get` give the value and exit 7, as does "not found". `run` starts nothing without `--allow-doubt`.

**Test.** `short_copies.txt`, `paired_again.txt`, `rivals.txt`.

**Cost.** Scripts on a restored, removed or left-behind device fail until the owner acts.
