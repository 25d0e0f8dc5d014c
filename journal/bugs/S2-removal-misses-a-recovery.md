# S2. A removal that has missed a recovery leaves the device paired

State: fixed

**Found by** a model tester (removals), as a variant of `stale-removal-holds-renewed-phones-edits`. 49c67af has it too.

**How it shows.** The phone has run `recover --keep-others`, and is then lost. A laptop that has not heard of that runs `devices remove phone`, and says that it is removed. The phone stays paired, reads new passwords, and its edits apply. There are notices, and no alarm.

**Cause.** The removal names the old identity. The new one is admitted by the paper key, and nothing signed says that it is the same folder.

**Fix.** The recovery's admission names the device whose folder it was (field `4`). A removal of that device or an earlier one, whose cut does not list the next admission, removes the new device too, on every device that holds both, locked or not.
Its edits are judged as the old identity's would be. It is sent a dismissal, and its folder counts as lost when it is paired again.

Two things keep a removal from undoing a recovery that the owner meant. One that removes all others names no device. Nor does one on a device that knows it is removed, so recovering once more always works.
At first a recovery with a later time than the removal stood too, [which trusted a clock](S2-a-recovery-outlives-a-removal-by-its-clock.md).
Faults of this fix that are mended: [a copy could undo a recovery](S2-a-copy-undoes-the-owners-recovery.md), [the alarm could be missing](S2-an-outlived-removal-raises-no-alarm.md) or [be ended by a renewal](S2-a-renewal-ends-the-outlived-alarm.md),
[the owner's crossing removal was ignored](S2-a-carried-removal-silences-the-owner.md), and [the paper key could remove the device that used it](S2-overruling-old-keys-removes-the-own-device.md).

**Not chosen.** Relying on a second removal by the remover. It may be locked or gone when the news comes, and the others would go on writing for the thief.

**Tests.** The scenarios `removal-misses-a-recovery`, `removal-misses-a-recovery-unseen`, `removal-misses-a-chain-of-new-keys`, `recovery-after-an-unheard-removal` and `rejoin-after-a-missed-recovery`.

**Changed tests.** The model takes such a removal from the product's reading of acts, as it does void ones. `late-edit` does not depend on that, and fails without the fix.

**Cost.** 18 bytes in the admission. A recovery by 49c67af names no device, and 49c67af takes the new device for paired [until a removal names it](S2-the-last-release-feeds-a-recovered-thief.md): upgrade every device.
