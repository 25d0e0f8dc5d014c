# A recovery from an old backup pairs a stolen device again

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The laptop writes a backup, and then removes the phone. After `recover --keep-others` from that backup, the phone is paired.

**Cause.** The backup has no sign of the removal.

**Not fixed.** A device cannot act on a removal that it has not heard of. `--keep` names the devices that stay, and a terminal asks before the list is signed.
The backup is the same file whether or not the phone was removed afterwards. The only safe rule would refuse `--keep-others` with a backup, which the manual promises and scripts use.
When the removal does come, it binds, and the thief's edits are held: `TestARemovalThatABackupLackedHoldsTheThiefsEditsWhenItComes`.

**Test.** `TestARecoveryPairsNoRemovedDeviceAgain` is expected to fail. It first passes with a backup from after the removal.
