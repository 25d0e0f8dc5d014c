# At a very small quota, a deposit that was refused is sent again for ever

State: fixed

**Found by** the simulator, in default seeds 41100007 and 41102757.

**How it showed.** Mailboxes allowed 48 kB, there had been several removals, and a peer was gone for good. A device wrote its slots 400 to 2,900 times in an idle hour.

**Cause.** A plan left at most half of the quota for word of removals, but that word may take more. So each plan was too large, and was refused.

**Fix.** A plan gets only what that word has really left.

**Not taken.** Backing off. The deposit would still never fit, and a mailbox that has room again would be found late.

**Test.** The scenario `refused-deposit-is-sent-again`: 5 seeds of 5 failed before.

**Cost.** None.
