# A move forgot a missing attachment, and a second one split the vault

State: fixed

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| After `paper-key replace` with an attachment still to come, `backup` and `export` exited 0 | The new vault has no trace of it, and only missing edits were passed on as a doubt | The move waits for attachments. With `--no-sync` the new vault has the doubt `lost` |
| A device that had heard of a move ran `replace` too, as its warning seemed to advise. Neither vault could follow the other | Nothing refused | It refuses while the mover is paired, until `paper-key stay`. The warning is reworded |

**Cost.** After a thief's move, the owner must remove that device or run `paper-key stay` before his own. Both work offline.

**What is left.** After `--no-sync`, `attachment get` says "not found", with the doubt's warning. Two moves that cross unseen still make two vaults.

**Tests.** `TestAMoveDoesNotForgetAMissingAttachment` and `TestADeviceThatHasHeardOfAMoveMakesNoSecondOne`.
