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

**The price.** Whoever has the paper key and a backup can now open that writer's letters with no trace. Before, he had to use the paper key, which every device announces. Any way for a recovery to read a slot alone has this price, since he has all that the owner has.

| Option | Why not |
|---|---|
| Seal each deposit to the paper key too | It would reach every lost device's slots. But it adds a reader to each envelope, and the price would be every device's letters. Reasoned |
| The backup also has the writer's earlier keys | Their slots may be a thief's, and the writer has read them once. A draft did this |
| Every device reads a removed one's slot, and holds what is there | It stores edits on a removed key's word, against the second promise, and does nothing if no other device is left. Reasoned |

**Tests.** All four cases of `TestARecoveryFromABackupReadsWhatItsWriterHadLeft` failed before, and so did 6 seeds of 6 of the scenario `a-recovery-from-a-file-reads-its-writers-slot`.

## What is left, as a limit

If no folder and no backup has the writer's keys, nobody reads its slot once it is removed. That is a lost device with no backup of its own, or a disk that is put back to before it took those keys. A device that syncs before the removal gets the edit.

The remover has the same bytes as if the device had been stolen, and the slot the same as a thief's. It takes the side of the second promise. It could avoid the loss only by reading the mailboxes before every removal, and a thief may be waiting for that.
Filing this as a limit fixes nothing, and the argument has had no second reader. The simulator's check `authentic` holds the safe side in every run.
