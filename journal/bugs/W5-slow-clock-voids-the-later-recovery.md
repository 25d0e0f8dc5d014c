# A slow clock lets the earlier of two recoveries win

State: fixed

It is fixed where the clock is behind the copy that is recovered. What is left cannot be fixed without losing more.

**Found by** a model tester (leads): `slow-clock-voids-later-recovery`.

**How it showed.** The owner recovers on one machine, loses that too, and recovers from the same backup on a second, whose clock is a day slow. When they met, the lost machine was the only one that was paired.
A fast clock in the earlier recovery does the same. The device that loses raises `removed`, and one more recovery there stands.

**Cause.** `takenOver` in `internal/membership/roster.go` orders two recoveries that have not seen each other by the clocks of the machines that ran them.

**Fix.** A recovery that removes the others is refused, before it signs anything, if the clock is over five minutes behind the backup's signature, or behind the folder's last stored revision.
The error gives both times. The owner sets the clock, or says with `--trust-clock` that the copy's date is the wrong one. No rule of membership has changed, so a thief gains nothing; a backup that he has postdated costs one flag.

**A fix that was undone.** A recovery whose clock was behind a time at which its own copy had stored something was marked undated. It voided every admission that did not name it, so both sides stayed paired, apart, and raised `contested`.
(Pairing the other folder again at first brought its takeover along, and then nobody was paired.) But then an undated recovery [yields to no later one](S2-one-fast-edit-keeps-a-stolen-recovery-paired.md), and its NAS stays with the thief.
That is also why the refusal goes by the last date, and not by the highest.

**What is left.** A slow clock that is still after the copy's date, and a fast one in the earlier recovery. Call two recoveries from one backup X, dated 10:00, and Y, dated 11:00.
In one world both clocks are right. In the other X ran at 12:00, two hours slow. Neither machine has read anything that the other world lacks, so every stored byte is the same, and any rule gives both worlds one result.

| Result | First world, X is stolen | Second world, Y is stolen |
|---|---|---|
| Y stands (today) | right | the owner is out, with an alarm, until he recovers once more |
| X stands | the thief wins, with right clocks | right |
| both stand, apart | X's NAS goes on serving the thief | Y's does |
| both fall | the owner is out, with right clocks. If he hears first he stops sending, and X's NAS never learns | the same |

Only the first row is right whenever the clocks are. The last row was reasoned, not run.

**Tests.** `TestASlowClockDoesNotLetTheEarlierOfTwoRecoveriesWin`, `TestAFolderIsNotTakenBackUnderASlowClock` and `TestRecoverNeedsTrustClockForABackupFromTheFuture`. `lab/sim/known/slightly-slow-recovery.txt` shows what is left.

**Changed tests.** The case requires that `recover` succeeds under the slow clock, so it now ends in its set-up. The first test above has its steps: it demands the refusal, and then that the later recovery stands once the clock is set.
`lab/sim/known/slow-recovery.txt` is gone. The simulator calls the core, below the refusal, so it showed only what `--trust-clock` does.

**Cost.** A new error, `ErrClock`. A script or an app that recovers a copy with a date in the future must pass `--trust-clock` or `TrustClock`.

**Fixed since,** by [the roll](../the-roll.md). All above is about the releases before it. It takes the table's last row: both fall, with an alarm, until the owner recovers once more. No clock is read, so the refusal is gone and `--trust-clock` does nothing. `TestNoClockDecidesBetweenTwoRecoveries` and the scenario `slightly-slow-recovery` replace the tests above.
