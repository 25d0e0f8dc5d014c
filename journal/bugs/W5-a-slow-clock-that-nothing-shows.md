# A wrong clock that nothing shows still orders two recoveries

State: open

**Found by** a reading, as what is left of [the case that shows](W5-slow-clock-voids-the-later-recovery.md).

**How it shows.** The later of two recoveries has a clock that is slow by less than its backup's age, or the earlier had a fast one. When they meet, the later device raises `removed`, and the earlier is paired. One more recovery on the later stands.

**Cause.** The two have signed the very bytes of two right clocks in the other order.

**Why it is open.** The only rule without clocks is that neither yields. With right clocks a NAS would then go on syncing with a stolen laptop after the owner's second recovery, which is worse and more common. That was reasoned, not run.

**Test.** `lab/sim/known/slightly-slow-recovery.txt`.
