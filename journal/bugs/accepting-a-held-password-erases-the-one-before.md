# Accepting a held password erased the one before it

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A follower, or a folder that was paired again, brought two changes of a password. Once the newer was accepted, the first was in neither `held` nor `history`.

**Cause.** The history and the snapshots kept replaced held values of only one of the three held standings.

**Fix.** They keep all that are neither discarded nor purged. A snapshot so has an accepted value twice.

**Tests.** `TestAcceptingAHeldPasswordKeepsTheOneBefore`.
