# A phone could not follow a move that it missed

State: fixed

**How it showed.** The phone was closed, and the mailbox down, during `paper-key replace`. The command said to run `keystead join --follow` on the phone, which has no command.
The app went on with the old passwords, and offered no way to pair. The only way on was to clear its storage, and so lose its local-only edits. With the mailbox up, it heard of the move and could follow.

**Cause.** The page offered Pair again only once it had heard of a move, and never set `Setup.Follow`.

**Fix.** Tools has Follow a new paper key, which warns that the inviting device gets all that this one holds. For a browser, the command names that.

**Test.** `TestADeviceThatHasNotHeardOfAMoveFollowsOnlyIfTheOwnerSaysSo` failed before the fix. It calls the page's action. The screen was tried by a script, in Chromium.
