# A recovery that names no signer took a thief's backup

State: fixed

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A removed phone saves a password and writes a backup. `Recover` with no `Signer` gives the thief's password.

**Cause.** [The file alone cannot say](S2-a-thief-imitates-the-backup-of-his-own-line.md) whose it is, and naming the signer is optional.

**Why no check can tell.** In one history the owner saves a password on his phone, backs up there, and loses every device. In the other a thief does the same on that phone, after a removal that it never hears of. The file and the paper key are the same bytes.

**Fix.** So the owner must say. `Recover` refuses a backup unless it has `Signer`, `AnySigner` or a `CheckBackup` that asks him. The command needs `--signer` or `--any-signer`, or else a terminal, where `--yes` does not answer. See [silence means no](../silence-means-no.md).

| Option | Result |
|---|---|
| Refuse a backup unless its signer is named | Chosen. It was first turned down, since it ends every script and the recovery of an owner who noted no ID. One flag mends both |
| Go on, with an alarm until `forks ack` | The thief's password is still given, and every plain recovery would fail `status --check` |
| Sign backups with the unlocked key | They run locked, from a timer, so an honest one would look like a stolen locked device's |

**Tests.** `TestARecoveryTakesNoThiefsBackupUnasked`, which was expected to fail, and the transcript `backup_signer.txt`.
