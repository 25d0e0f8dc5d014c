# Left edits are missing, with the doubt `no-key`, after both devices are put back

State: open

**Found by** the harness of [restores on real programs](../a-slot-is-left-only-when-all-is-kept.md), in one run of 18.

**How it shows.** Two devices are each put back and run `renew --no-sync`, one of them twice. In the end five records that had been left are neither shown nor held on the first device. The second keeps the doubt `no-key` and exits 7, also after the paper key was used on the first.

**Cause.** Not traced. A guess is that the edits are on the second device, and that their key's grant was confirmed and then forgotten by both. That would be the limit of an author and a reader that are both put back. The paper key was not tried on the second device.

**What to do.** After a restore, sync, and take no new keys. Keep the folder that has the doubt.

**No test.**

## A later sweep, at 0eb50250

Fresh seeds on the real programs, with the same harnesses. They follow the product's next steps, and count a held edit as present.

| Harness | Runs | Ended with a loss | Did not settle |
|---|--:|--:|--:|
| Left edits, where only one device is ever put back | 103 | 0 | 0 |
| Left edits, where any may be | 69 | 5 | 1 of those |
| One mishap at a time | 100 | 0 | 3, each with the doubt `unopened` |

In four of the five (61111, 61112, 61216, 61230) the author and at least one device that had synced were both put back. In the fifth (61056) the harness names only the author, but the story shows the other device syncing twice and then being put back too.
So all five may be the limit in which the restores erase every copy. That was not proved for any, since the harness does not record when a slot was emptied.
