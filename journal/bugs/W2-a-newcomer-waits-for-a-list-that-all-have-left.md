# A new device waited for old servers that every other device had left

State: fixed

**Found by** a model tester (`sync` and the operator's tools): `newcomer-waits-for-a-list-all-have-left`. It came with [needing an answer from each list](W2-a-moved-vault-vouches-for-peers-that-stayed.md), and was never released.

**How it showed.** A vault moved, all its devices confirmed that, and the old servers were shut down. A phone that was paired later exited 7 at each `sync` with no peer online, until every other device had synced again.

**Cause.** The newcomer had no statement of an absent peer, and took it to be on the list with which it had been paired. Devices pass on the statements only of peers that use no mailbox, and a newcomer cannot open an older deposit.

**Fix.** In a vault that has changed its servers, a device also passes a peer's statement on, by a live path, to one that has never heard that peer.

**Not taken.** Excusing a peer that the newcomer has never heard. That peer may really be on the old list, with an edit.

**Left, by a reading.** Nothing is passed on about a peer that spoke within the last seconds, so a newcomer that it has missed learns of it at its next live exchange with a device that knows it.

**Test.** `TestANewcomerDoesNotWaitForAListThatAllHaveLeft` failed before.

**Cost.** One statement for each absent peer, until the newcomer has echoed it.
