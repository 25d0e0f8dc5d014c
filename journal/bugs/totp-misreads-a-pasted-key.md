# A pasted one-time-code key gave wrong codes

State: fixed

**Found by** model testers, on the real programs.

**How it showed.** `secret=KEY` was saved, and its name became part of the key. `&image=https://host/logo?algorithm=sha256` changed the algorithm.

**Cause.** `=` was dropped anywhere, and every `?` was taken for `&`.

**Fix.** Padding counts only at the end, and only the `?` before the first parameter begins the query. Both inputs are refused.

**Test.** `TestBadKeysAreNotEchoed`, `TestASettingIsNeverIgnored`.

**Cost.** Such a value that is stored already gives an error in place of a wrong code. Its text is kept.
