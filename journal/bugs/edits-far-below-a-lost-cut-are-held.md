# Edits far below a cut whose tip is lost are held, though the remover had them

State: limit

**Found by** the simulator: seeds 11 to 13 of `cut-tip-never-comes`. 0.5.0 showed the password.

**How it showed.** The remover had over 1,024 more edits of the phone's than any other device, and was destroyed before it had passed them on. The others held all that they had not stated to it.

**Cause.** Below its links, a removal named only the stated tips.

**Narrowed.** It now also names marks, up to 64 with those: each of the next eight revisions above a stated tip, then ever fewer, and some spread over the whole chain.
A device proves what it has as far as its highest mark. All 20 seeds now end with the latest password, where 17 had the one before and 3 none. 0.6.0 reads marks as stated tips.

**Why the rest is a limit.** Edits between a device's highest mark and its own tip are held, with a warning. No removal of a bounded size can end that: for some number it names no revision,
and a device whose tip has that number cannot tell it from a thief's branch. All links in further pages would come behind the removal, as the edits themselves do, and be lost with them. So the device has the same revisions and the same removal whether its last edits lead to the cut's tip or are a thief's branch beside it. It holds them in both.

**Tests.** `TestARemovalProvesEditsFarBelowItsLinksThatNoPeerHadStated`, and `cut-tip-never-comes`. The scenario `cut-tip-never-comes-between-marks` requires the warning, and that one `held accept` brings the password back everywhere. It replaces a script that wished for the edit to apply.

**Cost.** Up to 64 references in the removal of a device with over 1,024 revisions.

**Second reading.** A model that wrote none of this finds that it is a limit. A device with only the start of a chain needs a hash from that start, so a removal would have to grow with the chain. Holding is the safe side. The number 1,024 is a choice; that there is one is not.
