# A first keystore does not cover a half-joined folder's earlier store

State: fixed

**Found by** a model tester (the clients), who once opened a `kept-*.db` with no keystore, and a reading of when that can be.

**How it shows.** A folder has never been opened with a keystore. An app calls `Join` there with one, and that is cut short; or it first brings its keystore to a folder that is half joined.
`Open` then needs the keystore, but `kept-*.db` still has the earlier identity's link key unwrapped. Until the pairing is complete, a copy of the folder can speak for that identity, if it is still paired. It cannot read or write records.
A copy from before the keystore could do the same.

**What holds.** An earlier store whose key was wrapped stays so, and a copy of it does not open: `TestAnEarlierStoreKeepsItsLinkKeyWrapped`. The half-joined folder itself reads it without that key, by design, since losing the keystore is a reason to pair again.

**Cause.** Only `Open` wraps a bare key, and only in the present store. Nothing writes to an earlier one.

**Fix.** `Open` and `Join` now wrap it, [in place](L5-what-a-tight-disk-leaves.md): one transaction, which is as safe as any other, and then zeros over the free pages. bbolt's own lock keeps it apart from readers.
The author keys under an unlock key go at the same time. `Join` is said to end that key, and it still opened the earlier store.

**What is left.** If the disk refuses that write, a warning is logged and the next start tries again, as for the present store's own key.

**Tests.** `TestAFirstKeystoreCoversTheEarlierStoreToo` was expected to fail. `TestAnUnlockKeyDoesNotOpenTheEarlierStore` is new.
