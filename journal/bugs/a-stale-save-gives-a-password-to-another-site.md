# A save from an older version gave its password to another site

State: fixed

**Found by** a model tester, with the real programs.

**How it showed.** Two devices add one path, for a bank and for a forum. While `edit` shows the bank on one, the other edits the joined record. The new bank password was then offered to the forum, or to neither site.

**Cause.** The save also ties the twins, and that write replaced the present tie, which the owner had not seen. The writes of a change share its parents, and those say which address a password was saved for.

**Fix.** With a base, bookkeeping that replaces a change outside it goes in a change of its own. Saves that are stored already keep their parents.

**Cost.** One more change in such a save.

**Test.** `TestASaveFromAnOlderVersionStaysAtTheSiteThatItSaw`.
