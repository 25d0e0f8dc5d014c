# A folder that has lost its keystore cannot follow a move

State: open

**Found by** a model tester, on the real programs.

**How it shows.** An app's folder is restored to another phone, and the paper key has been replaced. `Join` with `Follow` fails with `ErrKeystore`, as `Open` does. Edits that only this folder has stay there, where a `Reader` can still read them.

**Cause,** by a reading. `followMove` calls plain `Open`. Only `Recover`, and `Join` within one vault, do without the keystore.

**Fix.** None was tried. One idea: open the old store for reading only, with the keystore optional.

**Test.** `TestAFolderFollowsAMoveWithoutItsKeystore`, expected to fail.
