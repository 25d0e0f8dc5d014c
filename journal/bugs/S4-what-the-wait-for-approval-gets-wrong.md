# An honest device is not listed, or waits without need

State: open

**Found by** a model tester (the fixes to the wait for approval): `two-renewals-forget-who-has-answered`, and the rest of [the device that turns up late](S4-a-device-that-turns-up-late.md). Both need a vault that was recovered with `--backup --keep-others`, and neither lets a device in.

**How it shows.**

- A device that the backup lacks first turns up more than 30 days after the recovery, and its sponsor has been removed. It is not listed, and `sync` exits 0 without its edits. It must be paired again.
- The recovered device and a phone both renew, and the phone pairs a tablet before it has answered the new keys. The tablet waits for `devices approve`, or for the phone.

**Cause.** The first looks like a machine that a thief has paired with removed keys, and listing those without end would let him fail every `sync`. In the second, that a peer has answered is kept under its ID, which a renewal changes.

**Not tried.** Carrying that over to a peer's new keys. It would widen whose word is taken, to save one command.

**Tests.** `TestADeviceThatTurnsUpAfterAMonthWaits` and `TestASponsorThatAnsweredUnderItsEarlierKeysNeedsNoApproval` are expected to fail.
