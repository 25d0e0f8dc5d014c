# S1. What a device erased too early does not always come back whole

State: open

**Found by** the simulator, with the fix for [S1](S1-removed-device-edits-apply.md) in place: `--thieves` seeds 266, 1058, 3329 and 3850 of 4,000, `--tangles` 793, 3358 and 3362, and `--upgrades` 2826.
The fix brought these in. Before it the same histories ended with the thief's edits applied, which is worse.

Each needs a device that has erased to a checkpoint over a removed device's later edits, as a rule after a week without hearing the remover. That device raises `contested`. No late edit applies in any of them.

| How it shows | Cause | Script in `lab/sim/known` |
|---|---|---|
| A replaced password is back, in a conflict with the current one where I looked | The late edits that linked the two are erased, and a copy of a held edit that has been replaced is not written. By reading, not confirmed | `older-value-beside-a-copy`, `older-value-under-a-late-edit` |
| A held value that a later held one replaced is not listed | The salvaged change is known without it, and only a copy that applies completes one. By reading | `held-edit-under-a-held-one` |
| Values from version 1 are held, and older ones shown | Copies and the attic bring back edits, not seals. It may also be the model; not diagnosed | `seal-erased-too-early` |
| A held purge that has nothing left to purge is listed by a replay and not by a device, or a locked device does not warn of it | It repeats a purge, and its signer was removed. Not diagnosed further | `repeated-purge-is-held` |

**Tried.** Copying replaced edits that apply cured the commonest kind of the first row (`taken-back-from-the-attic`). There was no time to try the same for held ones.
The cure for all of them is probably to send what comes from the attic as the original revisions, before the holes are given up, and not as copies.

**Other failures of `--thieves`** in those 4,000 seeds, not diagnosed: 768 (`fork`, on a device whose removal has just been voided), 2379 (`granted`, in the step of an overruling), 1615 (a value in the trash that its deleter had not seen),
and 3791 and 3861 (`stale` on the thief's own devices, beside his wrong clock). None is `late-edit`.

Seeds 4001 to 10000 then gave 13 failures, again none of `late-edit`: five `revived`, three `stale` on the thief's devices, one `fork` and four `lost-edit`. One of those four is the second row. In the other three (6075, 8836, 9562)
a device hears only the thief for five weeks or more, so that an edit which he had replaced or purged there has left its attic too. That edit is lost. No rule can prevent it while purges must end: until it hears, he is a paired device.
