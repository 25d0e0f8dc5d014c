# A thief shed the blame by removing his earlier keys

State: fixed

**Found by** a model tester, in [the fix for copied machines](a-copy-is-taken-for-its-original.md).

**How it showed.** On a stolen laptop a thief paired a device, edited, ran `renew --keep-old`, and removed the old keys. The owner removed the one laptop that was left. Nothing doubted the thief's device, or offered to undo his edit. Release 0.8.0 had the same hole if he paired a fresh device to remove the laptop.

**Cause.** The thief chooses whether new keys count as the same machine. We had judged that he gains nothing by that, because the other way was open already.

**Fix** (`device/naming/blame.go`). Edits are also blamed on a copy if it has removed their author, its original, or that has retired with no word from the owner. Pairings are doubted through those, and through any sponsor that was shed so, unless the owner has confirmed it.

A second model tester then had another of the thief's devices sign that removal, which 0.8.0 would have seen through. So any removal of the original counts that the owner has neither made nor confirmed on this device.

**Cost.** If a thief removes the device that paired the stolen one, all that this had paired are in doubt once he is removed.

**What is left.** A shed sponsor's edits are not offered for undoing, since it may as well be the thief's victim, whose edits are the owner's. Its removal is shown as one to confirm, and `log --device` lists them.

**Test.** Three stories of `TestACopiedMachineIsNotItsOriginal`.
