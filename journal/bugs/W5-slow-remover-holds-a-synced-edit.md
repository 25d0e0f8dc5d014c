# A slow clock on the remover turns a synced password into a held one

State: open

**Found by** a reading of the documented limits, and an [outside check](../promises.md).

**How it shows.** A device's clock is an hour or two slow. It removes another device, whose last edit it has not seen, although the rest have had that for many minutes. Every device goes back to the older password. Reads warn, and `held accept` restores it.

**Cause.** A peer keeps such an edit only if it stored it before the time in the removal, which is by the remover's clock. The skew is measured, but not used here.

**Tried.** Nothing yet.

**Test.** `lab/sim/known/slow-remover.txt`.
