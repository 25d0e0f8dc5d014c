# A device that removed another while offline can hear late of a recovery

State: open

**Found by** a model, which ran every scenario by datagram to compare digests.

**How it shows.** A removes B while offline. B pairs N, and the vault is recovered from N. After A returns, it can still lack the recovery 47 s into the settling, where 30 s are promised.
The scenario `discarded-attachment-never-sent` failed in 4 of 600 seeds, and in 2 of 200 by datagram. `aced9cc9` passed them all, so this is probably new since then. The runs end there, so it is not known when A catches up.

**Cause.** Not traced. It is older than the [move of the scheduler's packages](../scheduler-packages.md).

**Test.** `lab/sim/known/offline-remover-hears-late-of-a-recovery.txt`.
