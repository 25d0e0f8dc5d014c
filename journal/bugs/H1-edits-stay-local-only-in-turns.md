# Edits stay local-only while locked devices take turns

State: fixed

**Found by** the simulator, in a script of `--turns` with many purges.

**How it shows.** A device writes a checkpoint unknown to its remover. Another takes it, and is recovered with `--keep-others`. If all then take turns locked, that one goes on showing edits as local-only, in 20 of 20 seeds. Unlocked, 20 of 20 pass.
The error is on the cautious side.

**Cause.** Not traced. Both devices go on asking for three chunks, and a peer that rests on a void checkpoint acknowledges nothing under it. Probably one has to be unlocked to replace that checkpoint, and does not say so. No fix was tried.

`--turns` 11000157 and 11001099 are this bug, with no recovery. Shrunk, a removed device purges and erases with one peer, and then all take turns locked: 9 and 10 of 10 seeds fail.
With only that peer unlocked, 10 of 10 pass in each. So the device to unlock is the one that erased too early.

**Fix.** History is now [erased only by agreement](../erasing-by-agreement.md), so no device comes to rest on a void checkpoint in this way. In a vault where an earlier release has, unlocking that device still ends it.

**Test.** The scenario `local-only-in-locked-turns` fails 20 seeds of 20 at 22f47cc and under the simulator's `old-erasing`, and none now.
