# A sync failed after a mailbox had moved, though it had read that mailbox

State: fixed

**Found by** a model that followed the manual's steps for a move, on the real programs, in a pool of one server.

**How it showed.** A mailbox moved to another address with its folder. A device took the new edition, read the mailbox and got its peer's edit, but exited 7: it "could not read" the old address. That lasted until the peer synced.
It needed a list with no anchors, on which that mailbox could not be done without.

**Cause.** A sync counts the mailboxes of each list that a peer may be on, and knew each only by that list's addresses.

**Fix.** Such a mailbox is also tried at the addresses that the list in force gives its key. To use only those would be simpler, but a mistake in the new list would then cut off the peers that are on the old.

**Tests.** `TestASyncCountsAMailboxThatHasMoved` failed before. `TestAMailboxMovesWithItsDeposits` has the manual's steps.
