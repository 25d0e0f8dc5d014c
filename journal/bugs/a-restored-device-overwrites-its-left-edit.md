# A restored device writes over the edit that it had left in the mailboxes

State: fixed

**Found by** a model tester, on the real programs. Release 0.6.0 lost the edit too.

**How it showed.** Back up a laptop's disk, and sync any one edit. With the phone off, change a password; `sync` says that it is left for the others. Put the disk back, and sync.
The password is on no device, and the phone's `sync`, `get` and `backup` exit 0.

**Cause.** The laptop read its own slot before writing there, but the edit's parent was only on the phone. So it skipped the edit, took the slot for read, and checked in over the only copy.
The scenarios had missed it, since their backups always had the parent.

**Fix.** The revision is parked, and goes back into the slot. [The design](../a-slot-is-left-only-when-all-is-kept.md) has the options and numbers.

**Three faults of that fix.** A locked device kept the doubt `no-key` for such an edit after a peer had brought it and its key (`TestALockedDeviceEndsTheDoubtOfALeftEditThatAPeerBrings`). A copied device ended the parking after its step's upkeep, so a read could come before the held copy (`a-parked-edit-is-handed-over-at-once`).
And the wait for the parent ended after seven days by the clock, at the first peer's answer. An edit was then held although another peer had its parent (`TestNoClockEndsTheDoubtOfAnEditThatItsOwnSlotAnnounced`).

**Another way,** found by trying ten things that a disk can forget against five things that its owner does next: the disk goes back to before it knew any of its present peers. A writer opens its own head only through a reader that it knows, so it could not read the slot, and wrote over it or abandoned it.
A head that offers parts is now sealed to the paper key too, for 48 bytes. Sealing it to the device itself would have made it look like a running copy's letter. Refusing to write would have let one bad head close the mailbox for a week.
The two scenarios `a-disk-that-has-forgotten-every-peer-...` failed 5 seeds of 5 before.

**What is left.** A device that knows of no peer holds such an edit, and has nobody to deposit it for. If it is put back again before it meets one, the edit is lost, as any local-only one is. [That has since been mended](a-confirmed-edit-dies-with-its-holders.md).

**Tests.** `a-left-edit-whose-parent-only-a-peer-has`, and the other scenarios named `a-parked-edit-...`. Each failed before.
