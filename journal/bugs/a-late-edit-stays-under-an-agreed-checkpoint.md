# A thief's late edit was a plain answer under a checkpoint that all had agreed to

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it showed.** The laptop removes the phone, and forgets that, as a restored disk does. The phone saves an edit, and all agree to a checkpoint with it. When the removal came to light, `get` gave the thief's password and exited 0.

**Cause.** No cut reaches under an agreed checkpoint, since the edits there are erased.

**What failed.** An alarm on each device that had erased. No read heeded it, and neither the remover nor a newcomer raised it.

**Why the edit is not held.** A disk that is put back first, and then removes a lost phone, signs the same cut, and the edits past it are then the owner's. Only clocks differ.
Holding them in both cases is not sound either. A snapshot names a value's author on its writer's word, and that may be the thief. His purges have left nothing to hold. To drop the checkpoint would hold the whole vault.

**Fix** (`reports/alarms/pastcut.go`). Every device on which an edit applies past an exact cut has the doubt `past-cut`, about every value. Reads exit 7, `run` starts nothing, and no backup is replaced.
That follows from the acts alone, so it holds on a locked device and a newcomer, and no forged author gets round it. A recovery does not end it.
`forks ack` ends it there, and everywhere once that device has signed for it with its unlocked key.

**What is left** is [open](a-late-edit-can-still-apply.md). The edit applies until `undo`. A device on 0.6.0 has no such doubt.

**What the first fix missed,** found by a model tester. A roll's cuts take in all that applies, so devices that heard of the removal after one had no doubt. A roll now marks those tips.
A move to a new paper key ended the doubt too, and is now refused until the owner has looked. By a reading, a thief could also have signed the acknowledgement himself. That no longer counts, and has no test.

**It also did harm,** as the same tester found. With no thief, a recovery or renewal on an old copy made every read exit 7, since its cut lacks what was agreed long before.
Such a cut, or a suspension, now casts doubt only if the keep's signer got the checkpoint after the removal was signed. So there a slow clock on that signer, a fast one on the remover, or a signer that is stolen or on 0.6.0 hides a late edit.

**Tests.** `TestARecoveryFromAnOldBackupCastsNoDoubtOnWhatWasAgreedBefore`, `TestAnEditPastACutIsInDoubtEverywhereUntilAnUnlockedDeviceHasAcknowledged`, `TestARecoveryDoesNotEndTheDoubtAboutAnEditPastACut`, `TestAnErasedEditPastARecoverysCutIsInDoubtUntilAcknowledged`. The simulator's `late-edit` passed over all that was agreed, and now demands the doubt.

**Cost.** After a restored disk has removed a device, reads can exit 7 until one `forks ack`. A settle, a keep and a roll each have a new optional field, which 0.6.0 ignores. Not timed.
