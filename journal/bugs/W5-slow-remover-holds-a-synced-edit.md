# A slow clock on the remover turns a synced password into a held one

State: fixed

**Found by** a reading of the documented limits, and an [outside check](../promises.md).

**How it shows.** A device's clock is an hour or two slow. It removes another device, whose last edit it has not seen, although the rest have had that for many minutes. Every device goes back to the older password. Reads warn, and `held accept` restores it.

**Cause.** A peer keeps such an edit only if it stored it before the time in the removal, which is by the remover's clock. The skew is measured, but not used here.

**A fix that was undone.** A statement is made after the one that it echoes. If its time is earlier, its signer's clock seemed slow by at least the difference, and a peer added that to the removal's time.
It used only statements between the removal and the first echo of something that it said after storing it. (At first it used only the latest; in 1 seed of 20 two came in one step, and the second hid the first.)
That [applied a thief's edits](S1-a-measured-clock-applies-a-thiefs-edits.md) in two ways, with no alarm, which is worse than an edit that is held with a warning.
It also let a thief stretch a removal of his own copy, so that more removals had to be repeated, and [the last release misread those](S2-the-last-release-takes-a-repeat-for-a-removal.md).

**Why no clock can do it.** No hash or echo orders the edit and the removal: the remover heard nothing in between. A clock that was slow at the removal, and one that was right then and slipped before the next meeting, sign the same bytes from the removal on.
Requiring the same difference before and after does not help. The scenario `slow-removers-clock-jumps-at-the-removal` is the test's twin: the remover is two hours slow at both meetings, the removal has the same date,
and the witness stores the edit at the same time. But the removal was signed first, while the clock was 20 minutes less slow, and the edit is a thief's. A rule that applies the edit in one applies it in the other.

**Refusing the removal** while the clock is known to be slow was not built. It would leave a thief paired until the owner has mended a clock, perhaps another device's, to save him one `held accept`.
Dating the removal no earlier than the last statement that the remover has seen does not reach the edit, which came after that.

**How it ended.** Not by applying the edit. [A removal's cut is now what its signer had](../removal-bounds.md), so an edit that the remover has missed is held whatever any clock says.
That is a stated price, and more common than this bug was. `devices remove` syncs after it has signed, lists what is held, and offers to accept it.

**Test.** The scenario `slow-remover` requires that the edit is held with a warning on every device, and applies once accepted. Its twin requires that the thief's does not apply.

**Changed tests.** `keep` allowed for the difference of the two clocks while that fix stood. It is as strict as before again.
