# After new keys, a recovered device suspended what a known peer had paired

State: fixed

**Found by** a model tester (the record under load): `renewal-forgets-who-has-answered`. It came with [the wait for approval](S4-a-removal-that-the-backup-lacks.md), and was never released.

**How it showed.** A laptop was recovered from a backup, and was long in step with a phone. It then ran `renew`. A tablet that the phone paired was listed there as suspended, and the two exchanged nothing until the phone returned or the owner approved it.

**Cause.** A sponsor's word counts once it has answered the recovered device. That was read from its echo, which new keys clear.

**Fix.** New keys note which peers had echoed the earlier ones. A backup brings no such note.

**Not taken.** Counting any stored statement of the sponsor's, which may be from before the pairing.

**Test.** `TestASponsorThatAnsweredEarlierKeysNeedsNoApproval` failed before. It also requires that a device whose sponsor has never answered still waits.

**Cost.** One optional key for each peer in the stored state, 212.
