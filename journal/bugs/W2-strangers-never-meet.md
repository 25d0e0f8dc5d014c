# Two paired devices that did not know each other never met

State: fixed

**Found by** a model tester (the fixes to `sync`): `recovered-device-and-later-phone-never-meet`. 49c67af has it too.

**How it showed.** A laptop makes a backup, pairs a phone and dies. The owner runs `recover --backup --keep-others`. The new machine and the phone are both paired and use the same
servers, but nothing ever crossed, and `sync` on the phone exited 0 with an old password. Two devices whose sponsors were apart, and are gone, did the same.

**Cause.** A device seals only to those that it knows, and answered an unknown one only if it could open that one's letter, or had a recent removal to tell of. A slot that it could not open
was a sign of being behind only if some known peer had not heard of it.

**Fix.** `internal/replica/meet.go`: a device sends such a stranger its credentials, which are a dismissal with a serial. Any past member could already draw a dismissal, so they tell a thief
nothing of a new kind. The reader checks the admissions without storing them. If they make the sender paired, it answers with its own admissions and its whole removals, as it would to any new peer.
On a live path, a stranger's call or envelope draws "who are you?", and that draws the credentials. In a mailbox both steps are replies.

`internal/replica/unmet.go`: such a slot makes `sync` exit 7 until its writer's statement is held, the writer turns out unpaired, or the head is a week old. It is read again on each connection, so a kill between the steps loses nothing.
A removed device can make up keys, but only at an address that the vault has left. There the sign counts for one week in five, and not at all at the first address after a recovery that removed the others.

**Rejected.** Storing the admissions of the credentials at once would save a turn. But the reader would take a removed sponsor for a peer until the removal came, and deposit its edits and keys for him. A dismissal with a recent removal did just that before.

**A fix that failed.** Asking every unknown caller who it is made two copies of one device ask each other for ever (`copies-far-apart`). A call in the device's own name is now passed over.

**Wrong guess.** The simulator's `rescue … keep` does not show the bug: it removes the old device, which `recover --backup --keep-others` does not. The scenarios use two sponsors instead.

**Tests.** `TestARecoveredDeviceMeetsAPhoneThatWasPairedAfterItsBackup`, `TestAStrangerAtAnEarlierAddressIsWaitedForOnlyAWeek`, `TestADeviceThatARecoveryLeftOutIsNotWaitedFor`, and the five scenarios `strangers-meet-*`, which all failed before.

**Cost and limits.** By mailbox, edits have crossed both ways after five turns. A removed thief can keep `sync` at 7 for one week in five. A thief whose removal the stranger has not heard of can meet it too, as he could with any other device
that has not heard. If each of the two has more than 48 KiB of admissions (about 30 renewals) that the other lacks, [neither can check the other's](W2-two-very-long-chains-never-meet.md). Bytes were not measured.

**A second fix.** They also never met if one had that many and the other over 16 KiB: a request for a page had room for only that much of its sender's chain, so it could not be checked.
It now has the 48 KiB of credentials. The scenario `strangers-meet-with-two-long-chains` failed before. A request is up to 32 KiB larger, and only from a device with a chain over 16 KiB.
