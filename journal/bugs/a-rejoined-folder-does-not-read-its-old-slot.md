# A restored folder that is removed and paired again does not read its old slot

State: fixed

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

**Tests.** These scenarios failed 6 seeds of 6 before: `a-rejoined-folder-reads-its-old-slot`, `a-rejoined-folder-reads-a-slot-that-it-never-saw`, `a-rejoined-folder-holds-each-left-edit-once`, `a-folder-that-is-rejoined-before-its-removal-reads-its-slot` and `a-removed-device-keeps-its-left-edit`.
The simulator's check `authentic` [had to allow this reading](../changed-tests.md#a-folder-that-is-paired-again-may-read-its-old-slots).

## A recovery from a backup file

**How it showed.** A laptop leaves an edit for a phone that is off, and is lost. The owner recovers from an older backup, which removes the laptop. The edit lay in the mailboxes for a week, and no device ever showed or held it.

**Cause.** A deposit opens only for its writer and its readers. The new device was neither, and the phone listens to no removed key.

**Fix** (`recovery/backup/slots.go`). A backup has the half of its writer's link key that opens envelopes, sealed to the paper key. The recovered device reads that writer's slots as a folder reads those of its earlier keys, and then erases the key.

**The price.** Whoever has the paper key and a backup can now open that writer's letters with no trace. Any way for a recovery to read a slot alone has this price, since he has all that the owner has.
A second reader, a model, found by reading that the price is larger than was said, and that part of it is older:

- Letters carry edits and grants, and each grant is also for the paper key. So he reads later passwords, and any recorded traffic of that writer, with values that were purged before the backup.
- The same key proves an envelope's sender. He can write letters in the writer's name, and to the writer in any peer's, though he can sign no statement or edit in them.
- A head with parts is sealed to the paper key too, and has the key of its parts. So the paper key and any copy already opened every device's backlog.

| Option | Why not |
|---|---|
| Seal each deposit to the paper key too | It would reach every lost device's slots. But it adds a reader to each envelope, and the price would be every device's letters. Reasoned, and wrong for a head with parts, which has that reader |
| The backup also has the writer's earlier keys | Their slots may be a thief's, and the writer has read them once. A draft did this |
| Every device reads a removed one's slot, and holds what is there | It stores edits on a removed key's word, against the second promise, and does nothing if no other device is left. Reasoned |

**Tests.** All four cases of `TestARecoveryFromABackupReadsWhatItsWriterHadLeft` failed before, and so did 6 seeds of 6 of the scenario `a-recovery-from-a-file-reads-its-writers-slot`.

## What is left

If no folder and no backup has the writer's keys, nobody reads its slot once it is removed. That was filed here as a limit, and [a second reader reopened it](a-lost-devices-left-edit-is-never-read.md).
