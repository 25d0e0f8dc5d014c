# A removed device's backup can pass for the owner's

State: open

**Found by** a model tester (the guards): `removed-phone-signs-backup-as-laptop`.

**How it shows.** Offline, a removed phone removes the laptop, renews itself twice under the laptop's name, and replaces the laptop's backup. `recover` says that the file was signed by "laptop", added by "laptop", as it does of the true one.
Only the ID and the date differ, and an owner who has lost every device knows neither.

**Cause.** `originOf` in `backup.go` gives the names of the signer and of its sponsor, and the thief chooses both. It does not say that the signer descends from the phone, or that another device had its name.

**Tried.** Nothing yet.

**Test.** `TestARemovedDevicesBackupDoesNotPassForItsRemovers`.
