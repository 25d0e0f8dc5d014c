# A second move that does not wait deletes `moved-from`, with edits that the first could not read

State: open

**Found by** a model's reading, during [the fix for the first move](moved-from-goes-with-unread-edits.md). A test then showed it.

**How it shows.** A device moves to a new paper key while it lacks the key of some edit, as in `TestTheOldStoreStaysWithAnEditThatWasNotMoved`. Its old store stays as `moved-from`, where the old paper key can read that edit.
It then moves again, by `paper-key replace --no-sync` or `join --follow`. That deletes the store. The edit is lost unless another device has it.

**Cause.** Only the move that waits looks at the old store's mark, and a folder has room for one `moved-from`.

**Suggested fix,** not tried. Keep a marked store under another name, or refuse every move until `purge --now`.

**Beside it,** by a model tester's reading: a marked store has no time limit. So purged values outlast their 30 days there, while `status` says that it stays "until another device has all".

**Test.** `TestASecondMoveKeepsTheStoreWithAnUnreadEdit`, for `--no-sync`. `join --follow` has none.
