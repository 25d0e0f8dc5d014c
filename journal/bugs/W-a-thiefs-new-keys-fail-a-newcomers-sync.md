# After a thief's `renew`, a new device's `sync` exits 7 for a week

State: open

**Found by** a model tester (the last fixes): `thiefs-renew-fails-the-replacements-sync`. It came with [the meeting of strangers](W2-strangers-never-meet.md), which stays because an old password in silence was worse.

**How it shows.** A thief renews the stolen phone and syncs once. The owner removes it and pairs a replacement. All is in step, but each `sync` there exits 7 for "a device that it has yet to meet". By the code that lasts a week.

**Cause.** `MayBeMet` counts a slot that the newcomer cannot open, although a paired peer knows whose it is and has turned its writer away.

**Not built.** A peer could say which slots it has judged. That is a change of the protocol, and was found too late to give to a tester.

**Why nothing smaller is safe.** To the newcomer, the thief's slot and that of a paired stranger look alike: an unknown key, and a head sealed to others. Each sign at hand fits both:

- *A peer has read the slot, or has replied to it.* It does that for a paired stranger too, with its credentials, turns before any edit crosses.
- *The slot is at home, and the vault has moved.* So is that of a paired device which has not heard of the removal.
- *The slot is older than the newcomer.* So is the last deposit of a phone that was paired after the backup.

Going by any of them would bring back exit 0 with an old password. This is from a reading; none was built.

**Test.** `TestAThiefsNewKeysDoNotFailANewcomersSync`.
