# A restore that crosses a purge

**Decision.** The restore carries the values with it, as [reserves](../docs/spec/records.md#reserves), and they come back held. The purge, its checkpoint and its erasure do not change.

The purging device may have erased the values before it hears of the restore, and the restoring one may be locked or lost when the purge arrives. Only the restore itself is sure to reach every device.

| Way | Why not |
|---|---|
| Empty the trash in two steps: hide, then purge once every peer has heard | The second step needs an unlocked device, so a locked fleet would never erase. It must also come after seven days, and then crosses a restore as before. `purge PATH` would keep the bug |
| A purge yields where the values are still there | The records would depend on what a device has erased, and two releases would dispute each other's checkpoints |
| The restoring device writes the record again when the purge comes | It must be unlocked then, or must not erase until it is. If it is lost, so is a restore that was synced |
| [Spares](bugs/L8-emptied-trash-wipes-a-restored-record.md): the values again, under their own keys | Tried, and undone |

Reserves differ from spares where those failed:

| Fault of spares | With reserves |
|---|---|
| 49c67af showed a replaced password | It does not know the key, so it merges it and shows nothing. Both releases have the same live writes, and so the same digest |
| A thief's password applied under the owner's name | A reserve never applies by itself. A removed device's restore is held, and its reserves are not even listed |
| Undo, history and accepting each needed a rule | They see no reserve while the field has a write |
| A restore was never synced | It names only attachments that the device has |

The price of holding is one command, `held accept`. Applying would need proof of who wrote each value, and after the purge there is none.

## Old values

Reserves first covered only what a record shows, so a crossing purge [took its history](bugs/L8-a-crossed-restore-loses-old-passwords.md). These ways were reasoned, and only the last was built.

| Way | Why not |
|---|---|
| A purge yields to a restore, now that releases do not sync | Stored checkpoints were merged by the present rule, and would be disputed. The purging device may also have erased the values |
| Plain reserves for old values too | They would be held, and accepting them all would put every old password in a conflict |
| One write that lists the values with their dates and authors | A value may fill a write by itself |
| **One change for each value, dated by its own header, that only the history lists** | It does not say who wrote the value, so the history names the restoring device |

The danger of a reserve that is never held is that nobody sees it: a purged password could stay in the snapshot of a record that is not listed. So a delete drops past reserves, and a record that has nothing else is listed.
