# An older offer undoes a change of password

State: fixed

**Found by** a model tester, with the unchanged packages in Chromium and Firefox.

**How it showed.** The old password was typed at one host and a new one made at another. After the first Update, the other card became a second Update with no warning, which put the old password back.

**Cause.** Rivals were looked for only in one tab and origin, and nothing compared an offer with the record's history.

**Fix.** `Chooser.Outdated` finds the records that had the password before, or got theirs after it was typed, and their Update says so. The second test compares two clocks, so a slow one on another device can hide a change.

**Test.** `warnOfOlderPasswords` in `TestTheExtension`.
