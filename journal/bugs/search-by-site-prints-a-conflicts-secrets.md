# `search --site --json` printed the secrets of a login with a conflict

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** With a conflict in any field, the listing had the password and every other hidden field. No release had the fault.

**Cause.** The command cleared `Fields`, and `Sides` was added to the record later.

**Fix.** It clears both. The other callers of `Logins` are there to give out secrets.

**Test.** `git_devices.txt`.

**Cost.** None.
