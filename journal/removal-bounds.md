# When an unpaired device's edit applies

**Partly replaced.** Keeps by the clock have given way to [exact cuts](exact-cuts.md), and overruling to [the roll](the-roll.md). How bounds intersect stands.

The rule is in [the protocol](../docs/spec/membership.md), and the bug that called for it is [S1](bugs/S1-removed-device-edits-apply.md). These are the choices behind it.

**Intersect, and do not join.** A thief can add removals, and get honest devices to sign keeps for those. No rule can tell his removal from the owner's, so one more removal must never allow more.
The intersection is taken on the graph of hashes. By numbers alone it would be a pure function of the acts, but a branch from an old copy has low numbers too.

**Not every removal may bind.** If all did, a late, backdated removal from an old copy would hold everything that the phone ever wrote. If only those that count did, the thief would switch the
owner's off by removing the owner's device. So a removal is set aside only if removals that count put it too late, and a better one exists. That is one round of an alternating fixed point.
More rounds would set more aside, at a cost that the thief chooses; fewer set aside only means more held. A [renewal's cut](bugs/S1-a-renewed-disk-sets-aside-its-own-removal.md) sets none aside.

**A keep answers one removal.** I first meant a keep to name all the removals whose bounds already had the edit. That launders: a bound can have it through a thief's keep that later falls.

**Who is paired has not changed.** Admissions still need every cut. So old and new releases agree on members, except after a [missed recovery](bugs/S2-removal-misses-a-recovery.md) or a [void repeat](bugs/S2-paper-key-removes-the-thiefs-victim.md).

**Having erased is no argument.** The late keep is gone. That costs the honest case, a remover that is away for a week with its removal unsent, where one late edit spoils a checkpoint that has everybody's work.
The simulator found the parts of the answer one by one: arrival times for erased edits, copies of genuine values, repeated purges, and last the attic.
Demoting the late edits inside the snapshot would avoid the holes. I did not try it: a snapshot has lost what they purged, so devices would disagree with a replay and raise `disputed`.

**Stores of 49c67af.** Judging their erased checkpoints anew would hold a whole vault for one old edit. Marking new removals, and reading unmarked ones by the old rule, fails because the thief picks his own program.
So each device signs, once, a keep for what its erased checkpoints had applied, unless the remover is known not to have gone along.

**The remover's clock** was compared in one place, and keeps were reconsidered at every upkeep. Allowing for a slow one was [tried and undone](bugs/W5-slow-remover-holds-a-synced-edit.md).
