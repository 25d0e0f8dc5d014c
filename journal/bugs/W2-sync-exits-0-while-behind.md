# W2. `sync` exits 0 on a device that is behind

State: fixed

**Found by** model testers (load and the servers). Three causes.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `restored-disk-is-called-in-step` | An edit that went by relay left no trace in the mailboxes, so a rolled-back peer read a statement as old as itself | A device rewrites a slot that shows less than it holds, when it goes offline, and in a `sync` that some peer does not answer | `relayed-edit-leaves-a-trace` |
| `deposit-is-unread-after-renew` | A deposit sealed to the device's old keys was passed over, and the round counted as complete | It is kept as a sign of being behind, until that peer shows that it knows the new keys, or the deposit expires. The peer's next turn brings the edit | `TestADepositForOldKeysIsASignOfBeingBehind` |
| `sync-skips-configured-peer` | The round ended when a mailbox had answered, before a link to a configured address was made | `sync` gives such an address 2 s, and 10 s once a device answers there | `TestSyncWaitsForAConfiguredPeerThatIsSlowerThanTheMailbox` |

All three tests fail on 49c67af.

For the second I did not keep the old link key for reading. A recovery has no old key, so the sign is needed anyway, and a key that outlives its renewal is one more secret to guard.
[That was reversed](H1-new-keys-cannot-open-a-deposit.md), and the test is now `TestADepositThatCannotBeOpenedIsASignOfBeingBehind`.
My first idea, to take any slot that a receipt shows as newer than the statement held, would have made `sync` fail for good after a dead peer's deposit had expired.

A model tester (the fixes to deposits) then renewed both devices, in `two-renewals-sync-exits-0-behind`. The writer of the unopened head was then unknown, and I had counted only known peers.
Such a head is now a sign for every peer that does not know this device's keys. The same test covers it.

**Cost.** A check-in at each mailbox when a device that has received something goes offline. After `renew` or `recover`, `sync` can exit 7 until each peer with an unread slot has synced, seven days at most.
With a configured peer that is off, `sync` takes 2 s.

**Left.** If both daemons are killed, and not stopped, the rolled-back device's first `sync` has no sign. It gets one after its peer's next `sync`.
