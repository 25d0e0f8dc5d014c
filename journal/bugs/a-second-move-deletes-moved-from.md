# A second move deleted `moved-from`, with edits that the first could not read

State: fixed

**Found by** a model's reading, during [the fix for the first move](moved-from-goes-with-unread-edits.md). A test then showed it.

**How it showed.** A device moved to a new paper key while it lacked the key of some edit, so its old store stayed as `moved-from`. It then moved again, by `paper-key replace --no-sync` or `join --follow`. That deleted the store, and the edit with it.
The new test found a second fault: no command could read that edit even while the store was there. Only a recovery can, and that refuses a store from which [grants have been taken](the-old-paper-key-opens-the-vault-that-was-left.md).
By reading, a change of passphrase after one that was cut short deleted the store too. And `status` said that it stays "until another device has all".

**Cause.** A folder had room for one `moved-from`, and only the move that waits looked at its mark.

**Fix** (`driver/oldstore.go`). One function says whether a left store may go. If it may not, it moves inside the next one, as `moved-from/moved-from`. Changes of passphrase and keystore reach each. A marked store keeps all its grants, so a copy of it can be recovered.

| Not chosen | Why |
|---|---|
| Refuse every move until `purge --now` | A thief can cause an unreadable edit, and `--no-sync` is for the hour after a theft |
| Keep the first store, and not the second | The second is the net under a fault of its own move |

**What a tester broke.** The first fix missed edits that a sweep had found. With the doubt `sealed` the store was not marked, and was deleted at the first pairing. With `no-key` it lost its grants, since the one for the paper key alone was not in its history. `TestAMoveKeepsAnEditThatOnlyASweepHasFound` has both.

**Cost.** Each later move adds a store until `purge --now`, and purged values stay that long. The old paper key opens all of a marked store, and a thief can cause the mark.

**Tests.** `TestLaterMovesKeepTheStoreWithAnUnreadEdit` replaces the test that was expected to fail, for all three kinds of move. It reads the edit with the old paper key, and fails if the grants are taken out. The stores' suite moves twice.
