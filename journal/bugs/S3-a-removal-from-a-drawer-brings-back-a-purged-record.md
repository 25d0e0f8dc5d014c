# A purged record returned after a removal from a device that was far behind

State: fixed

**Found by** a model tester (the core), in `removal-from-a-drawer-brings-back-a-purged-record`. It takes no thief, backup or wrong clock.

**How it showed.** A laptop pairs a phone, which saves one password. The laptop purges a record, and a locked NAS erases. Weeks later a tablet that was in a drawer removes the lost laptop before it syncs.
That suspends the phone, whose edit spoils the laptop's checkpoint. The purge applied, and yet the record was back on both devices, with no warning and nothing held.

**Cause.** The snapshot's values are copied on its author's word. Purges were repeated only by a device that had merged them itself, which a locked one never has. A snapshot shows a purge only as an absence, and not whose it was.

**Fix.** There are two parts.

- A checkpoint's header tells the latest purges under it, each by its edit and the IDs of its changes (`toldpurges.go`). If the checkpoint is spoilt, a purge is repeated if its edit applies, every checkpoint on whose word it may rest applies,
  and the snapshot lacks what it names. The copy follows all of those, so it is held if one stops applying.
- For a record that the snapshot has seen and lacks, and that no such purge explains, [a delete is held](S3-pairing-again-drops-a-purge-that-it-cannot-prove.md) once the edits are given up (`spoiltpurges.go`).
  That covers a checkpoint by 49c67af or by the suspended device, and purges for which the header had no room. Reads then warn. Nothing is held if every edit that may be the purge is a late one.

**Wrong at first.** The second part alone: the record was still there, with a warning. It cannot be applied, since a suspended device's purge leaves the same absence.

**Tests.** The scenario `purge-under-a-checkpoint-invalidated-from-a-drawer`, `TestAPurgeThatItsSpoiltCheckpointTellsOfIsRepeated` and `TestAPurgeThatMayHaveBeenGivenUpIsHeldAsADelete` failed before.
`TestASuspendedDevicesPurgeIsNotRepeated` and `TestASuspendedDeviceCannotPutItsPurgeDownToAnother` guard the thief's side.

**Changed tests.** The simulator's model looked up the empty text of a held removal as if it were a value, and found the last purge of any record under it. It then blamed a purge of `bank` for a value of another record (`--tangles --seed 7024`).
`seen` now passes over the empty text, which no script saves.

**Cost.** A checkpoint's header grows by about 130 bytes for each purged record, up to 4 KiB, under a new optional key that 49c67af ignores. It keeps when and by whom those purges were made, but nothing of the records.
The held delete is [listed under whoever may have purged](S1-a-thiefs-purge-is-held-as-the-owners-delete.md), and may repeat a thief's purge; accepting it only moves the record to the trash. Time: not measured.
