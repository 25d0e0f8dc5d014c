# A wrong clock lets a stolen device's recovery outlive its removal

State: open

**Found by** a model tester (the fixes to removals). It is what [the alarm for it](S2-an-outlived-removal-raises-no-alarm.md) left.

**How it shows.** A phone runs `recover --keep-others` with its clock ahead, and is stolen. A laptop that has not heard of that removes it. The phone stays paired and reads new passwords, until the owner answers `contested` by removing it again.
A slow clock on the laptop does the same. On 49c67af the phone stays paired with any clocks, and there is no alarm.

**Cause.** A removal that has [missed a recovery](S2-removal-misses-a-recovery.md) reaches it only if it has the later time.

**Why no rule is right both ways.** Take a removal dated 10:00 and a recovery dated 11:00, neither of which has seen the other. With right clocks the owner has found his phone, and it must stay. With the phone two hours fast it was stolen after the recovery, and must go.
The bytes are the same, so one of the two comes out wrong.

**Tried: every such removal reaches the recovery.** That is one line in `missedRecoveries`, and it would make the alarm and `Outlived` needless. Of 37 testers' scripts on removals and recoveries, the three with a wrong clock then ended with the thief out, and one changed for the worse:
an owner with right clocks who runs `recover --keep-others` on a removed laptop, before it has heard of its removal, is removed again at its first sync, and must recover a second time. Its edits in between are held.
On 49c67af that recovery stands, and the script for [overruling earlier keys](S2-overruling-old-keys-removes-the-own-device.md) requires it. So the change was not kept, although it is the safer side against a thief.

**Test.** `TestARemovalReachesARecoveryThatAFastClockHasDated`, expected to fail. It first passes with right clocks.
