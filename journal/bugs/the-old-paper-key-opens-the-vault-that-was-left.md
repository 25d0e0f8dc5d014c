# After a move, the old paper key opened `moved-from` and its damaged files

State: fixed

**Found by** a model, as what [an earlier fix](the-old-paper-key-opens-damaged-files.md) left. It was once filed as a limit, since those files may have an edit that nothing else has. A second reader, a model, saw that this shows only that they must be kept.

**How it showed.** The owner replaces the paper key. Until `moved-from` was deleted, whoever had both the old key and this disk read the old vault, and the files kept from a damaged store.

**Cause.** The old store had the grants of its content keys to the old paper key.

**Fix** (`members/keys/left.go`). The move takes those grants out of the store, its spares and the damaged files. The device's own grants of the same keys stay, so its passphrase reads all that it did. The attic is sealed to the old key, but all in it is under content keys too.
A grant is in a signed header, so the stored revision keeps its imprint in place of its empty body. That form is malformed to every peer and recovery. A `moved-from` that an earlier release left loses its grants when the folder is next opened, but its damaged files do not.

| Not chosen | Why |
|---|---|
| Encrypt the folder as a whole to the new paper key | `--dir moved-from` would no longer read it, and it needs a format and a command in two kinds of store |
| Encrypt it under the passphrase | A store is opened before it is unlocked |
| Delete it at the move | It is the net under a fault of the move itself |

**What stays.** A grant with a key that this device was never given, since only the paper key can then read some edit. That key leads to the older ones too. A grant that only the damaged files have stays for the same reason.
A `kept-*` backup from pairing again is a backup like any other, and lasts its 30 days.

**Cost.** `moved-from` can no longer be backed up or recovered. After a `recover` of the new vault, which ends the old passphrase, nothing opens it.

**Tests.** `TestTheOldPaperKeyOpensNothingThatAMoveLeaves` was expected to fail. It now also searches every file in the folder for the grants, and reads the old vault with the passphrase. The stores' suite has the damaged files of both kinds.
