# An edit waited if its reader removed the keeper

State: fixed

**Found by** a scenario that was written with [the keeper](../one-keeper.md), which brought it in.

**How it showed.** A device is 32 KiB or more behind. The laptop keeps that backlog in the mailboxes, and the phone adds an edit, which `sync` calls left. The device that is behind then removes the laptop before it has synced. It did not get the phone's edit until the phone, or another holder, had synced again.

**Cause.** The edit builds on revisions that only the laptop's deposit has. Nobody read a removed device's slot, and its revisions count only with a paired device's pin.

**Fix.** When a peer's deposit has no more to give, and its statement names revisions that have not come, the reader fetches the pages of past members' slots into memory (`sync/exchange/orphans.go`).
It stores only those to which a paired peer's signed statement leads by hashes, through the same gate as that peer's own letters. So the removed key adds nothing that the peer would not have sent itself, and its edits past the cut are held as ever.

| Option | Why not |
|---|---|
| Every author uploads the backlog | That is the 8 MB for each save that the keeper ended |
| Read only the slot that a head names as its keeper | An author also relies on a deposit that already has its edit, and then names nobody |
| Let the author name the keeper's pages | Each device groups them by its own log, and the hashes of the revisions already say enough |

**What it costs.** One more read in a connection, only while a peer's deposit falls short and the box has a slot of no peer's. A thief can make a reader fetch up to 32 MiB in vain.
He can also empty the slot. The reader then knows that it is behind, as when a mailbox withholds it.

**Tests.** `supplier-is-removed-by-its-reader` failed before. `supplier-is-removed-with-a-later-edit` holds that nothing else comes in, and `supplier-is-removed-by-its-reader-who-waits` the safe side when the pages are withheld. No test has the second row of the table.
