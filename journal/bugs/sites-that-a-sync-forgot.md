# `sync` succeeded without a left edit, or failed for nothing, as servers changed

State: fixed

**Found by** model testers on the real programs, except where the table says otherwise. [One list of sites](../one-list-of-sites.md) has the design, and what failed on the way.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `servers set`, a peer exited 0 without a left edit, turn after turn | With anchors only the last edition was kept, and a series of one was taken for the pinned edition and dropped | Every followed series is kept | `TestANewListKeepsTheEditionThatAPeerIsOn` |
| An edit was called left though a peer knew only an own server whose offer had ended | Ended offers were marked as needed by no sync | They are sites for a peer that knows no list with mailboxes | `TestAnEndedOfferCountsForAPeerThatKnowsNoOther` |
| By reading: a peer took an offer that was then replaced, and its edit there was missed | Only the offer that it had last stated was used | The latest three in between are sites too | `TestAnOfferCountsThatAPeerMayHaveTakenSinceItsLastWord` |
| A device that had been off for 31 to 37 days exited 0 without a left edit | The author gave up that device's edition after 30 days, and its last slot there lived seven more | No time ends an edition that a peer states | `TestNoTimeEndsTheEditionThatAPeerIsOn` |
| The simulator: with the mailboxes down, a third device's answer excused a `stale` author | Any answer excused a stale peer | The mailboxes in use must be read all the same | `TestAStalePeersMailboxesAreReadWhoeverAnswers` |
| The simulator: a device that had been off for four days set a new list while the old mailboxes were out of reach, and its `sync` succeeded | Every peer looked stale to it, and a stale peer's earlier list was excused | Only a week after the vault has left that, or once the owner has acknowledged the warning | `TestAStalePeersDeadListIsGivenUpByTheOwnerOrAfterAWeek`, and the scenario `stale-peers-excuse-unread-mailboxes` |
| The simulator: an edit was called left for a peer that had never heard of any mailbox | The list in force joined every peer | It is not left, and that peer is named | the scenario `nothing-is-left-for-a-peer-with-no-servers` |
| After a skipped edition, or on a newcomer, `sync` failed for long-retired mailboxes | An unknown edition counted as the oldest kept | It counts as the last that both have had | `TestASkippedEditionSendsNoSyncBackToRetiredMailboxes`, `TestANewcomerDoesNotNeedTheVaultsFirstEdition` |
| After a server's token changed, `sync` failed on the mailbox that it had just read | The earlier list's entry kept the earlier token | It takes the later one | `TestANewTokenHoldsForAPeerOnTheEarlierList` |
| With three of six mailboxes gone, no edition was asked for | Only a reader's number was compared | An author's is too, in each site in force | `TestTooFewMailboxesForAnAuthorAskForAnEdition` |
| A browser whose servers had all gone had no edition after 37 s | Inferred: its dials had not failed yet | In a `sync`, a mailbox that has not opened in 2 s counts as failing for this, unless the link is slow | `TestASyncWhoseMailboxesAllHangAsksForAnEdition` |
| After servers had moved, `sync` exited 7 for an old address | Inferred: it took an edition from the middle of the moves, and asked only once in a `sync` | It asks again after each new edition that leaves it stranded | `TestOneSyncAsksAgainIfANewEditionLeavesItStranded` |
| The servers died while a laptop was off, and a new list was set. The laptop's page was green, and neither device named the step | The page looked at no connection | It says "No server answers". Both devices say to set that list on the laptop | `TestAnAuthorNamesThePeerWhoseServersAreGone`, `TestWhatThePageSaysOfOtherDevices` |

Each test of the library failed before. The two inferred faults were not shown again on the real programs, before the fix or after.

**Cost.** A device in a drawer keeps its edition's mailboxes in use until it is removed, and if those are gone no edit is called left for it.
While a device is `stale`, a `sync` with no mailbox in reach exits 7 although another device has answered, as it already did in the first three days.

**What is left.** A stale peer that cannot hear of the change may still leave an edit on the old servers after that week. A `sync` that cannot reach them then succeeds, and names that peer.
