# A recovery outlived a removal with no alarm

State: fixed

**Found by** a model tester (the fixes to removals). 49c67af has no such alarm at all.

**How it showed.** A stolen phone had been recovered, and a wrong clock made that seem later than [the removal that missed it](S2-removal-misses-a-recovery.md). It stayed paired. Nobody raised `contested` if the paper key had signed the removal, or the remover had since been renewed.

**Cause.** Only the device whose present keys had signed the removal raised it.

**Fix.** Every other device raises it when it learns of both, unless it is still joining.

**Tests.** `TestARemovalReachesARecoveryWhateverTheClocksSay` and the scenario `renewed-remover-misses-a-recovery`.

**Changed tests.** `recovery-after-an-unheard-removal` required no alarm on the third device, and now requires one. `false-alarm` allows it on any device that holds both acts.

**Cost.** An owner who recovers a phone that he had removed acknowledges the alarm on each device.

**Since then.** A removal [reaches such a recovery whatever the clocks say](S2-a-recovery-outlives-a-removal-by-its-clock.md), so this alarm is gone, and its tests require that the thief is out.
