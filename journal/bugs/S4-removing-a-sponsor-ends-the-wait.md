# Removing the lost sponsor lets in a device that should wait for approval

State: fixed

**Found by** a model tester (the fixes to the wait for approval): `removing-the-sponsor-lets-a-recovered-device-in` and `approval-lets-in-what-the-approved-device-removed`. The second came with [the fix that keeps a waiting device listed](S4-a-device-that-waits-is-not-found.md).

**How it showed.** After `recover --backup --keep-others`, the owner removed the lost laptop. A removed tablet that had once run `recover --keep-others` was then paired with no approval, and read the new password.
So was a watch that an honest tablet had paired and removed, once the owner approved that tablet.

**Cause.** [The wait](S4-a-removal-that-the-backup-lacks.md) asked who vouches for a device now, and a removal of the sponsor changes that. The tablet's first admission no longer counted, so it was not judged, and the paper key's admission of its new keys passed on the strength of it.
An approval became the honest tablet's voucher, so that seemed to descend from the recovery, and all that it had ever signed was believed.

**Fix.** Every admission or approval of a stranger's chain that is not stored is judged, whether it counts or not. Only admissions make a signer a descendant of the recovery. No message or stored form changes.

**Tests.** `TestRemovingItsSponsorDoesNotLetInARecoveredDevice` and `TestAnApprovalDoesNotLetInWhatTheDeviceHadPaired` fail without the fix.

**Cost.** An honest device waits for `devices approve`, or for a peer that knows it, in two more cases: its sponsor was approved and has not answered; or its first admission is void, and another device has approved it or the paper key has recovered it.
One that was recovered is listed under its first name and ID.
