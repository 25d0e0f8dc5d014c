# A NAS on 49c67af confirmed a removal, and went on serving the thief

State: fixed

**Found by** a model tester (the fixes to removals).

**How it showed.** A removal had [missed a recovery](S2-removal-misses-a-recovery.md) of its target. The remover listed the new keys as removed, and that as confirmed. A NAS on 49c67af took them for paired, and gave them the new password.

**Cause.** That release knows only of removals that name their target.

**Fix.** Once the remover is unlocked and has heard of the recovery, it repeats its removal under the new name, with an empty cut. Any unlocked device does so for a removal by the paper key.
A repeat does not itself reach a later recovery, so recovering once more still works.

**Since taken out.** That release [now gets no edits at all](S2-the-last-release-misreads-two-kinds-of-removal.md), so the repeat went, with its test and its cost of one more act and change of address.
