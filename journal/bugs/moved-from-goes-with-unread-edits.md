# `moved-from` was deleted with edits that the move could not read

State: fixed

**Found by** a model tester's reading. A test then showed it.

**How it showed.** A device moved while it lacked the key of some edit. Once another device had the new vault, the old store was deleted, though the old paper key could still have read that edit there.

**Cause.** Only the new vault was asked whether anything would go.

**Fix.** The move marks such a store, in that store, and it then stays until `purge --now`.

**Cost.** A thief's unreadable edit keeps it too, and with it a grant to the old paper key. It also stays after a follower has brought the edit.

**What was left.** A further move [still deleted it](a-second-move-deletes-moved-from.md).

**Test.** `TestTheOldStoreStaysWithAnEditThatWasNotMoved`.
