# A restored sponsor still makes `sync` exit 0 when behind, or 7 when in step

State: fixed

**Found by** a model tester (the last fixes): `a-newcomers-recovery-ends-the-restored-warning` and `a-restored-founder-fails-every-old-descendants-sync`. The second is a regression of 04191f2. Neither loses data.

**How it shows.**

- A laptop knows that it is restored, and the tablet with the newer password is off. The laptop pairs a phone, and the phone runs `recover --keep-others`. That ends the laptop's `restored`. The phone's `sync` exits 0, and `get` prints the old password with no warning.
- A laptop pairs a tablet, which goes into a drawer, and then a phone, which pairs a desktop. Later the laptop's disk is put back; it syncs once and goes off. Phone and desktop hold everything, yet each `sync` exits 7 until the laptop or the tablet is back. `status` shows no cause.

**Cause.** In the first, by a reading, `mayHoldPast` follows an admission's author, which is the paper key here, and not its predecessor. In the second, `KnowsOnlyRestoredSponsor` never asks whether this device was paired before the restore.

**Fix.** A device's source is now its folder's earlier keys if it has any, and only otherwise its sponsor. And a device that knew its sponsor before the restore is not taken to be behind.

**Which devices knew it before.** An earlier reading by a model proposed: any that has held a statement of the sponsor's without the mark. By my reading that brings back a false exit 0, since a restored disk can pair a device before it notices, and its statements have no mark until then.
I first took only a device that has seen the sponsor's frontier go back. The test still failed; by a reading, the sponsor had fetched its lost edit from a deposit before it wrote its own.
So an unmarked statement in a *deposit* counts too. A device deposits only in a mailbox that it has read, and that is also when it stops doubting its own pairings.

**Left.** A device that has seen neither still exits 7 until its sponsor has had a turn. That errs on the safe side.

**Tests.** `TestANewcomersRecoveryDoesNotRefillItsRestoredSponsor` and `TestADevicePairedBeforeItsSponsorsRestoreIsNotBehind` failed before. They now also check the recovered device's and the desktop's `sync`.
