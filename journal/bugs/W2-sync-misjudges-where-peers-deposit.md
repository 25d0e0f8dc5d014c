# `sync` exited 0 with an old password after a second removal, or on a list of relays

State: fixed

**Found by** a model tester (the fixes to clocks and `sync`), and the third by a reading. All three are gaps in [the rule for places](W2-a-moved-vault-vouches-for-peers-that-stayed.md). The first was a regression from it.

| Case | Cause | Fix |
|---|---|---|
| `left-mailbox-vouches-for-a-relay-only-list` | A current place with no mailboxes was excused, so the six-hourly visit to an earlier list counted as an answer | Only an earlier place is excused for having none |
| `second-removal-makes-sync-exit-0` | A peer at an earlier removal's place writes to one mailbox at home, and an answer from any of the three was taken | The first at home must answer, and the other two are waited for, since the peer goes on to those if the first fails it |
| The same, with the peer reading | The remover's news is only at home, and a device whose peers had all confirmed the last removal that it knew gave home 2 s | Once a vault has moved, a round waits for home, until one there answers or all fail |

**Not taken.** Putting the places of earlier removals in the map. It would give three mailboxes and not one, but adds links and messages for as long as any peer lags.

**What followed.** `sync` could still exit 0 beside news that only a *failed* mailbox at home had. [That is fixed too](W2-sync-exits-0-beside-a-failed-mailbox.md).

**Tests.** `TestAMailboxOfAnEarlierListDoesNotSpeakForAListOfRelays`, and `TestSyncAcrossASecondRemovalWaitsForTheMailboxAtHome`, whose two halves each failed 2 runs of 2 before. Ranks are random, so without the fix it can pass when places overlap.

**Cost.** In a vault that has had a removal, a `sync` that no peer answers may wait 10 s for a silent mailbox at home. After a second removal it exits 7 while the first mailbox at home is down and a peer has not confirmed, for a week at most. On a list of relays only, it needs a device's answer.
