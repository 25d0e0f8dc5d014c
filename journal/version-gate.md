# Releases do not sync with each other

**Decision.** A statement begins with the byte 3. An earlier release gets no edit and no content key, hears removals, and says that it must be upgraded. Its own edits and bundles are still taken.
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
