# A change of passphrase deletes the vault that a move left, and does not say so

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** After `paper-key replace`, and before any device has followed, `passphrase change` deletes `moved-from`, with its log of who changed what. The guide says that it stays until another device has all its edits. No record is lost.

**Cause,** by a reading. `ChangePassphrase` drops that store [on purpose](../new-paper-key.md), since the old passphrase would open it.

**Fix.** Its keys are wrapped under the new passphrase, before those of the present store are. So the old passphrase never outlasts a change that succeeded. If the change is cut short between the two, `moved-from` has the passphrase that was asked for. A store that is too damaged to amend is deleted, as before.

**Tests.** `TestTheVaultThatWasLeftTakesANewPassphrase`, which failed before. `TestADeviceThatAThiefHasRemovedCanMove` had pinned the deletion. It now checks the reason for it: that the old passphrase is refused.

**Cost.** While `moved-from` exists, a change of passphrase hashes twice more, and the device does not sync meanwhile.

**A fault of the first fix.** It spared a store that the old passphrase did not open. A model tester showed that after `recover`, the passphrase before that one went on opening it. Such a store is now deleted, and a recovery itself takes the wrapped keys out. `TestARecoveryEndsThePassphraseOfTheVaultThatWasLeft` and `TestAChangeThatWasCutShortLeavesNoPassphraseBehindTheNext` failed before.
