# Git failed every second time once one of two tokens in conflict was revoked

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Git exited 128, 0, 128, 0, and the owner typed the valid token each time. The notes of the helper had brought this in.

**Cause.** All sides of a conflict shared one refusal, so the success of one lifted the other's.

**Fix.** Each side has its own, named by the IDs of its values. A refusal sets them all, and a success lifts only its own.

**What failed.** Withholding only the refused side made git fail once for each revoked token. In a random walk of 136 steps on three devices, it twice got no prompt in five tries.

**Test.** `git_devices.txt`, `git_matching.txt`.

**Cost.** The owner types the valid side once.
