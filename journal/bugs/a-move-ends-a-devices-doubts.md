# A new paper key ended the doubts of the device that moved

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After `paper-key replace` on a restored folder, `get` gave the old password with no warning, and `backup --force` replaced a fuller file.

**Cause.** The plan warned once. The new vault kept nothing of that.

**Fix.** A device that lacks edits when it moves raises `restored` in the new vault, and has the doubt `lost` until the owner acknowledges that. So reads warn, and a backup exits 7 and replaces no file. `get` exits 0, where the restored folder's exited 7.
Ending the doubt by counting followers was not built: a fresh device, or a pairing that failed, would count too.

**Test.** `TestAMoveKeepsTheDoubtOfARestoredFolder`, which failed before. A model tester found that `renew` ended the new doubt, and the test now covers that.

**Cost.** One alarm to acknowledge after such a move.
