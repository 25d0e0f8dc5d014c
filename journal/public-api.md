# How small can the library's API be?

## The problem
The root package exports 55 functions and methods, and `go doc` lists them by name. A newcomer needs about ten.

## Each call, judged
An app that embeds the library stands in for the `keystead` command, which reaches the vault through this API alone.

| Calls | Count | Needed because |
|---|---|---|
| `Create`, `Open`, `Close`, `Connect`, `Unlock`, `Put`, `Get`, `Synced`, `Status`, `Events`, `Invite`, `Wait`, `Join` | 13 | every app makes them |
| `List`, `Search`, `Inspect`, `Move`, `Archive`, `Delete`, `Undelete`, `EmptyTrash`, `Purge`, `Attach`, `ReadAttachment`, `Detach`, `Import`, `Export`, `Log`, `Undo` | 16 | each is a documented command that no other call can do. Devices share one vault, so an app meets the trash, archive and attachments that another made |
| `Conflicts`, `History`, `Held`, `Choose`, `Discard` | 5 | without them a value that is not shown is as good as lost |
| `Findings`, `Acknowledge`, `Proof`, `VerifyProof`, `RemoveDevice`, `ApproveDevice`, `Renew`, `Backup`, `Recover` | 9 | they are the way out of an alarm or a loss |
| `Lock`, `ChangePassphrase`, `Sync`, `Disconnect`, `NetworkChanged`, `Servers`, `SetServers`, `WriteBundle`, `ReadBundle`, `Doctor` | 10 | a phone app locks, sleeps and changes networks; the others are commands |
| `Paths`, `Done` | 2 | an app could do without: `List` has the paths, and the channel of `Events` closes with the vault |

## Options
None was built.

| Option | Why not |
|---|---|
| Remove `Paths` and `Done` | the changelog has announced both, and the daemon uses both. Users would gain nothing from the break |
| Hide what only the command calls behind an internal package | no call is of that kind, and the bridge would be more code than the methods |
| Group methods, as in `v.Trash().Empty()` | as many calls, more types, and every program breaks |
| One `Apply` for all edits | the same choices move into a struct, where the compiler cannot check them |
| **Chosen:** keep them, and have the package's comment start with the first row and list the rest by task | |

`EmptyTrash` was added in the same reading. Listing the trash and then purging by path erased a record that had been made
or restored in between, and no sequence of the other calls closes that gap.
