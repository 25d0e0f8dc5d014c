# A restored folder that is removed and paired again does not read its old slot

State: open

The case that was found is fixed. What stays, below, has no test.

**Found by** a model tester, on the real programs.

**How it showed.** A laptop changes a password while the phone is off, and `sync` says that it is left for the others. The laptop's disk is put back. The phone's first command is `devices remove laptop`, and it then pairs that folder again.
`join` says that the folder brought no edit, and the password is on neither device. Without the restore it is held.

**Cause.** There were two. A removal is signed before any mailbox is read, and nobody reads a removed device's slot. `renew` and `recover` [go back for theirs](../a-slot-is-left-only-when-all-is-kept.md), but `join` starts a new store, which got neither the old link key nor a note of its slots.

**A wrong guess** was that this was all. With the key and the note inherited, the script still failed. Its trace showed that the laptop, on hearing of its removal, had already emptied its slots: a device that is not paired reads nothing there, and plans nothing.

**Fix.** A device that is not paired keeps its parts, and goes on offering them. A new store inherits the old link keys and their slots, and reads those once it has joined, by the code that `renew` uses. So the edit is held, at the first `sync` after `join`.
A slot whose counter the old store had accounted for is passed over, so a folder that was never restored fetches no page.
A draft kept one such counter for all mailboxes. A disk that is put back unnoticed can count past it in another mailbox, so each has its own (`a-rejoined-folder-reads-a-slot-whose-counter-it-has-used-again`).

| Option | Why not |
|---|---|
| The remover reads the slot | Each removal of a stolen device would then store the thief's edits on a removed key's word, with nobody to say that the folder is the owner's again |
| A removed device writes nothing over a slot with parts | Word of crossed removals goes by that slot, and would wait a week |
| A removed device writes to a second slot | Home has 64 slots for every device that the vault has ever had |
| Hold only copies, and store no original | The slot may have the only grant of the edit's key, and that must be stored as it is |

**What stays.** A recovery from a backup file has no link key of the lost device, so it reads none of its slots. Nor does a disk that is put back to before it had the keys that wrote them. In both cases a device that syncs before it removes those keys gets the edit.

**Tests.** These scenarios failed 6 seeds of 6 before: `a-rejoined-folder-reads-its-old-slot`, `a-rejoined-folder-reads-a-slot-that-it-never-saw`, `a-rejoined-folder-holds-each-left-edit-once`, `a-folder-that-is-rejoined-before-its-removal-reads-its-slot` and `a-removed-device-keeps-its-left-edit`.
The simulator's check `authentic` [had to allow this reading](../changed-tests.md#a-folder-that-is-paired-again-may-read-its-old-slots).
