# A vault in which an earlier release erased too early can still lose an edit, or show an old password

State: limit

**Found by** a model that [checked the changed tests](../changed-tests.md#agreement-exact-cuts-and-the-roll). Several bugs were closed when [erasing by agreement](../erasing-by-agreement.md) took their cause away, and their scripts became
plain scenarios. Eight of the nine still fail if their devices erase by the old rule and are upgraded only then. None was tried on the real programs.

**How it shows.** Before the upgrade, a device heard only a removed one for a week or more, and erased to a checkpoint that the removal invalidates. The removal arrives after the upgrade.

| Script, as it was in `lab/sim/known` | What happens | Seeds that fail, of 10 | First filed as |
|---|---|---|---|
| `upgraded-after-a-thiefs-purge` | An edit that the thief purged is lost, after six weeks | 10 | [S1](S1-after-erasing-too-early.md) |
| `upgraded-without-an-own-edit` | A device no longer shows an edit of its own | 6 | [L11](L11-weeks-beside-a-removed-device.md) |
| `upgraded-while-locked-beside-a-removed-device`, `upgraded-while-locked-beside-a-thiefs-purge` | The last password is held, and the one before it shown | 10 each | L11 |
| `upgraded-with-a-line-that-a-purge-broke` | A replaced password is in conflict with the newest | 5 of 5 | `--tangles --midway`, seed 73000185 |

Two more brought back a purged password, and [are fixed](L11-a-purged-value-returns-with-a-repair.md), as are [two that showed an edit as local-only](H3-edits-that-a-peer-has-stay-local-only.md). Under a stored snapshot with ten old values, a replaced value can return in a conflict, which is [a limit](S1-a-locked-device-has-no-lines.md) unless it was the record's first.

**Cause.** In every row the earlier release had erased the edit and, 30 days later, deleted the attic that had it. A device that is upgraded before that [now keeps the attic](L11-the-attic-expires-after-the-upgrade.md).
In the first row nothing is left of the value. In the others it is left only in a removed device's snapshot, which the device never confirmed: it was locked, or in the second row had crossed a gap.

**This is a limit.** Take two histories. In both, D sets `bank` from `old` to `good`, is locked, and for 38 days hears only A, which B has removed.

| | A's snapshot says that D's edit set | Applying that is |
|---|---|---|
| A is the owner's | `good` | right |
| A is stolen | a value of the thief's | a removed device's write, under the owner's name |

At the upgrade D has the snapshot and the edit's link. The link is a hash over a body that was encrypted under a random nonce, which is gone, so no value can be tested against it. No program can tell the two stores apart.
So the value is held under D's name. Reads warn on every device, D raises `contested`, and `held accept --device D` brings it back. If a thief's purge has broken its line, it is then in conflict with the older value.

**The last row** has the same cause. The edits between the two values were only on devices that are gone, and the removed device's purge took their line out of its snapshot.
The last of them may have replaced the older value, or have been saved from a form that was opened without it, or be the thief's own under the owner's name. So it is a guess, and a guess is shown as a conflict.
That one device wrote both values settles none of the three. Those other histories were reasoned, not run. The scenario `upgraded-with-a-broken-line-asks-the-owner` holds the conflict.

Seeds 31100040 and 31100137 of `--thieves --midway` shrink to the first row: the thief purges, and 48 days pass. In the first the lost edit is a delete, so the record is back. They fail in 10 and 5 of 10 seeds,
and in none if the devices are upgraded, or meet, before the attic's 30 days are up.

Seed 31300723 is the first row too. Its whole script passes 10 seeds of 10, with the password back, if the device is upgraded after 33 days, and fails 10 of 10 after 38. By then the earlier release has deleted the attic.
An upgrade in mid-theft showed [a fault of this release](L11-an-upgrade-confirms-a-thiefs-removal.md), which is fixed.

**Not taken.** In the second row the device was unlocked, and could have noted that the snapshot matched the edits which it did have. The script would probably pass, since the simulator runs today's code before the upgrade too. No real store of an earlier release has such a note.

**What to do.** After upgrading a vault from which a device was removed, sync all its devices. On `contested`, run `undo --paper`, and look at `held`.

**Tests.** Those scripts asked for values that no disk had any more, so they could never pass. Filing them as a limit fixes nothing. Each is now a scenario that holds the safe side, which is the alarm and the held value:
`upgraded-after-a-thiefs-purge-raises-the-alarm`, `upgraded-after-weeks-beside-removed-devices`, `upgraded-while-locked-beside-a-thiefs-purge` and `upgraded-with-a-broken-line-asks-the-owner`. The two histories are the scenarios `upgraded-while-locked-holds-the-last-password` and `upgraded-while-locked-beside-a-forged-password`.

**Second reading.** A model that wrote none of this finds that it is a limit. What would part the histories was erased by a program that is already out, so no new format helps, and the value is held under an alarm. The scenario of the first row demands only that alarm.
