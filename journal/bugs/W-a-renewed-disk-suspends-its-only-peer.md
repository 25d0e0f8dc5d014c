# Renewing a disk that was put back suspends a device that no third one has heard of

State: fixed

**Found by** a reading, beside [the case with a witness](W-renewal-of-an-unnoticed-restore-suspends-others.md).

**How it shows.** A whole disk is put back to before it paired a phone, and is renewed before any sync. No other device that it knows has heard of the phone. The phone was no longer paired, and the renewed device did not list it, so it could not be approved.

**Cause.** The cut of the old keys lacks the pairing, and only the phone says that it came in time.

**Why it stays suspended.** A machine that a thief pairs with the old keys after the renewal says exactly the same.
Syncing first [lets his machine in](W-renewal-of-an-unnoticed-restore-suspends-others.md). Nor could `renew` know to wait: this disk has no peer, like that of a vault with one device.

**An earlier date proves nothing either.** A mailbox's receipt could show that the pairing came before the renewal. But take a laptop that is stolen after its disk was copied, and pairs the thief's phone.
The owner puts the copy on a new machine and renews it. Every byte that reaches it is as it would be had the owner paired that phone, receipts included. One rule must serve both, and only suspending keeps the thief from new passwords.

**Fix.** A renewed device with no peer sets such a stranger's admission aside, and lists it as suspended. `devices approve` brings it back with its edits.
It casts no doubt, or a thief with the old keys could fail every `sync`.

**Test.** The scenario `renewed-disk-lists-its-forgotten-peer`. Before, its `approve` was refused.
