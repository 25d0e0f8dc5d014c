# A first keystore does not cover a half-joined folder's earlier store

State: open

**Found by** a model tester (the clients), who once opened a `kept-*.db` with no keystore, and a reading of when that can be.

**How it shows.** A folder has never been opened with a keystore. An app calls `Join` there with one, and that is cut short; or it first brings its keystore to a folder that is half joined.
`Open` then needs the keystore, but `kept-*.db` still has the earlier identity's link key unwrapped. Until the pairing is complete, a copy of the folder can speak for that identity, if it is still paired. It cannot read or write records.
A copy from before the keystore could do the same.

**What holds.** An earlier store whose key was wrapped stays so, and a copy of it does not open: `TestAnEarlierStoreKeepsItsLinkKeyWrapped`. The half-joined folder itself reads it without that key, by design, since losing the keystore is a reason to pair again.

**Cause.** Only `Open` wraps a bare key, and only in the present store. Nothing writes to an earlier one.

**Not taken,** by reasoning; no fix was tried. Wrapping the key means rewriting what may be the only copy of the vault, which readers open without a lock.

**To avoid it,** call `Open` with the keystore before `Join`, or remove the earlier identity.

**Test.** `TestAFirstKeystoreCoversTheEarlierStoreToo`.
