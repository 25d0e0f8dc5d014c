# A device can be cut off when its only servers were offered under keys that are renewed

State: fixed

**Found by** a model tester, as what [an earlier fix](a-renewed-home-server-strands-its-devices.md) leaves.

**How it shows.** A vault has no list, and one device has offered servers by `servers own`, or by a daemon that is now stopped. That device is renewed. Another that hears of this before the offer is made again leaves those servers, and so never hears of it.
Its `sync` fails and says that no mailbox is in use. A sync on one network, a bundle, or `servers own` with the same file on that device ends it.

**Cause.** An offer ends with its signer's keys, so that a thief's ends with his removal.

**Fix.** A device that knows of no other server goes on using the last offer of a device's earlier keys, and one that knows of others stays there until each peer does. That ends with a list, another offer, `servers own --none` on that device, or its removal.
Such an offer is still not in force: it is used only at home, which a thief knows anyway, and no sync counts it. An offer that is numbered beyond the renewal's cut is never used so.

| Not chosen | Why |
|---|---|
| Keep the offer in force | A thief of the old keys may have made it. It would see the vault's new place, and its word would count for `sync` |
| Have `renew` ask whether to repeat it | A script or an app cannot answer, and a `recover` would need the question too |
| Do the same for a removed device's offer | Its thief would see the devices' addresses for as long as the owner set no other server. To remove the only server is the owner's own word that he does without it |

**What stays.** If a thief offers his server to a vault with no other, under a number below the cut, a renewal alone does not end its use. `servers own --none` does.

**Tests.** `TestAnOfferMadeByHandOutlastsARenewal` and `TestALapsedOfferIsUsedOnlyUntilThereIsAnotherWord` failed before. The second also caught my first version, in which a remover left the server before the others had heard.
`TestWhatOldKeysOfferAfterARenewalIsNoLastResort` caught my second, which asked the graph what the cut contains: a device that had the acts before their links was cut off. `TestAnOfferOutlastsARecoveryInItsFolder` was written afterwards.
