# A device on 49c67af kept out a victim whom the paper key had brought back

State: fixed

**Found by** a model tester (the fixes to removals). No release had it with right clocks.

**How it showed.** A thief removed the NAS, and the owner's tablet repeated that when it removed him. After `devices remove --paper`, a device on 49c67af still held the NAS's edits, with the same head as the others.

**Cause.** 49c67af takes a [repeat](S2-paper-key-removes-the-thiefs-victim.md) for a removal. For the sake of [the slow remover](W5-slow-remover-holds-a-synced-edit.md), any removal that some peer had not confirmed was repeated.

**Fix.** Only a removal with a date that is yet to come is repeated, as before.

**What is left.** If the thief's clock was ahead, a device on 49c67af still keeps his victim out until it is upgraded. Without the mark on repeats, every device would, and his late edits could apply. That is [open](S2-the-last-release-misreads-two-kinds-of-removal.md).

**Test.** `TestARemovalWithATrueDateIsNotRepeated`.

**Cost.** None.
