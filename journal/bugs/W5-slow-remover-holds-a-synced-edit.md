# A slow clock on the remover turns a synced password into a held one

State: fixed

**Found by** a reading of the documented limits, and an [outside check](../promises.md).

**How it shows.** A device's clock is an hour or two slow. It removes another device, whose last edit it has not seen, although the rest have had that for many minutes. Every device goes back to the older password. Reads warn, and `held accept` restores it.

**Cause.** A peer keeps such an edit only if it stored it before the time in the removal, which is by the remover's clock. The skew is measured, but not used here.

**Fix.** A statement is made after the one that it echoes. If its time is earlier, its signer's clock is slow by at least the difference, whatever the delay. A peer adds that to the removal's time (`internal/replica/slowclock.go`).
It uses only statements between the removal and the first echo of something that it said after storing it. A clock that was wrong yesterday, or goes wrong next year, must not make a thief's edits apply.

A thief could now stretch a removal of his own copy by showing a slow clock, as he could by a future date. So removing a device also repeats those of its removals that some peer has not confirmed.

**Wrong guess.** Only the latest statement was used at first. In 1 seed of 20 two came in one step, and the second hid the first.

**What is left.** If the clock is set right before the two meet, nothing shows that it was slow, and the edit is held. If it is put back between the removal and that meeting, a thief's edits of that long apply, as they do if it is fast.

**Tests.** The scenarios `slow-remover`, `remover-turns-slow-later` and `thief-hides-a-removal-and-slows-his-clock`.

**Changed tests.** `keep` allows for the true difference of the two clocks. The remover's may have been changed since (`--thieves`, seed 1695, where the keep was right), so it also allows an edit that was truly signed before the removal, has the later time, and arrived first. `locked-device-misses-held.txt` relied on this bug to have edits held. Both of its clocks are now slow, and it shows its own bug as before.

**Cost.** Nothing is stored or sent. Each statement costs three comparisons more.
