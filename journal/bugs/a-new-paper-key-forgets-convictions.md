# A new paper key forgets which mailboxes have lied

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After `server-fault` and then `paper-key replace`, the devices used the convicted mailbox again, and said nothing.

**Cause.** The new vault got the server list, but no evidence.

**Fix.** The same receipts are signed into the new vault.

**Test.** `TestAConvictionOutlivesANewPaperKey`.

**Cost.** The alarm is raised once more in the new vault.
