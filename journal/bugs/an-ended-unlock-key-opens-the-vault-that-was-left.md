# An unlock key that has been ended still opens the vault that a move left

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** An app has an unlock key, and calls `ReplacePaperKey` and then `RemoveUnlockKey`. The key still reads the passwords in `moved-from`. That folder stays until another device has followed, so on a vault's only device it stays for good. Removing the key before the move works.

**Cause,** by a reading. `GiveWayTo` never calls `LinkGuard.Disarm` on the store that it leaves.

**Fix.** That store is now one of the folder's earlier stores: it is disarmed at the move, at each opening, and by `RemoveUnlockKey`, which fails if it cannot. A keystore that comes later wraps its link key too.

**Tests.** `TestTheUnlockKeyDoesNotOpenTheVaultThatWasLeft` and `TestAKeystoreThatComesAfterAMoveGuardsTheVaultThatWasLeft`. Both failed before.

**Cost.** While `moved-from` exists, each start opens it and reads two values. That was not timed.
