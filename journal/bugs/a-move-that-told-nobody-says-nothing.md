# A move that could not tell the other devices said nothing

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After `paper-key replace` with no network, the others went on with old passwords, and saved into the vault that the old key opens.

**Cause.** The result of the last round in the old vault was dropped.

**Fix.** `LastSync` keeps that round's report, and the command warns unless every device has the word or enough mailboxes do. The move is not refused, since after a theft it must work offline. The old store cannot tell them later, since it only reads.

**Test.** `move_unheard.txt`, which failed before.

**Cost.** None.
