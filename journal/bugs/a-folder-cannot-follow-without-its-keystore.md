# A folder that has lost its keystore cannot follow a move

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** An app's folder is restored to another phone, and the paper key has been replaced. `Join` with `Follow` fails with `ErrKeystore`, as `Open` does. Edits that only this folder has stay there, where a `Reader` can still read them.

**Cause,** by a reading. `followMove` calls plain `Open`. Only `Recover`, and `Join` within one vault, do without the keystore.

**Fix.** `followMove` opens the old store with the keystore optional. If the link key is missing, the driver takes no step, so nothing is stored, signed or sent under the old identity. A move needs only to read that store.

**Test.** `TestAFolderFollowsAMoveWithoutItsKeystore`, which failed before. It also looks for the folder's unsynced edit on the other device.

**Cost.** None.
