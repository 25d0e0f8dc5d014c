# An honest device is not listed, or waits without need

State: fixed

**Found by** a model tester (the fixes to the wait for approval): `two-renewals-forget-who-has-answered`, and the rest of [the device that turns up late](S4-a-device-that-turns-up-late.md). A model tester (the last fixes) found the third, a regression of 19aef1c: `a-thief-removed-before-the-backup-fails-every-sync`. All need a vault that was recovered with `--backup --keep-others`, and none lets a device in unless the owner approves it.

**How it shows.**

- A device that the backup lacks first turns up more than 30 days after the recovery, and its sponsor has been removed. It is not listed, and `sync` exits 0 without its edits. It must be paired again.
- The recovered device and a phone both renew, and the phone pairs a tablet before it has answered the new keys. The tablet waits for `devices approve`, or for the phone.
- A stolen phone is removed before the backup is made. After the recovery the thief pairs a machine with it. That is listed, each `sync` exits 7, and the owner is told to "approve it if it is still yours". The thief can repeat this for 30 days.

**Cause.** The first looks like a machine that a thief has paired with removed keys, and listing those without end would let him fail every `sync`. In the second, that a peer has answered is kept under its ID, which a renewal changes. In the third, `notesSuspended` does not ask whether the backup already had the sponsor's removal.

**Not tried.** Carrying that over to a peer's new keys. It would widen whose word is taken, to save one command. For the third: not listing a device whose sponsor's removal is older than the recovery.

**Tests.** `TestADeviceThatTurnsUpAfterAMonthWaits`, `TestASponsorThatAnsweredUnderItsEarlierKeysNeedsNoApproval` and `TestWhatADeviceRemovedBeforeTheBackupPairsIsNotListed` are expected to fail. The third checks the listing; the exit 7 that follows has no test.

**Fixed since,** by [the roll](../the-roll.md). All above is about the releases before it. An admission names the roll that its signer had, so nobody has to guess whose word to take. The three tests are now `TestADeviceThatTurnsUpAMonthAfterItsSponsorsRemovalWaits`, `TestADeviceThatARollHasMissedIsSuspendedOnEveryDevice` and `TestWhatARemovedDevicePairsIsNotListed`. A thief with a device on the list, who is removed after a recovery from a backup, can have machines listed until `devices remove --paper` leaves that device out.
