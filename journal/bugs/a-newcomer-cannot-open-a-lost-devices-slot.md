# A left edit was lost if every remaining device was newer than it

State: fixed

**Found by** the simulator's check `left`, and then shown by a model tester on the real programs.

**How it showed.** C leaves an edit. B, which has not read it, pairs N. Both are lost. N had no doubt, and the edit expired.
In a story of a model tester's, the remover had read the edit while locked, and the other device's `sync` and `get` exited 0 with the old password.

**Cause.** No head was sealed to N, and a slot that did not open counted as empty. Nothing told a device whether its peer had read a slot, or handed its edits over.

**Fix.** In [the sweep](../every-device-sweeps.md) each device reads for itself, and copies a slot that it cannot open. That is the doubt `sealed`. It ends when a peer has put that writer's edits in the history, or when `recover` opens the copy. A move or a retirement waits for that.

**Tests.** The scenarios `a-newcomer-copies-what-it-cannot-open`, `a-peers-word-spares-a-newcomer-the-paper-key` and `a-move-waits-for-a-swept-edit-without-a-key` fail without the fix.

**Cost.** Up to 64 MiB of disk until the doubt ends.
