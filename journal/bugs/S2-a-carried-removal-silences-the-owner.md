# A removal that reached a recovered device silenced that device's own

State: fixed

**Found by** a model tester (the fixes to removals). It came with [carrying a removal over to a recovery](S2-removal-misses-a-recovery.md); 49c67af does not have it.

**How it showed.** The owner recovered the laptop and removed a stolen phone. The thief then removed the laptop's earlier keys, and the NAS heard him first. The laptop was out, his edit applied with no alarm, and the paper key on the NAS did not bring the laptop back.

**Cause.** The NAS stored no admission of a sender that was not paired. So the laptop stayed a stranger, and a stranger's removal is neither reported nor set aside for the paper key.

**Fix.** The paper key's admission of such a sender is stored if it offers a removal. The two removals are then contested as if there had been no recovery: the NAS raises `contested`, and `devices remove --paper` there brings the laptop back and holds the thief's edit.

**Not chosen.** Not carrying a removal whose signer the recovered device has removed. A thief with a recovered phone could then come back at any later time, and throw out the owner, by removing his remover.

**Test.** `TestThePaperKeyBringsBackARecoveredDeviceWhoseEarlierKeysAThiefRemoved`.

**Cost.** In 49c67af the recovery shielded the laptop from this removal. Now the thief wins the race, as he does against any other device, until the owner answers the alarm with the paper key.

**Since then.** That covered one recovery. The admission is now [set aside with the removal](S2-a-device-is-judged-by-part-of-its-chain.md), for any chain of new keys.
