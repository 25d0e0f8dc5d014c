# After a copy's renewal, a restored device writes over its left edit

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A whole disk is put back while its mailbox is away, and a copy of it runs `renew --keep-old`. When the mailbox returns, the original writes over the edit that it had left. No alarm shows.

**Cause.** A renewal names the counters that the copy may have used, and the original passes them. It then took any slot under a lower counter for one that it had written. After a leap it reads such a slot all the same, but a renewal is no leap.

**Fix.** One test, `Rollback.HasPassedOthers`, covers both. Such a device is shown its slot unless it holds the receipt of that very deposit. A folder that is paired again hands on no bound for its slots either.

**Test.** `a-copys-renewal-accounts-for-no-deposit` failed 3 seeds of 3 before.

**Cost.** A device that has ever been copied so reads its own head once more after a crash.
