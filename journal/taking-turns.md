# What devices that only take turns still wait for

**Partly replaced.** The week after a removal has given way to [the owner's confirmation](erasing-by-agreement.md), and a device with new keys now [opens what was left for its old ones](bugs/H1-new-keys-cannot-open-a-deposit.md).

A model tester's load has real devices take 60 turns of one `sync` each, among renewals, removals, restores and outages. Its strict form wants every deposited value after one turn, and every purge erased within six rounds.
**It is clean in 3 of 20 seeds** (2, 15 and 17, at c71e8c6). Earlier runs gave 4 and 2, since a seed does not fix the devices' IDs. No value was lost, and no `sync` exited 0 while it lacked one.

| What it reports | Seeds | Cause |
|---|---|---|
| a device has not erased, after a removal | 1, 3, 4, 8, 11 to 14, 16, 19, 20 | [the week's wait](#the-week-after-a-removal), going by the order of events |
| the same, after an old disk renewed and so suspended a peer | 18 | the same wait |
| a device lacks deposited values, while it or their author has new keys that the other has not heard of | 3, 5 to 12, 18, 20 | [they are sealed to old keys](#deposits-for-old-keys) |
| an edit stays local-only for a turn longer | 8 | its only reader in between had just renewed |
| a restored device has not erased | 5 | It was put back to a copy from before its first edit, and refilled from a checkpoint. It has nothing to erase, and the load asks for an attic |
| a device cannot read some edits for six rounds | 7 | Two devices took new keys at once. Granting a key needs a signature, and in this seed every `sync` runs locked. It ended with the next commands that unlock |
| a device lacks one value for a turn, and exits 7 | 11 | Not traced. It followed a recovery and a renewal by others, and three runs of those steps did not show it |

## The week after a removal

The load removes a device and wants the others to erase within seconds. Compare two runs, as a device D sees them.

1. The owner removes Y on X. D hears of it, and of a checkpoint that X uses.
2. X is stolen, and the owner removes it on Y. That word is withheld from D. The thief removes Y on X, purges, and writes the checkpoint.

D receives the same bytes in both, so it does the same in both. If it erases in the first, it erases in the second, and with it edits that Y never had. Only Y's word or time tells them apart, and a removed Y need never speak.
The wait is already left out where Y had every edit, or the paper key removed it. So no change meets the load without helping that thief. I did not check that each of the 12 seeds has an edit that Y lacked; `remove-late` makes one on purpose.

## Deposits for old keys

A deposit is sealed to the link keys that its writer knew. After `renew` or `recover` the old key is gone, and the writer deposits again at its next turn. This is a delay of one turn, and it is **not** shown to be unavoidable.

- **A round before the renewal** would fetch those deposits. But one renews because a copy of the keys may be abroad, and the renewal's cut vouches for all that the device then holds. The round would fetch the copy's edits into that cut, or its removal of this device. Not taken.
- **Opening them with the old key as usual** lets whoever has that key forge a letter from any peer, and so bring in a removed device's acts. Not taken.
- **Keeping the old key, and taking only revisions that the peer's signed statement leads to** looks safe. It needs a second way to read heads and parts, and keeps on disk a key that was to be destroyed. It was not tried, and the load would still fail for the other causes.

`TestADepositForOldKeysIsASignOfBeingBehind` shows the delay, and that `sync` reports it.
