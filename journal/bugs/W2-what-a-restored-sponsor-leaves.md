# A restored sponsor still makes `sync` exit 0 when behind, or 7 when in step

State: open

**Found by** a model tester (the last fixes): `a-newcomers-recovery-ends-the-restored-warning` and `a-restored-founder-fails-every-old-descendants-sync`. The second is a regression of 04191f2. Neither loses data.

**How it shows.**

- A laptop knows that it is restored, and the tablet with the newer password is off. The laptop pairs a phone, and the phone runs `recover --keep-others`. That ends the laptop's `restored`. The phone's `sync` exits 0, and `get` prints the old password with no warning.
- A laptop pairs a tablet, which goes into a drawer, and then a phone, which pairs a desktop. Later the laptop's disk is put back; it syncs once and goes off. Phone and desktop hold everything, yet each `sync` exits 7 until the laptop or the tablet is back. `status` shows no cause.

**Cause.** In the first, by a reading, `mayHoldPast` follows an admission's author, which is the paper key here, and not its predecessor. In the second, `KnowsOnlyRestoredSponsor` never asks whether this device was paired before the restore.

**Tried.** [Two earlier fixes](W2-two-newcomers-vouch-for-each-other.md). The later one, 04191f2, stays, because a false exit 0 was worse than a false exit 7. No further fix was tried, for lack of time. An idea for the second: exempt a device that has held a statement of that sponsor's which was not marked restored.

**Tests.** `TestANewcomersRecoveryDoesNotRefillItsRestoredSponsor` and `TestADevicePairedBeforeItsSponsorsRestoreIsNotBehind` are expected to fail. The first checks the laptop's `restored`, and the second the phone's `sync`. The recovered phone's exit 0 and the desktop's exit 7 have no test.
