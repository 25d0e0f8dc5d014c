# A recovery that names no signer takes a thief's backup

State: open

**Found by** a model that read the known limits. A test then reproduced it.

**How it shows.** A removed phone saves a password and writes a backup. `Recover` with no `Signer` gives the thief's password.

**Cause.** [The file alone cannot say](S2-a-thief-imitates-the-backup-of-his-own-line.md) whose it is, and naming the signer is optional.

**Not fixed.** The phone writes the same file in its owner's hands, so only the owner can tell. A terminal asks him for the ID. A script, or an app with no `CheckBackup`, is not asked.
To refuse those would stop documented recoveries of owners who have lost every device and never noted an ID, and a waiver would be pasted into each script. That was not built.

**Test.** `TestARecoveryTakesNoThiefsBackupUnasked` is expected to fail. It first passes with the signer named.
