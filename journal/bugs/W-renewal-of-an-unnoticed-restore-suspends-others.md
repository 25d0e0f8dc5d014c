# Renewing a disk that was put back, before it has synced, suspends the devices paired since

State: fixed

Found by a model tester (the operator's tools).

**How it shows.** A whole disk is put back, with the second copy of the head, so the device cannot know. The owner runs `renew` or `recover --keep-others` before any sync. Devices that it had paired since the copy
are suspended, their edits are held, and a server list that it had set is undone. Nothing is lost: the devices say so, `devices approve` brings them back with their edits, and `servers set` the list.

**Cause.** As in [the case that the device can notice](W-recovery-of-a-restored-folder-suspends-others.md), the old identity is removed with a cut that lacks its forgotten acts.

**A fix that was undone.** A peer listed in a keep the pairings and server lists that it had stored before the cut, by the earliest time that the new identity's statements proved. The folder then approved those devices and set that list again, unasked.
That [approved a thief's machine](S2-a-renewal-approves-a-thiefs-machine.md), even with right clocks. (A forgotten act was first known by a number above the cut's. The renewal itself uses that number again.)

**Why they stay suspended.** A pairing that the disk has forgotten, and one that a thief made with a copy of its keys, are the same to every device, whenever they were made. Only the owner knows, and `status` names the device and `devices approve`.
Letting a keep count by itself would let a stolen locked device admit.

**Tried: syncing first.** The tester's script for the undone fix was run with a `sync` before the `renew`, on the real programs. The thief's machine stayed paired, his password applied, and he read the next one, with no alarm.
The folder takes in whatever its old keys have signed, and its cut then lists that. Refusing until a peer has been heard has the same end, and also stops the renewal of a device whose peers are gone.
So each way of sparing the forgotten phone spares the thief's machine. Suspending both and asking the owner is the cautious side.

**Since [exact cuts](../exact-cuts.md#why-devices-remove-does-not-sync-first)** the command `renew` does sync first, and names the pairings and edits that this brings, because the disk's forgotten edits would now be held too.
[So does `recover --keep-others`](W-a-recovery-holds-its-own-synced-edits.md). What is described above remains for `--no-sync`, for `--keep`, and for an owner who goes on after the warning that nobody has answered.
That is a limit: the device then has no byte that tells his pairing from a thief's.

**Fix.** The library's `Renew`, and so an app's, still signed with no sync and no question. It is now refused unless the device has synced since it was opened, has no peer, or `PlanRenewal` has said what fell short. `RenewAnyway` insists.

**Tests.** `TestRenewingADiskThatWasPutBackLeavesTheOthersPaired` failed before. The scenarios `renewed-after-an-unnoticed-restore` and `recovered-after-an-unnoticed-restore` insist, offline.
They used to ask that the phone stay paired. They now require that all list it as suspended and warn, and that the owner's approval brings back every edit.

**Cost.** An app that renews offline must call `PlanRenewal` first, or `RenewAnyway`.
