# A recovery from an old backup paired a stolen device again

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** The laptop writes a backup, and then removes the phone. After `recover --keep-others` from that backup, the phone is paired.

**Cause.** The backup has no sign of the removal.

**Why no check can tell.** In one history the laptop backs up and is lost. In the other it backs up, removes the phone, and is lost. The file is the same, and `--keep-others` must keep the phone only in the first.

**Fix.** With a backup, only the devices that the owner names stay: by `--keep`, or one by one at a terminal. A script with a bare `--keep-others` is refused, and shown the list. So is an app with neither `Keep` nor `CheckRoll`. See [silence means no](../silence-means-no.md).

| Option | Why not |
|---|---|
| Take a bare `--keep-others` as naming nobody | It would remove for good the devices that the script asked to keep, and exit 0 |
| Suspend the devices that it keeps | An old script would exit 0, and leave every other device cut off |
| Go on, with an alarm until `forks ack` | The phone is paired all the same |

If the owner does name a stolen device, its removal binds when it comes, and the thief's edits are held: `TestARemovalThatABackupLackedHoldsTheThiefsEditsWhenItComes`.

**Tests.** `TestARecoveryPairsNoRemovedDeviceAgain`, which was expected to fail, and the transcript `backup_signer.txt`.
