# A recovery that names no signer takes a thief's backup

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A removed phone saves a password and writes a backup. `Recover` with no `Signer` gives the thief's password.

**Cause.** [The file alone cannot say](S2-a-thief-imitates-the-backup-of-his-own-line.md) whose it is, and naming the signer is optional.

**Not fixed.** Requiring either the ID or an explicit waiver has not been tried.

**Test.** `TestARecoveryTakesNoThiefsBackupUnasked` is expected to fail. It first passes with the signer named.
