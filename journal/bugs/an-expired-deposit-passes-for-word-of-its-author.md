# An expired deposit passed for word of its author

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A laptop left a password, and the phone next synced eight days later. Its `sync` exited 0 and named nobody as unheard.

**Cause.** An expired slot keeps its line in the receipt, and the device remembered whose it was.

**Fix.** A slot with no head, and a counter past all that has come from its owner, is noted. That mailbox does not speak for the owner until a statement as late has come. The owner is then `stale`, and so is excused and named.

**Test.** `TestADepositThatExpiredUnreadSpeaksForNobody`.

**Cost.** The stored key 790 in a box.
