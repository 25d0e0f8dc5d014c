# Releases do not sync with each other

**Decision.** A statement begins with its protocol's number: 3 in 0.6.0 and 0.7.0, and 4 [since 0.8.0](#the-second-gate-080). An earlier release gets no edit and no content key, hears removals, and says that it must be upgraded. Its own edits and bundles are still taken.
Its statements count for nothing, it cannot pair with this release, and it refuses a folder that this release has opened. [Upgrading](../docs/use/upgrading.md) has what users see.

## The problem

The fourth and fifth releases synced with each other. A model's review of the open bugs counted eight rows that needed a device on the fourth, four of them a wrong answer or help for a thief.
None could be fixed, because the fault was in a program that was already out. The same fear, that two releases would dispute each other's checkpoints, had blocked fixes of three losses.
And the new rules for erasing and for removals hold only if every device follows them: one that erases on a timeout, or keeps an edit by its clock, undoes them for all.

## The ways

| Way | Result |
|---|---|
| Go on syncing, and write acts that the earlier programs read rightly | Tried in the fifth release, with repeated removals. One of those [kept a victim out](bugs/S2-the-last-release-takes-a-repeat-for-a-removal.md), and [two cases had no such act](bugs/S2-the-last-release-misreads-two-kinds-of-removal.md) |
| A new version of every format | Reasoned. The earlier programs would hear no removal, and the last such change cost about 3,000 lines of seals |
| Change only the statement's first byte | An earlier trial by a model: 17 lines. By mailbox, both earlier releases raised `outdated`, took no new edit and heard a removal. But by a reading, they set aside only the statement, and take the revisions that ride beside it in a live letter or a bundle |
| That, and leave out each peer whose last statement is an earlier release's | Reasoned. Just after an upgrade that is every peer, so the first deposit or bundle would be empty even for one that has been upgraded too. And a sender cannot know that a disk has been put back, with its old program |
| **That, and move revisions, others' statements and acts with keys or snapshots to keys of the letter that the earlier programs ignore** | It needs no knowledge of the reader, and no sender has a condition. The new keys take one byte, as the old ones did |

So the bytes do reach an earlier program, sealed to it, and it stores none of them. That is as good as not sending them: a thief with its keys could claim any release.
The one condition is that an earlier release's own request gets no backlog, since it would fetch an offer.

## What the first byte alone had missed

- **Pairing.** A newcomer would have been admitted and then never filled. An earlier sponsor cannot be told to refuse, so the consent's signature goes under a key that it ignores. It answers, and its admission fails.
- **Going back.** An earlier program would have opened an upgraded folder, and dropped the state that it does not know. The state's layout number now refuses that.
- **[A deposit that was seen before the upgrade](bugs/W-an-upgraded-device-passes-over-a-deposit.md)** was passed over afterwards. Only a test with daemons showed it.

`lab/upgrade` runs all this on the real programs of both releases, by relay, mailbox and bundle.

## The price

No stored statement counts after an upgrade, so every edit shows as local-only until one peer has been upgraded and has answered. Counting those from before the upgrade would have kept
[a false "synced"](bugs/S2-what-chains-of-keys-and-overrulings-leave.md). An earlier program still saves, and its `undo` can [apply a held password](bugs/S1-beside-a-device-on-the-last-release.md).

## Stored data

`testdata/release-5` has eleven vaults that the fifth release's library left, some in the middle of a repair. Each folder must show what that release showed, and each vault must then sync and erase.
One value does not survive: an old password that the fifth release had erased into a thief's checkpoint leaves the history when that checkpoint becomes void, as it did on that release.

## The second gate: 0.8.0

0.6.0 and 0.7.0 synced with each other, and that had its price again. No fix could change which writes are dead. A removal left a thief's folder in if a peer's version string had "0.6.0" in it. And the bytes of a revision and a datagram were frozen.

So a statement now begins with 4, and the same contents move once more: from the letter's keys 21 to 24 to the keys -1 to -4. Positive keys of one byte had run out, and CBOR's first 24 negative numbers take one byte too, so a letter is no longer.
Receipts now always move, which deleted a condition. The consent's signature moves from key 42 to 45. The earlier keys are still read, since bundles and deposits have them.

| What was found | How |
|---|---|
| The repairs that follow an upgrade from 0.5.0 would have run again on a folder of 0.7.0 | By reading. They now depend on the layout that was stored |
| [Slots with a statement of the earlier protocol](bugs/turns-stay-local-only-after-an-upgrade.md) were not written again | A study had shown it for the first gate |
| **A wrong guess:** the rule that a newcomer's word counts only once it has reached its admission looked like code for 0.6.0, as its comment said | I deleted it, and five scenarios failed `synced`. It stays |

`test/upgrade` runs the gate against the real programs of 0.4.0, 0.5.0 and 0.7.0. `test/testdata/release-7` has six vaults that 0.7.0's library left, two of them with accepted purges and crossed decisions, since this release changes those rules.
