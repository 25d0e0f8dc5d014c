# After a thief's `renew`, a new device's `sync` exits 7 for a week

State: fixed

**Found by** a model tester (the last fixes): `thiefs-renew-fails-the-replacements-sync`. It came with [the meeting of strangers](W2-strangers-never-meet.md), which stays because an old password in silence was worse.

**How it shows.** A thief renews the stolen phone and syncs once. The owner removes it and pairs a replacement. All is in step, but each `sync` there exits 7 for "a device that it has yet to meet". By the code that lasts a week.

**Cause.** `MayBeMet` counts a slot that the newcomer cannot open, although a paired peer knows whose it is and has turned its writer away.

**Fix** (`replica/outsiders.go`). A device that opens a stranger's letter, and finds by its admissions that it is not paired, names that link key in its letters for two weeks. Its peers then do not wait for it.
A device that waits for the owner's approval is not named. The word is kept with the peer that gave it, and is passed on only once, so a liar's ends with his removal. It never stops a meeting.

**Not taken.** Storing the thief's admissions would need no new field, but would let him fill the roster.

**What is left.** If no paired device can open the deposit, or none has synced since it was made, nobody can tell it from a paired stranger's, and `sync` exits 7 as before. So it does on a device that has heard neither from one that opened it nor from a peer of that one's.

**Why nothing smaller is safe.** To the newcomer, the thief's slot and that of a paired stranger look alike: an unknown key, and a head sealed to others. Each sign at hand fits both:

- *A peer has read the slot, or has replied to it.* It does that for a paired stranger too, with its credentials, turns before any edit crosses.
- *The slot is at home, and the vault has moved.* So is that of a paired device which has not heard of the removal.
- *The slot is older than the newcomer.* So is the last deposit of a phone that was paired after the backup.

Going by any of them would bring back exit 0 with an old password. This is from a reading; none was built.

**Tests.** The three in `sync_outsider_test.go`, which all fail without the fix.

**Cost.** Nine bytes in each letter for each such key, and none in a vault without one.
