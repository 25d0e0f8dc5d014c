# A locked daemon kept the paper key after `paper-key check`

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Its memory had five copies after 90 s, and none after 280 s.

**Cause.** Freed memory is overwritten at a collection, and only a lock or a passphrase's hash forced one.

**Fix.** The check forces one too.

**Test.** `TestALockedDaemonKeepsNoPaperKey`.

**Cost.** One collection for each check.
