# A restore that crosses a purge

**Decision.** The restore carries the values with it, as [reserves](../docs/records.md#reserves), and they come back held. The purge, its checkpoint and its erasure do not change.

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
