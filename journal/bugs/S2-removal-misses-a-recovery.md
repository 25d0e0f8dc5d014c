# S2. A removal that has missed a recovery leaves the device paired

State: open

**Found by** a model tester (removals), as a variant of `stale-removal-holds-renewed-phones-edits`. 49c67af has it too.

**How it shows.** The phone has run `recover --keep-others`, and is then lost. A laptop that has not heard of that runs `devices remove phone`, and says that it is removed. The phone stays paired, reads new passwords, and its edits apply. There are notices, and no alarm.

**Cause.** The removal names the old identity. The new one is admitted by the paper key, and nothing signed says that it is the same folder.

**Fix.** None was tried, for lack of time. A removal must not simply carry over, or a thief who removes the owner's device would undo its recovery. The remover should at least raise an alarm when it hears of the recovery.

**Test.** `lab/sim/known/removal-misses-a-recovery.txt`.
