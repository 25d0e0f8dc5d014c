# A recovery from an old backup pairs a stolen device again

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The laptop writes a backup, and then removes the phone. After `recover --keep-others` from that backup, the phone is paired.

**Cause.** The backup has no sign of the removal.

**Why no fix can tell.** In one history the laptop backs up and is lost. In the other it backs up, removes the phone, and is lost. The file is the same, and `--keep-others` must keep the phone only in the first.

| Option | Why not |
|---|---|
| Refuse `--keep-others` with a backup, or suspend the devices that it keeps | The manual promises that they stay paired, and scripts rely on it |
| Go on, with an alarm until `forks ack` | The phone is paired all the same |

**What guards it.** By default all others are removed. `--keep` names those that stay. A terminal asks about each device that the backup alone keeps, and stops by default.
When the removal does come, it binds, and the thief's edits are held: `TestARemovalThatABackupLackedHoldsTheThiefsEditsWhenItComes`.

**Test.** `TestARecoveryPairsNoRemovedDeviceAgain` is expected to fail. It first passes with a backup from after the removal.
