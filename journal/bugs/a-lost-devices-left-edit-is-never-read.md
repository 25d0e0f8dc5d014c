# What a lost device had left is never read once it is removed

State: open

**How it shows.** A phone leaves an edit in the mailboxes, and is lost together with the laptop. The owner recovers from the laptop's backup, which removes both. The laptop's left edits arrive held. The phone's never do, and nothing says so.
The same happens when a paired device removes a lost one before it has synced. A model tester saw the first on the real programs.

**Cause.** Only a folder or backup with the writer's own keys reads a removed device's slots.

**Why it is no limit.** It was [filed as one](a-rejoined-folder-does-not-read-its-old-slot.md): the slot looks like a thief's, and a removal cannot wait for a mailbox. A second reader, a model, found that this only shows that the edit must not apply.
The remover could sign first, then read the slot once, and hold what is there, as a folder does for its earlier keys. It has the key, since the deposit is sealed to it, or to the backup's writer.

**Why it is not fixed.** That would let a stolen device's waiting edits in as held, after every removal, and make reads exit 7 until they are discarded. The simulator's check `authentic` forbids it today. It is a choice between that and this loss, and was not tried.

**What to do.** If a device is lost and not stolen, sync before you remove it. In a recovery, name it with `--keep`, sync, and then remove it.

**Test.** `lab/sim/known/a-recovery-misses-another-lost-devices-slot.txt` is expected to fail.
