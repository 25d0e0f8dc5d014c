# An unlock key that has been ended still opens the vault that a move left

State: open

**Found by** a model tester, on the real programs.

**How it shows.** An app has an unlock key, and calls `ReplacePaperKey` and then `RemoveUnlockKey`. The key still reads the passwords in `moved-from`. That folder stays until another device has followed, so on a vault's only device it stays for good. Removing the key before the move works.

**Cause,** by a reading. `GiveWayTo` never calls `LinkGuard.Disarm` on the store that it leaves.

**Fix.** None was tried. One idea: disarm that store at the move and at each opening, as is done for earlier stores.

**Test.** `TestAnEndedUnlockKeyDoesNotOpenTheVaultThatWasLeft`, expected to fail.
