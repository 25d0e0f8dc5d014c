# A change of passphrase deletes the vault that a move left, and does not say so

State: open

**Found by** a model tester, on the real programs.

**How it shows.** After `paper-key replace`, and before any device has followed, `passphrase change` deletes `moved-from`, with its log of who changed what. The guide says that it stays until another device has all its edits. No record is lost.

**Cause,** by a reading. `ChangePassphrase` drops that store [on purpose](../new-paper-key.md), since the old passphrase would open it.

**Fix.** None was tried. One idea: wrap the old store's keys anew.

**Test.** `TestTheVaultThatWasLeftOutlivesAChangeOfPassphrase`, expected to fail.
