# The browser was told "no logins" for a held one

State: fixed

**Found by** a model, while it fixed a neighbour.

**How it showed.** A site's only login was held, or had not come back after a restore. The extension showed no logins, and no notice.

**Cause.** Only an entry could carry a doubt.

**Fix.** With no entry and any doubt about values, the list is the notice alone. That is when `get` exits 7 for a record that it cannot find.

**Not taken.** A notice only where a held value names that site. The host would have to read every held value for each page, and it would not cover a restore.

**Cost.** While anything is held, each form with no login shows the notice.

**Test.** `TestALoginThatIsOnlyHeldGetsANotice`, which was expected to fail.
