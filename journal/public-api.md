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

## Files, passwords and codes

A model that built an app from `go doc` alone could pair, list and save, but could not import, export, show a one-time code or make a password: those were internal.
Its "add a login" used `Put`, which at a taken path replaced that account's name and password and kept its one-time-code key.

| Option | For | Against |
|---|---|---|
| Move the four packages out of `internal` | no new code | the stash, the size estimates and the JSON document become promises; the steps around them, such as trying an export on the importer, stay in the command, and each app writes them again |
| Methods of `Vault` | one package | the readers import the library for `Entry`, so that is a cycle; every app would link them |
| **One package, `kit`, in front of them** | four entry points; the command's steps moved there, so they exist once | one more layer of names |

`Add` is a method and not a value of `Change.Base`: `NoRecord` already means "the path was free when I looked", and must save a conflict, not refuse.
The daemon's rows `import-file` and `export-file` carry a file whole, since a client that speaks JSON has no stream. The command still reads and writes files in its own process.
