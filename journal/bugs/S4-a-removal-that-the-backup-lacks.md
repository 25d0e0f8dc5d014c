# A removed phone meets a device that was recovered from an earlier backup

State: open

**Found by** a model tester (the meeting of strangers): `removed-phone-meets-the-recovered-device`, with no mailbox. Before strangers could meet, the two never synced.

**How it shows.** A laptop makes a backup, pairs a phone, removes it, and dies. The owner runs `recover --backup --keep-others`. If the phone has not heard of its removal,
the two meet, and the phone reads what is written on the new device. That lasts until a device that has the removal reaches either, or the owner removes the phone again.
`recover` warns of this, and the new device gives a notice that the laptop paired the phone. Plain `recover --backup` leaves the phone out.

**Cause.** All that the new device can read is the same as if the phone had never been removed, and then the two must meet ([W2](W2-strangers-never-meet.md)).
P48 speaks only of a device that has heard. With a mailbox, [an honest program hears first](S4-word-of-a-removal-is-dropped.md) for as long as the word waits there.
That word is sealed to the phone alone, so a thief's changed program can ignore it.

**Not tried.** The owner could be asked to approve each device that the backup lacks. Or word of a removal could be readable by every member. Both change the protocol.

**Test.** `TestARemovalThatDiedWithItsSignersKeepsAPhoneOut`.
