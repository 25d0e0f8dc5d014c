# A recovery that names no signer takes a thief's backup

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A removed phone saves a password and writes a backup. `Recover` with no `Signer` gives the thief's password.

**Cause.** [The file alone cannot say](S2-a-thief-imitates-the-backup-of-his-own-line.md) whose it is, and naming the signer is optional.

**Why no fix can tell.** In one history the owner saves a password on his phone, backs up there, and loses every device. In the other a thief does the same on that phone, after a removal that it never hears of. The file and the paper key are the same bytes. The first recovery must succeed, and the second must not.

| Option | Why not |
|---|---|
| Refuse a backup unless its signer is named | It ends the documented recovery of an owner who noted no ID, and of every script |
| Go on, with an alarm until `forks ack` | The thief's password is still given, and every plain recovery would fail `status --check` |
| Sign backups with the unlocked key | They run locked, from a timer, so an honest one would look like a stolen locked device's |

**What guards it.** A terminal asks for the ID, and stops by default. `--signer` refuses any other.

**Test.** `TestARecoveryTakesNoThiefsBackupUnasked` is expected to fail. It first passes with the signer named.
