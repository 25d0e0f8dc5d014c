# `backup` is silent about a lost earlier version of an attachment, of which `backup verify` warns

State: open

**Found by** a reading of the code.

**How it shows.** A device lacks an attachment that has since been replaced or removed. `backup` succeeds with no warning, and the check of that backup then warns that a version is missing.

**Cause,** by a reading. `VerifyBackup` also asks what a move could not take along, and `Backup` does not.

**Fix.** None was tried.

**Test.** `TestABackupAndItsCheckAgreeAboutALostAttachment`, expected to fail.
