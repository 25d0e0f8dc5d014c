# A thief's renewal ended the alarm about his recovered device

State: fixed

**Found by** a model tester (the fixes to removals). 49c67af has no such alarm at all.

**How it showed.** A stolen phone's recovery had [outlived its removal](S2-an-outlived-removal-raises-no-alarm.md). The thief ran `renew`. He stayed paired, and `contested` was never raised, or was cleared.

**Cause.** The alarm lasted only while the recovered identity itself was paired.

**Fix.** It lasts while that, a later identity, or a device admitted through one of those is paired. Its advice says to remove those too; it still gives only the recovered identity's ID.

**Test.** The scenario `thief-renews-a-missed-recovery`.

**Cost.** If the phone had paired a device of the owner's, removing the phone no longer ends the alarm, and the owner acknowledges it.

**Since then.** A removal [reaches such a recovery whatever the clocks say](S2-a-recovery-outlives-a-removal-by-its-clock.md), so this alarm is gone, and its tests require that the thief is out.
