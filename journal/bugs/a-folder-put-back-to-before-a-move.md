# A folder put back to before it followed a move raised no alarm

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** `get` gave the old password with exit 0, though the notes outside the folder were whole.

**Cause.** Those notes are kept by vault and device, and the old store was level with its own.

**Fix.** At the move, the old vault's note for that folder names the new device. A store that does not know its folder's last tenant counts as restored.

**Test.** `TestAFolderPutBackToBeforeItFollowedIsRestored`, which failed before. A first test put back the device that moved, and passed without the fix: its last round raises its counter.

**Cost.** None.
