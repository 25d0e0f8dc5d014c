# A left edit is lost if all who confirmed it are put back

State: fixed

**Found by** a model tester on the real programs, in 5 runs of 69 and 2 of 46. It was filed as a limit, with no proof.

**How it showed.** A peer confirms an edit that was called left, and its author's next check-in drops it. Both disks are then put back, or one is and the other is lost. No copy is left, within the week that `sync` had named, and there may be no sign.
Likewise a restored device that knew no peer held its left edit and emptied its slot, so that a second restore lost it.

**Cause.** A slot had only what some peer lacked at the moment.

**Fix.** A page with the device's own edits stays until it expires. [The design](../a-confirmed-page-stays.md) has the options and the price.
A device that knows no peer marks such pages like parked ones, and seals its head to the paper key, through which it can open that again.

**What failed on the way.** The first read of a connection now asks for the device's own head. It then took a forgotten deposit for its own work, since it judged by the receipt in that very answer, and wrote over it. The random check found that in 400 seeds, before it was committed.

**Tests.** `a-left-edit-outlasts-the-restore-of-both-disks` failed 5 seeds of 5 before, and `a-device-with-no-peer-keeps-its-left-edit-in-its-slot` 7 of 10. `disk-is-put-back-three-times` was a known failure. `an-own-head-that-is-asked-for-is-still-inherited` holds the slip.

A device that had removed its only peer also kept its pages, under a head that only the paper key opens. If that peer removed it in turn, the peer had the doubt `sealed` for edits that it held. So a device with no peer drops what was ever confirmed, unless it has been restored (`crossed-removals-leave-no-confirmed-page-sealed`).

**What was left.** So an edit was still lost if its only reader was removed, and attachments were not kept. [Both have since been mended](a-checkpoint-drops-a-confirmed-left-edit.md). A page that the quota has no room for beside newer ones still goes. An edit that never went by a mailbox was never called left.
