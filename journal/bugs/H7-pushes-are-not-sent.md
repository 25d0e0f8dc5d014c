# Pushes that were owed were not sent, or were given up on

State: fixed

**Found by** a model tester (apps), and the last by a model's reading of the libraries.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `H7-attachment-is-pushed-once`: a phone that got part of a file was never woken again | Holding the revision counted as acknowledging it | A stated gap at one of this device's attachments is news. While the peer asks for chunks, the push is repeated eight times | `TestAPhoneThatLacksAnAttachmentIsPushedToAgain`, `TestAPeerThatIsFetchingIsWokenMoreOftenButNotForEver` |
| `H7-wait-synced-drops-push` | `WaitSynced` went offline during the push's 300 ms wait, and an offline device plans none | Whatever call is the last to use the network sends what is owed first | `TestWaitSyncedPushesBeforeItGoesOffline` |
| `H7-same-endpoint-after-removal`: it turned `active`, and the service refused its pushes | It was signed again with the new count of removals and a new VAPID key | An endpoint keeps the count and the key with which it was first told | `TestAnEndpointThatARemovedDeviceKnowsStaysStale` |
| `H7-push-gives-up-on-dead-connections` | A round ends sooner than a silent connection is given up | A `Sync` that reached nobody pings the connections that are older than it, and goes round again if one is lost | `TestSyncOutlastsConnectionsThatHaveDied` |
| Retries used a dead HTTP/2 connection for three minutes | A request that times out leaves its connection in the pool | HTTP/2 pings. A dial to a private service also has a deadline now | `TestARetryDoesNotUseADeadHTTP2Connection` |

**A fix that was not enough.** With the gap counted as news, the first case got its second push and still failed: two wakes of nine seconds did not carry 500 kB
at 256 kbit/s, and the third push was ten minutes away. Repeating for as long as the peer answers was rejected, since one that can never finish would be woken for ever.

**Not changed (K40).** Only an edit's author pushes, so if it cannot reach the push service the phone gets the edit at its next scheduled sync. Having every holder push would be
a new protocol, with a wake from each. ([Later](H7-only-the-author-pushes.md) it turned out to need none.) The entry's other two parts, an attachment left in one mailbox and a server frozen behind a proxy, are not about pushes and were not worked on here.

**Cost.** Up to six more pushes for an attachment. `WaitSynced` may return up to 3 s later on a device that is not connected and owes a push. A `Sync` on dead connections
takes longer: its test takes about 8 s. An idle HTTP/2 connection is pinged every 10 s of the 30 that it is kept.
