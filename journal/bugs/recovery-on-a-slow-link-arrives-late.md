# A recovery on a slow link can reach some devices late

State: open

**Found by** a model, which ran every scenario by datagram to compare digests.

**How it shows.** The vault is recovered on N, whose link has 64 kbit/s. One of its peers can still lack the recovery 47 s into the settling, although another has it.
The scenario `discarded-attachment-never-sent` failed in 4 of 600 seeds, and in 2 of 200 by datagram. `aced9cc9` passed them all, so this is probably new since then. The runs end there, so it is not known when the last catches up.

**Cause.** Not traced. At the end of seed 95, two devices are still fetching ranges from N. It is older than the [move of the scheduler's packages](../scheduler-packages.md).

**Test.** `lab/sim/known/recovery-on-a-slow-link-arrives-late.txt`.
