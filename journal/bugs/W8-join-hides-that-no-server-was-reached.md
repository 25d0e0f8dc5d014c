# `join` blamed the inviting device when it had reached no server

State: fixed

**Found by** a public bug report about another program, tried by a model.

**How it shows.** With a server name that only the inviting device could resolve, `join` said "no answer from the inviting device", and `doctor` needs a vault.

**Cause.** The errors of the paths were dropped.

**Fix.** The error names each server that was not reached and why, also when an app's deadline ends the wait.

**Test.** `TestAJoinThatFailsNamesTheServersThatItCouldNotReach`.
