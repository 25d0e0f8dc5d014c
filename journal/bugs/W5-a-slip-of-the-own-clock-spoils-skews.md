# A step back of a device's own clock was taken for its peers' error

State: fixed

**Found by** a model tester (the fixes to clocks and `sync`). Both are regressions that no release had.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `holders-slow-clock-holds-a-synced-password` | A NAS falls back a day just before a removal comes. A password that it had stored in time is held on every device | Its own lag was stored as [the remover's lead](S1-a-fast-remover-applies-a-thiefs-edits.md), and added to readings from before the step | A slip remembers the skews from before it. What was stored before an open slip is judged by those, and the rest by the latest |
| `clock-slip-makes-undo-since-forget-a-slow-peer` | `undo --since` passes over a slow peer's edit in silence | [The end of a slip](W5-undo-since-misses-an-edit-under-a-slow-clock.md) forgot every skew, also those from before it | Of the skew from before the slip and the latest, the one nearer to zero stays |

The second rule also suits a fast clock that is put right, which makes the same step. There the later measurement is the good one.

**Not taken.** No lead at all during a slip: a thief's edit that is stored by the slow clock would be in time for a day. Taking the size of the step off the lead: across a restart that size is short by the time that the device was off, and the password was as good as held again.

**Left.** If the remover's clock jumps ahead *and* the holder's then steps back, after it has stored a thief's edit and before it measures the jump, the edit applies. The holder has then read just what it reads in the first case above, where only its own clock is wrong.
That is an unmeasured lead, which is open in the file linked above.

**Tests.** `TestAnEditIsJudgedByTheLeadOverTheClockThatStoredIt`, which has two thieves too, and `TestTheEndOfASlipLeavesTheSkewThatARightClockMeasured`. Both failed before.

**Cost.** While a slip is open, about 25 bytes of state for each peer whose clock was off.
