# A chain that was cut short of a recovery's past proved nothing

State: fixed

**Found by** a model tester (the fixes to chains of keys): `join-fails-three-devices-after-a-recovery`, `removed-device-is-not-told-behind-a-recovery` and `old-release-device-behind-a-recovery-stays-a-stranger`. c71e8c6 has none of the three.

**Cause.** A recovery [does not count until its folder's past is stored](S2-a-device-is-judged-by-part-of-its-chain.md). A welcome, a dismissal and any letter of 49c67af may have only the end of a chain.

## What is fixed

| How it showed | Fix | Test |
|---|---|---|
| In an old vault, `join` failed at every try if the welcome's chain began with a recovery | The newcomer takes its sponsor's word for that device, as for the welcome's signers, until it has the acts. That needs nothing of the sponsor's release | `TestANewcomerJoinsWhereverItsWelcomeCutsARecoveredChain` |
| A removed device was not told by mailbox, once its remover had had a dozen new keys | A dismissal from a sender that cannot be checked is read as a chain page is: what counts is stored, if it ends the reader's membership | `TestADismissalNeedsNoChainToItsSender`, `TestAStrangersDismissalNeedsARemovalThatCounts` |

A device of 49c67af that descends from a recovery stayed a stranger to an upgraded one that had never heard of the recovered folder. [The two no longer sync](../version-gate.md) in any case,
and `TestADeviceBehindARecoveryIsMetOnceItIsUpgraded` shows that its upgrade ends that. It replaces an expected failure.

**Cost.** One more trial of such a stranger's acts; not measured. No format has changed.

## A remover with a long chain

- If the removal was signed after some twenty new keys that the removed device has not heard of, its signer could not be checked either, and only a live link told it. The test is `TestADismissalReachesBackOverALongChainToItsSigner`.
  With renewals alone that was always so. With a recovery among them it was a regression from c71e8c6, which [the roll](../the-roll.md) has ended: `TestADismissalNeedsNoChainToASignerThatARollLists`.

**Narrowed.** A dismissal kept half of its 32 KiB for other signers' chains, even where its one removal was the sender's own. That room now goes to the sender's chain, and the tester's case passes.
Beside one recovery, 18 renewals now fit where 9 did. `TestADismissalGivesAllItsRoomToTheRemoversChain` failed before. Word of a removal can be 16 KiB larger, within what a deposit leaves free for it.
That only moved the limit.

**Fixed.** The removed device now asks for [bare pages](../word-of-a-removal.md), each of which takes the place of the word. The last comes with the dismissal. The scenario `dismissal-comes-in-pages` failed before. Each page takes one turn of both.

**Tried, and taken out.** A recovery listed the removals that had left its folder paired, and counted without its past wherever no other was stored. That let the device of 49c67af in.
It also let a thief in without his past, at a device that had not heard of his removal. He removed the owner's phone there, and the paper key could not undo that, since nothing tied him to the keys that the phone had removed.
His letter and that of 49c67af have the same acts. `TestThePaperKeyUndoesTheRemovalOfAThiefWhoHidesHisPast` failed with that rule, and guards against it.

## Changed tests

`TestADismissalNeedsNoChainToItsSender`, `TestAStrangersDismissalNeedsARemovalThatCounts` and `TestADismissalReachesBackOverALongChainToItsSigner` have 24 renewals, not 12, so that the chain still does not fit. What they require is the same.
