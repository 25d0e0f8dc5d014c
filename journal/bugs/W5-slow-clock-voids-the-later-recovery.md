# A slow clock lets the earlier of two recoveries win

State: fixed

**Found by** a model tester (leads): `slow-clock-voids-later-recovery`.

**How it shows.** The owner recovers on one machine, loses that too, and recovers from the same backup on a second, whose clock is a day slow. When they meet, the lost machine is the only one that is paired.

**Cause.** `inTime` in `internal/membership/roster.go` orders two recoveries that have not seen each other by the clocks of the machines that ran them.

**Fix.** A recovery whose clock is behind a time at which its own copy stored something is marked undated (field `56`). Its takeover voids every admission that does not name it. So it stands on its own devices, and gives the lost machine no key.
If the two meet, both raise `contested`, and the owner pairs one folder again.

**Wrong guess.** Pairing the other folder again first brought its takeover along, and then nobody was paired. The hand-over leaves that out.

**Not chosen.** Marking every recovery so. With right clocks, the devices of an earlier recovery would then no longer yield to a later one, and a NAS would go on syncing with a stolen laptop.

**Not fixable** while they do yield: a clock that is slow by less than the backup's age, or one that was fast in the earlier recovery, gives the very bytes of two right clocks in the other order. The device that loses raises `removed`, and one more recovery there stands.

**Test.** The scenario `slow-recovery`.

**Cost.** 36 bytes in such a removal, and 34 in each later recovery. 49c67af still goes by the times.
