# A device that waits for approval is not found

State: fixed

**Found by** a model tester (the core's last fixes): `removing-the-lost-sponsor-drops-a-waiting-device` and `paper-removal-of-a-waiting-device-is-not-found`. Both came with [the wait for approval](S4-a-removal-that-the-backup-lacks.md).

**How it showed.** After `recover --backup --keep-others`, the owner removed his lost laptop before he approved the tablet that it had paired. The tablet vanished from `devices`, `devices approve` did not find it, and `sync` exited 0 without its password.
Also, `devices remove --paper` did not find a device that was listed as waiting.

**Cause.** A device waited only while its admission would still have paired it, and a removal of its sponsor voids that. `Overrule` looked only in the roster, which lacks such a device.

**Fix.** A device waits until it is a member, or a removal reaches it or its earlier keys. Each of the three verdicts first stores its admission. If that leaves it suspended, `devices approve` goes on to sign an approval, as for any suspended device.

**Tests.** `TestADeviceStillWaitsAfterItsSponsorIsRemoved` and `TestThePaperKeyRemovesADeviceThatWaits` fail without the fix. `TestARemovedSponsorUnderANewNameDoesNotWait` guards the other side.

**Cost.** Removing a stolen device no longer clears the list of those that it had paired and that wait. `sync` fails until each is removed.
