# A removed device's late edit can still apply, not always with a doubt

State: open

**Found by** the model that made devices [refuse false keeps](a-locked-devices-keep-applies-held-edits.md) and [doubt edits past a cut](a-late-edit-stays-under-an-agreed-checkpoint.md).

**How it shows.**

1. A stolen locked device's keep gets in through a device that was once restored, or that has not been in step with it since its pairing or the last approval or roll. The held edits then apply everywhere.
2. After a recovery, a renewal, a removal by the paper key or a suspension, an edit past the cut casts no doubt if the remover's clock was fast, the keeper's slow, or the keeper is stolen or runs 0.6.0. The keep is only announced.

**Cause.** In the first, the device cannot know that it never agreed. In the second, only clocks tell a late edit from one that an old backup lacked.

**Tried.** Judging keeps after a roll too: a device that had been out refused a true one, and stalled. Doubting every edit past a cut: each plain recovery from an old backup made all reads exit 7.

**What to do.** Remove every stolen device, also a locked one, and look at `keystead log --device` for each.

**Tests.** `TestADeviceThatWasRestoredRefusesAFalseKeepToo` and `TestAFastClockOnThePaperKeyHidesNoLateEdit` are expected to fail. Each first passes without its trigger.
