# Left edits that the random check still sees lost or missed

State: open

**How it showed.** [The simulator's check](../checking-left-edits.md) found these on fresh seeds, after the sweep and the list of sites. None has been tried on the real programs. The causes are read from the shrunk scripts, and are guesses.

| Script in `lab/sim/known` | Harm | Likely cause |
|---|---|---|
| `last-copy-is-down-during-a-recovery.txt` | Not read, in silence | Two emptied mailboxes of three count as read, since the new device has not seen them lose data |
| `restored-on-a-tight-disk-loses-its-file.txt` | The file is lost, with a doubt | The restored device has no room for the chunks in its own slot, and does not keep them there |
| `restored-peer-answers-for-its-mailboxes.txt` | A peer's `sync` succeeds without it | The answer of a device that is marked as restored stands in for its mailboxes |
| `older-slot-of-a-restored-peer-is-passed-over.txt` | The same, with all servers up | The slot's statement is older than one that the reader has heard |
| `disk-is-put-back-three-times.txt` | The same | Not traced |

**What was tried.** Three more were [mended in the sweep](../every-device-sweeps.md), and are now scenarios: `second-recovery-from-one-backup`, `restored-to-before-the-place-moved` and `move-beside-a-keyless-left-edit`. In the last, the move is now refused. Nothing was tried for the rest.
