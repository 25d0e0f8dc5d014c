# A move dropped a removal that the first device had not heard of

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A thief's edit reaches one device, and another removes him. The first moves before it hears, and the remover follows. The thief's password was then a plain answer everywhere, and a record that he had purged was gone for good.

**Cause.** A follower skipped all that had a ticket, whoever had written or purged it. The purge was a regression of the [fix for what was settled](a-follower-brings-back-what-was-settled-before-the-move.md).

**Fix.** Tickets also say who purged or discarded. The first follower that knows of a removal which the new vault has not noted brings, as held, what that device took, and its own value in place of each of his.

**Not chosen.** Applying those: a follower's folder may itself have been stolen. So the thief's password is shown until they are accepted, but with exit 7.

**Test.** `TestAFollowerHoldsWhatAThiefTookBeforeTheMoverHeard`.
