# A new device waited for old servers that every other device had left

State: fixed

**Found by** a model tester (`sync` and the operator's tools): `newcomer-waits-for-a-list-all-have-left`. It came with [needing an answer from each list](W2-a-moved-vault-vouches-for-peers-that-stayed.md), and was never released.

**How it showed.** A vault moved, all its devices confirmed that, and the old servers were shut down. A phone that was paired later exited 7 at each `sync` with no peer online, until every other device had synced again.

**Cause.** The newcomer had no statement of an absent peer, and took it to be on the list with which it had been paired. Devices pass on the statements only of peers that use no mailbox, and a newcomer cannot open an older deposit.

**Fix.** In a vault that has changed its servers, a device also passes a peer's statement on to one that has never heard that peer (`MayMisplace`), by a live path and in its slots.
The statement only rides along with a deposit that is due anyway, so it causes none.

**Incomplete fix.** At first it went only by a live path. A model tester (the fixes to mailboxes and restores) showed two devices that then never got it while they synced in turns:
one recovered from a backup with `--keep-others`, and one paired within 2 s of the absent peer's last word.

**Not taken.** Excusing a peer that the newcomer has never heard. That peer may really be on the old list, with an edit.

**Left, by a reading.** A newcomer that joined on an earlier release learns it from a peer's next deposit. That can take an hour if nothing is edited.

**Tests.** `TestANewcomerDoesNotWaitForAListThatAllHaveLeft` and `TestARecoveredDeviceLearnsInTurnsWhichListItsPeersAreOn` failed before.

**Cost.** One statement for each absent peer, until the newcomer has echoed it. Slots also carry the newcomer's, until each absent peer has echoed that.
