# A recovery held the edits that its folder had yet to hand over

State: fixed

**Found by** a model tester (earlier leads): `t23-backup-before-hand-over-recovers-old-password`. 49c67af has it too.

**How it showed.** A phone that was still paired had a password that no other device had. Its folder was paired again, a locked `sync` completed that, and a backup was written before any unlock.
Recovering that backup, or the folder, gave the old password. The new one was held, and reads warned.

**Cause.** The recovery removed the other devices first, and handed over afterwards. The hand-over then found the earlier store removed by the paper key, and took it for a thief's.

**Fix.** It hands over first, so the outcome is that of an unlock followed by a recovery. A store that had been removed before is held as ever.

**Not chosen.** Making the hand-over overlook this one removal: it would have to do so wherever it asks whether a device is paired, for third devices' edits too.

**Test.** `TestARecoveryShowsWhatTheFolderHadYetToHandOver`.

**Cost.** A copy that the hand-over writes is under the key from before the removals, as after an unlock.
