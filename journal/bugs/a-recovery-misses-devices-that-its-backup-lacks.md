# A recovery never read the devices that its backup lacks

State: fixed

**Found by** model testers, on the real programs, and by the simulator's check `left`.

**How it showed.** After its backup, the laptop pairs a phone or takes new keys. All are lost, and the owner recovers from the backup. The left edit was never read, with no doubt. Nor were other devices' edits in the laptop's own slot.
A second recovery, from the same backup or from the first one's, lost what the first had left or had yet to read.

**Cause.** The backup's writer was read as an earlier key of the folder's own, so neither its heirs nor others' edits were looked for. And a slot counted only if its head had admissions that led to a removed device.
A head has none once its readers have confirmed them, or if they do not fit.

**Fix.** The writer is in [the sweep](../every-device-sweeps.md) like any removed device. A recovered device reads a head that opens even if nothing admits its writer, and holds the edits unsigned. A device that another recovery has admitted counts as out. A head that does not open is copied for the paper key.

**What failed on the way.** The first version passed the tester's script only because a third device had not confirmed the admission.

**Tests.** The scenarios `a-recovery-reads-a-device-whose-admission-is-in-no-slot` and `a-second-recovery-reads-the-first-ones-slots` fail without the fix.

**Tried and undone.** For a while a backup also had its writer's earlier link keys, so that a second recovery needed the paper key only once (`lab/trials/earlier-link-keys-in-a-backup.patch`). That let a backup and the paper key open more recorded traffic, only to save a step, and it broke the transcript `recover_unopened`. The slot is copied instead, under the doubt `sealed`, as `TestASecondRecoveryKeepsWhatTheFirstHadYetToRead` shows.
