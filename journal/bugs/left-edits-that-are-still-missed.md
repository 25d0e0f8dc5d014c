# Left edits that the random check still sees lost or missed

State: fixed

**How it showed.** [The simulator's check](../checking-left-edits.md) found these on fresh seeds, after the sweep and the list of sites. None has been tried on the real programs. The causes are read from the shrunk scripts, and are guesses.

| Scenario | Harm | Likely cause |
|---|---|---|
| `a-removed-devices-copy-leaves-an-edit-after-the-sweep.txt` | `sync` succeeds without it | A sweep reads each slot once, since a thief could write for ever. Word of a removal is addressed to the removed keys, and this copy has taken others |
| `last-copy-is-down-during-a-recovery.txt` | Not read, in silence | Two emptied mailboxes of three count as read, since the new device has not seen them lose data |

**What was tried.** Three more were [mended in the sweep](../every-device-sweeps.md), and are now scenarios: `second-recovery-from-one-backup`, `restored-to-before-the-place-moved` and `move-beside-a-keyless-left-edit`. In the last, the move is now refused.
Four that began with a restore were mended by [the rule for a device's own slots](../own-slots.md) and by [keeping confirmed pages](../a-confirmed-page-stays.md).
The two in the table were mended last: [the copy](an-edit-is-called-left-where-nobody-reads.md), and [the emptied mailboxes](a-sweep-ends-too-soon.md).
