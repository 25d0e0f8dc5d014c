# The last ways to lose an edit

**Decision.** Five rules, each for one cause that the [long runs](long-runs.md) found.

- A device never writes off what it cannot read. The paper key counts as a holder of every content key, so the device warns and waits.
- A base remembers when the held edits that it erased had arrived.
- A peer that has erased an edit acknowledges its attachment only if one of the peer's checkpoints names that.
- A folder hands over in the step in which it becomes readable.
- Edits that a device was showing stay, as provisional, while the tip of their author's cut is on its way.

## How the causes were found

The 36 failing seeds of `lost-edit`, `hand-over`, `synced` and `warning`, and the one that panicked, were shrunk for up to a minute each. The causes below come from
the traces of most of the short ones. The rest stopped failing with the same fixes, and were not read.

| Check | Seeds | Cause |
|---|---|---|
| `lost-edit` | 10 | a checkpoint left out an edit or a snapshot whose key had not arrived |
| `lost-edit` | 2 | erasing forgot when a suspended device's edit had come, so nobody kept it |
| `synced` | 15 | a peer erased an edit and never fetched its attachment |
| `hand-over` | 7 | the hand-over waited for a transfer to end |
| `warning` | 2 | a settle ahead of a late keep; a snapshot with a held copy ahead of its hand-over |
| panic | 1 | the model built a roster from acts whose signers a newcomer knew only by introduction |

Varying those scripts is far cheaper than new seeds. With one to seven random commands put into each, 38 of 500 scripts failed these checks on the old code. 1,000 scripts of
the same commands in random order found nothing there, so a generator that is only dense in the right commands proves little.

## Keys that have not arrived

A key is granted to the devices that its maker knows. A device that was recovered or renewed meanwhile gets it only from an unlocked peer. The old rule waited only if the edit's
author was paired or a peer had been granted the key, and holes did not wait for a key at all. Otherwise the edit was left out, without a warning, and then erased.
A short way there: recover from an old backup, take a snapshot from a locked device, and remove that device.

The simulator had an excuse for an edit "whose key no survivor was owed". It hid the point: the paper key has every key, so nothing needed to be lost.

| Option | Why not, or why |
|---|---|
| Go on, and set the unread bodies aside until a key comes | A snapshot forgets purges, so they would bring purged values back. It also needs a second kind of copy |
| Let a renewed device keep its old keys | Helps neither a recovery nor a new device |
| Wait for the paper key too | Chosen. Records stay an exact merge, and the owner is told what to do |

The cost is that no checkpoint is written meanwhile, so a purge is not erased. An unlocked thief can cause that with a grant of rubbish. He could already make the owner fetch the paper key,
by removing the other devices. A recovery ends the wait, since a key that the paper key's own grants do not yield will never come.
`settle` now does that recovery when it is called for, and the excuse is gone.

## Attachments

A device stops asking for an attachment when it erases to a checkpoint that does not name it. Its statement then has no gap, which read as an acknowledgement.

The first guess was that these were all harmless, since the attachment had been purged. Mostly the author had the purge too, and there the check was wrong: it demanded local-only until the author
had erased, while `converge` demands synced even if an absent device delays that for a week. But an author that had been restored, or had not heard, still showed the file and was alone with it.

One seed had no purge. A suspended device's attachment was left out as lost, and the device was approved afterwards. Nothing named the chunks any more, so nobody asked for them, and
the author would have dropped them with its attic. Now a checkpoint is due in that case, and devices fetch what it names without waiting to erase to it.
So it is if the value is still held and a device turns out to have its chunks.

## The hand-over

The suspicion was that the check came before the hand-over was due. That was half of it. The model flushed the step that ended joining and judged at once, without waiting for agreement again.
But the product also put the hand-over off while a transfer looked alive, for two seconds or more. In that time the folder could be read, and showed an old password with no warning.
A new check at each step forbids that state. It at once found the same gap at the end of a restore.

## A removal ahead of its cut

On real processes, seed 69 of the outside check failed in 3 of 4 runs. Two devices were restored, and one refilled the other with a removed device's old edits. Those were stored after the removal's time, so
could not be kept. Then the removal came, ahead of the backlog that leads to its cut, and for two seconds `get` gave an older password, with a warning.

| Option | Why not, or why |
|---|---|
| Send the links up to the cut's tip with the removal | Exact, but only if they come in the same letter. A deposit or a push does not know what a restored reader lacks |
| Put those links into the removal | 21 bytes for each revision, in an act that is kept for ever and goes into welcomes |
| Store the removal only after its backlog | The device would go on writing under a key that the thief has |
| Trust numbers below the cut, or sign a keep on that condition | A thief's branch would spread to devices that never showed it, and stay if the tip is lost |
| Go on showing what was already shown, on this device alone | Chosen. Nothing new applies, and an attacker could have had the same by withholding the removal |

The first version waited only while a peer's statement had the tip. One run in six still failed: the other restored device passed the removal on ahead of its own keep, and had no tip to promise.
Now any peer that has more to give is a reason to wait. The wait ends when a peer holds exactly the same and those others have been silent for ten seconds, since two such devices must show the same records.
If no device within reach has the tip or a keep, the edits are held, as they must be: nothing tells them from a thief's branch.

On the build with that rule, seed 69 passed 6 runs of 6. The links have since been [put into the removal](exact-cuts.md#proving-a-cut) too.

## Edits that were given up

Of about 22,000 varied scripts on the fixed code, one lost an edit. A device heard that the paper key had removed all its peers, and had not heard of the recovered devices. With no peer it gave up its holes at once,
and the recovered devices then dropped the whole edits that would have filled them. It now waits for them.

The wider fault was that a checkpoint which gives up holes counts as having seen those edits, so any device that came later with one dropped it. A script with a backup showed that on every seed.
Snapshots had meanwhile come to list the edits that they lack, and to remember what has replaced them ([late-history](late-history.md)). So the late device now writes a copy.
Merging the edit itself into the next checkpoint was rejected by reasoning: peers that lack it could not check that checkpoint, and would dispute it.

What is left: a locked device cannot read the list. It waits seven days, and then erases. Waiting for ever would keep purged values on a device that is never unlocked.
