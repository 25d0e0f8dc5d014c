# A removed device's backup can pass for the owner's

State: fixed

**Found by** a model tester (the guards): `removed-phone-signs-backup-as-laptop`.

**How it shows.** Offline, a removed phone removes the laptop, renews itself twice under the laptop's name, and replaces the laptop's backup. `recover` says that the file was signed by "laptop", added by "laptop", as it does of the true one.
Only the ID and the date differ, and an owner who has lost every device knows neither.

**Cause.** `originOf` in `backup.go` gives the names of the signer and of its sponsor, and the thief chooses both. It does not say that the signer descends from the phone, or that another device had its name.

**Fix.** `BackupOrigin` has the signer's whole line of names back to the first device, and the devices that the backup shows as removed. `recover` prints both. Every key of the thief's descends from the stolen device by signed admissions, so he cannot leave it out.

**Not fixable.** If the stolen device was the first, the owner's line starts with it too. With ordinary commands the thief must still remove the true laptop to take its name, which shows. With a program of his own he can leave that
out and rebuild the owner's whole history of names. Only the IDs then differ, and the paper key does not carry those. That needed [the signer's ID](S2-a-thief-imitates-the-backup-of-his-own-line.md).

**Test.** `TestARemovedDevicesBackupDoesNotPassForItsRemovers`.

**Cost.** Two more lines from `recover`. `BackupOrigin` has slices, so `==` no longer compiles on it.
