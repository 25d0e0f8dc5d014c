# The paper key did not bring a left edit

State: fixed

**Found by** [the simulator's check of left edits](../checking-left-edits.md). None was tried on the real programs. In each the owner did what the doubt said, and the edit was lost all the same.

| Seed | Story | Cause | Now | Scenario |
|--:|---|---|---|---|
| 10017 | C is put back to before a removal that only a lost device knew. It pairs a device, which removes it | C parked its own edit and deposited it again, without the paper key's grant that had lain beside it. Nor did a reader fetch a grant for parked pages | Both do | `restored-to-before-a-lost-devices-removal` |
| 21496 | C is put back, and removes its last peer | The edit's grant came from C's own slot without its parents. It was parked, and dropped when the wait ended | A parked grant is kept like a swept one | `a-parked-grant-opens-a-left-edit`, which failed in 3 seeds of 80 |
| 20337 | C takes new keys after its backup, leaves an edit, and is lost. The recovered device copies that slot, and the paper key opens the copy | The copies are opened before the recovery removes anybody. So the edit's author descended from a paired device, and was expected to bring it. The copy was then dropped | The paper key holds every edit whose author its recovery does not keep | `the-paper-key-holds-a-strangers-edit` |

**Cost.** A parked deposit is 1.6 kB larger. If the writer of a copy is in use after all, its edits are held until it has brought them itself.
