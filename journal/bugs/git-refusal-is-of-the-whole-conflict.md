# Git failed every second time once one of two tokens in conflict was revoked

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** Git exited 128, 0, 128, 0, and the owner typed the valid token each time. The notes of the helper had brought this in.

**Cause.** All sides of a conflict shared one refusal, so the success of one lifted the other's.

**Fix.** Each side has its own, named by the IDs of its values.

**Test.** `git_devices.txt`, `git_matching.txt`.

**Cost.** Git fails once for each revoked side before it prompts.
