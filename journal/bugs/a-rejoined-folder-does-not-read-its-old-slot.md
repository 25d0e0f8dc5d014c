# A restored folder that is removed and paired again does not read its old slot

State: open

**Found by** a model tester, on the real programs.

**How it shows.** A laptop changes a password while the phone is off, and `sync` says that it is left for the others. The laptop's disk is put back. The phone's first command is `devices remove laptop`, and it then pairs that folder again.
`join` says that the folder brought no edit, and the password is on neither device. Without the restore it is held.

**Cause.** A removal is signed before any mailbox is read, and nobody reads a removed device's slot. `renew` and `recover` [go back for theirs](../a-slot-is-left-only-when-all-is-kept.md), but `join` starts a new store, which gets neither the old link key nor a note of its slots.
A recovery from a backup older than the edit loses it likewise, and has no such key at all.

**Why it is not fixed.** The new store could inherit both. But another device removed those keys, perhaps for a theft, and the simulator's check of what may be stored on a removed device's word would have to allow it. That needs a second reader.

**What to do.** A restore needs no new pairing. If you do remove such a device, and it was not stolen, run `sync` first on the one that removes it.

**Test.** `lab/sim/known/rejoined-after-a-restore-loses-its-left-edit.txt` fails 300 seeds of 300, and none without the restore.
