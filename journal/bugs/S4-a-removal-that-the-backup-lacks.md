# A removed phone meets a device that was recovered from an earlier backup

State: fixed

**Found by** a model tester (the meeting of strangers): `removed-phone-meets-the-recovered-device`, with no mailbox. Before strangers could meet, the two never synced.

**How it showed.** A laptop makes a backup, pairs a phone, removes it, and dies. The owner runs `recover --backup --keep-others`. If the phone has not heard of its removal,
the two met, and the phone read what was written on the new device, until a device that had the removal reached either. Plain `recover --backup` leaves the phone out.

**Cause.** All that the new device can read is the same as if the phone had never been removed, and then the two must meet ([W2](W2-strangers-never-meet.md)).
P48 speaks only of a device that has heard. With a mailbox, [an honest program hears first](S4-word-of-a-removal-is-dropped.md) for as long as the word waits there.
That word is sealed to the phone alone, so a thief's changed program can ignore it.

**Fix.** Only the owner can tell the two apart, so he is asked (`internal/replica/unapproved.go`). The rule holds on a device that descends from a recovery from a backup that kept the others, so also on those that it pairs.
Such a device does not store an admission on a stranger's own word, if its signer neither descends from that recovery nor has answered this device. It sets the first such admission of the chain aside, in a letter, a chain page, a dismissal or credentials alike, and does not answer the credentials.
That device is listed as suspended, and `sync` fails and names it. `devices approve` stores the admission. `devices remove` stores it and removes the device in one step. A peer that passes the admission on ends the wait, since it passes on its removals too.
New keys under the same name need no approval. No message or signed form changes.

**Not taken.** Storing the admission, and withholding keys and letters from that device. Who is paired is a function of the stored acts, so each device that got the admission from here would grant it the keys.
Taking any statement of the sponsor's as a sign of life: a tablet may pass on one from before the pairing.

**Wrong at first.** A dismissal with a loose chain was still stored if it removed the reader, and the phone's admission with it. `TestADeviceThatTheBackupLacksCannotRemoveTheRecoveredOne` failed on that version.

**What it does not cover.** These are the case of P48, a device that has not heard, and `devices` lists each as paired.

- A device that the backup has, and that was removed later. `recover` says to remove it again.
- A peer that has the phone's admission and not its removal passes the admission on, or meets the phone itself, [even while the phone waits](S4-a-peer-lets-in-a-device-that-waits.md). So does a device that still runs 49c67af.

Of other recoveries from a backup, [only a later one](S4-what-a-second-recovery-takes-at-its-word.md) is taken at its word.

**Tests.** `TestARemovalThatDiedWithItsSignersKeepsAPhoneOut` and `TestADeviceThatTheBackupLacksWaitsUnderAnyKeys` fail without the rule. `TestADeviceThatAPeerKnowsNeedsNoApproval` guards the other side.

**Changed tests.** The first was expected to fail. `TestARecoveredDeviceMeetsAPhoneThatWasPairedAfterItsBackup` now has the owner approve the phone. It also requires that both syncs fail until then, and that the recovered device's names the phone.
The tester's `recovered-device-and-later-phone-never-meet` needs that step too: its vault and this bug's give the new device the same bytes.

**Cost.** One command for each honest device that was paired after the backup, if no device that knows it syncs first. Until then that device gets nothing, and its own `sync` fails only while a mailbox has the recovered device's deposit, or if it reaches nobody.
`recover --keep-others` on a folder that knows itself to be removed or suspended counts as a recovery from a backup, since its admission names no earlier keys either.
So two recoveries that have not seen each other can stay apart until one `devices approve`, even with no backup (default seeds 13002704, 13003150 and 13003476).
One more key in the store, `unapproved`, which 49c67af passes over. The signatures in it are checked at each `status`; not measured.
