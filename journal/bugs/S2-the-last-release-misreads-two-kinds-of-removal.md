# A device on 49c67af misreads two kinds of removal

State: fixed

**Found by** a model tester (the fixes to removals). These are what two fixes left. Both end when that device is upgraded.

**How it shows.**

1. A removal has [missed a recovery](S2-the-last-release-feeds-a-recovered-thief.md) of its target. A NAS on 49c67af serves the thief until the remover, unlocked, has heard of the recovery, and its repeat has arrived.
2. A thief with his clock ahead removes the NAS, and that is [repeated](S2-the-last-release-takes-a-repeat-for-a-removal.md) with a true date. After `devices remove --paper`, a device on 49c67af still keeps the NAS out.

**Cause.** That release passes over field `4` of an admission and field `57` of a removal. It does in case 1 what it does in a vault of its own, and in case 2 it loses the NAS where its own would apply the late edits of a thief's copy.

**Why no fix existed while the two releases synced.** Its programs cannot be changed, so a fix must be an act that they read rightly. For them only a removal that names a device ends its standing or bounds its edits.

1. The remover cannot name keys that it has not heard of, and a locked device cannot sign a removal. A link key that could would let a stolen locked device remove.
   Any unlocked device could sign the repeat, and not only the remover's folder. But the first removal may be a thief's, and case 2 would then follow with right clocks.
2. For them only the overruling of its signer voids a removal, so an honest device's repeat stands for good. A repeat that they do not read, such as one with its cut in a new field, brings the NAS back.
   It also leaves a thief's own copy, which looks the same as the NAS, writing there until the date that he chose. A throwaway signer for each repeat could be overruled later, but would be a paired device of its own meanwhile, on every release.

These were reasoned, not run.

**Fix.** [The releases no longer sync](../version-gate.md). An earlier one gets no edit and no content key, so it has nothing new to give a thief, and it says that it must be upgraded.
It then reads the same acts rightly. No removal is repeated any more.

**What is left.** Until it is upgraded, such a device still gives the thief what it already has, and what is saved on it.

**Tests.** `TestAnEarlierReleaseHasNothingNewToGiveAThief` runs the real programs of both releases. It replaces two expected failures, which read the acts without those two fields.
Case 2 has no test, since nothing writes the repeat that it needs.

**Cost.** A vault's devices upgrade together.
