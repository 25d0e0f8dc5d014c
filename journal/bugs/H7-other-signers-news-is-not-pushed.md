# What the paper key or an earlier identity had signed woke nobody

State: fixed

**Found by** a model tester (the operator's tools): `paper-key-removal-is-not-pushed`.

**How it showed.** After `devices remove --paper`, or an edit and then `recover --keep-others` or `renew --keep-old`, a sleeping phone got no push. It went on trusting the removed device until its next scheduled sync.

**Cause.** `NewsFor` looked only along the chain of the device's present identity.

**Fix.** It takes the latest revision that was written on this device, whoever signed it. A [holder](H7-only-the-author-pushes.md) passes on changes of membership and servers too.

**Test.** `TestWhatAnEarlierIdentityWroteIsPushed`. Without the fix no push came.

**Cost.** While a subscribed peer lags, each step walks back through the log to that revision. Not measured.
