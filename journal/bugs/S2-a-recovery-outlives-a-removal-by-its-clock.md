# A wrong clock lets a stolen device's recovery outlive its removal

State: fixed

**Found by** a model tester (the fixes to removals). It is what [the alarm for it](S2-an-outlived-removal-raises-no-alarm.md) left.

**How it shows.** A phone runs `recover --keep-others` with its clock ahead, and is stolen. A laptop that has not heard of that removes it. The phone stays paired and reads new passwords, until the owner answers `contested` by removing it again.
A slow clock on the laptop does the same. On 49c67af the phone stays paired with any clocks, and there is no alarm.

**Cause.** A removal that has [missed a recovery](S2-removal-misses-a-recovery.md) reached it only if it had the later time.

**Why no rule is right both ways.** Take a removal dated 10:00 and a recovery dated 11:00, neither of which has seen the other. With right clocks the owner has found his phone, and it must stay. With the phone two hours fast it was stolen after the recovery, and must go.
The bytes are the same, so one of the two comes out wrong.

**Fix.** Every such removal reaches the recovery. `Outlived`, its alarm and the simulator's excuse for that are gone. Of the two wrong answers this picks the one that the owner sees and can mend.
If he runs `recover --keep-others` on a removed laptop before it has heard, it is removed again at its first sync. Its alarm says to recover once more. That recovery names no earlier keys, so it stands, and it keeps the edits in between.

The rule was tried once before and not kept, because one tester's script of 37 required the first recovery to stand. Safety against a thief has since been put first.

**Old vaults.** A recovery by 49c67af names no device, so the rule does not touch it. On that release's programs a laptop was removed and then recovered, and a phone renewed and recovered twice.
Upgraded before or after they synced, all three devices stayed paired and showed every value.

**Tests.** `TestARemovalReachesARecoveryWhateverTheClocksSay` and `TestASecondRecoveryAnswersARemovalThatTheFirstHadMissed`.

**Changed tests.**

| Test | Required | Requires |
|---|---|---|
| `TestARecoveryThatOutlivesThePaperKeysRemovalRaisesAnAlarm`, and the expected failure | an alarm | merged into the first test above: the phone is out |
| `renewed-remover-misses-a-recovery`, `thief-renews-a-missed-recovery` | an alarm | the thief is out |
| `recovery-after-an-unheard-removal` | the first recovery stands | it falls with an alarm, and the second stands |
| `TestOverrulingEarlierKeysSparesARecoveryAfterARenewal` | began with a removal that the recovery outlived | begins without that removal |
| seven scenarios and `known/erasing-waits-for-a-key`, which recover a removed device's backup | the simulator's `rescue` opened it as a folder, so the removal now reached it | the same results, with `rescue … keep file`, which opens it as `recover --backup` does. `removed-folder-has-a-given-up-edit` keeps the folder's case, with a second recovery |
| the tester's script for [overruling earlier keys](S2-overruling-old-keys-removes-the-own-device.md) | the first recovery stands, so it now ends in its set-up | in an adapted copy: the advice, the second recovery, and that the paper key spares the device that uses it |

**Cost.** That second recovery. On 49c67af the first one stood.
