# A disk that goes back to 0.7.0 writes over what 0.8.0 had left in its slot

State: open

The case that was found is fixed. What stays is below.

**Found by** a model tester, on the real programs.

**How it showed.** A laptop is upgraded, and changes a password while the phone is off; `sync` says that it is left for the others. Then its disk is put back to before the upgrade, with the program, and 0.7.0 syncs.
That raises `restored`, and says that it has written over a deposit of which it could not read all. The password is on neither device. If the folder is put back and 0.8.0 syncs first, the password applies.

**Cause.** Edits travel under keys that 0.7.0 ignores, and both releases write to the same slot.

**Fix.** The earlier program cannot be changed, but the mailbox can. Each check-in of 0.8.0 names one reserved part, the guard. While a slot that was so written has parts, a mailbox refuses a check-in without it. It costs 8 bytes a check-in, and one bit of the mailbox's index, whose store is now of format 3.
The earlier program has by then noted that deposit as seen. So after an upgrade each mailbox shows the device its own slot once more, or 0.8.0 would itself write over it.

| Option, by reasoning | Why not |
|---|---|
| A slot key that depends on the protocol | It needs no upgraded mailbox. But each device would have two slots, whose counters both releases go on raising, and a reader heeds only the higher. Each upgrade would also have to read and empty the earlier slot |
| Slot counters so high that 0.7.0 cannot pass them | It would leap at each refusal, and peers refuse a counter that has run too far |
| A new field in the check-in | Earlier mailboxes would refuse the message, and they must go on working |
| The guard as a stored part | One more write for each check-in |

**What stays.** A mailbox of 0.7.0 or before does not know the guard, so the edit is still lost if all the vault's mailboxes are that old. The earlier program says that the mailbox is full, and wrongly that it has written over the deposit. Its own edits do not reach that mailbox until it is upgraded or the parts expire.

**Tests.** `TestADiskThatGoesBackToAnEarlierReleaseKeepsItsLeftEdit` runs the real 0.7.0. `TestAGuardedSlotRefusesAnEarlierRelease` is the mailbox's. `TestADiskThatGoesBackKeepsItsLeftEditInAnEarlierMailbox` is expected to fail.
