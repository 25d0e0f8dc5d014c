# A locked device does not count the values that a follower brings as held

State: fixed

**Found by** a model tester, on the real programs.

**How it showed.** A phone follows a move to a new paper key, and its unsynced password is held. A NAS with no passphrase stores that, counts none as held, and exits 0 from `status --check`. After one unlock it exits 7.

**Cause,** by a reading. `Unsettled` goes by hand-overs, the headers of copies and removed authors. A follower saves its held copies as plain edits, with none of those signs.

**Fix.** A device that brings held values to a new vault signs a hand-over that counts them, in the same transaction.

**Cost.** One act, which the other devices announce.

**Tests.** `TestALockedDeviceCountsWhatAFollowerBringsAsHeld`.
