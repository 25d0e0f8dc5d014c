# Exact history

**Partly replaced.** Erasing after seven days has given way to [erasing by agreement](erasing-by-agreement.md). Imprints, checkpoints and the attic stand.

**Decision.** A revision's hash is computed from a 21-byte imprint and its author's previous hashes, and devices keep the imprints
for ever. What a checkpoint covers is therefore recomputed, not believed. A device uses a checkpoint at once, erases to it much
later, and moves what it erases to an attic. [docs/spec/history.md](../docs/spec/history.md) has the rules. This replaces the trails, orphans and
corrections of [checkpoints.md](checkpoints.md) and [branches-under-checkpoints.md](branches-under-checkpoints.md).

## The problem, and how we knew

Version 1 named a checkpoint's newest 8,192 revisions, and took older ones to be covered by their number. With default settings and
the real programs, a review showed three results of that:

- A laptop restored from a backup 8,400 edits old changed a password, which was shown as synced. It then vanished from every device.
- With a purge on the copy, the purged value came back everywhere.
- A device erased because one peer had. A removed phone could thus feed a dormant tablet a checkpoint, and the tablet's keep
  made the thief's edits and purge apply on the remover.

The simulator passed, because its checks excused forked authors whenever trails were short. Trails were also hearsay: we had
closed four ways to frame a device through its own trail, one at a time.

## Options

Sizes are arithmetic from the encodings, for a million revisions.

| Option | Exact | Can be faked | Kept for ever | Verdict |
|---|---|---|---|---|
| Longer trails | among honest devices | yes | 16 MB | keeps corrections and framing |
| Every header | yes | no | 283 MB, and each checkpoint's header | a newcomer would download it all |
| Spine, 20 bytes | yes | no | 20 MB | cannot tell an edit from an act |
| **Spine, kind and 20 bytes** | yes | no | 21 MB | chosen |

The kind byte was not in the design. Three rules need it: a checkpoint stays usable if only acts lie past a cut; only edits count
as holes; and erased revisions that are not edits are not local-only, for which version 1 kept a counter for each identity.

## Where the build left the design

- **Spine chunks are never sent to a device that holds the set.** Cut by number and encoded in one way only, they come out the same on every
  device. Sending the last chunk of each author with each checkpoint would have cost up to 43 kB an author.
- **No list of inputs.** The design has a checker recompute a checkpoint from the inputs that it names. A liar would name one that never
  arrives. The checker uses its own earlier checkpoints and edits instead, and compares only the values that apply.
- **Pieces do not name who sealed them.** The checkpoint's signature covers each chunk's hash, so the author adds nothing as associated data.
- **A hole is fetched as a chunk,** by its hash. The exchange needed no new message, and knows nothing of holes.
- **A statement gives the highest hole, not the lowest.** With the lowest, one hole that nobody can fill would have stopped acknowledgements of all later edits.
- **What an unusable snapshot says of a hole is listed as held.** The model dropped it. But a newcomer that acknowledged an edit by
  crossing a gap may be its last holder, and that edit was shown as synced.
- **The attic is files, not a table.** Each erasure rewrites the store to scrub it, so a table would have made that quadratic.
- **Turns go to the device that wrote last.** Staggered thresholds do not work: after a merge the count passes several at once.

## Wrong guesses

- We let a device count a peer as confirming any checkpoint that the peer's own supersedes. Two unlocked devices then each replaced a
  false checkpoint, and a locked one found only the false one confirmed by both, and erased to it. The scenario
  `false-checkpoint-refuted` caught that. A checkpoint that a replacement names is now never erased to.
- We kept version 1's rule that an edit must be acknowledged, attachments included, before its author erases it. Once a peer's erasing no
  longer counted, a peer with a full disk held up a purge for ever. Only the revision has to be on a peer.
- Pieces of up to 48 KiB made a purge and three syncs cost a phone 151 kB on a 1 Mbit/s link. At 24 KiB it was 71 kB. That is one run
  each, with version 1's transfers.

## What it costs

A proof of a fork carries the links from the fork up to a signature, 21 bytes each: 176 kB for a branch 8,400 revisions old. A
signature in each spine chunk would bound that, but an author can sign one hash in several ways, and the chunks would then differ between devices.

A phone that is used once a week takes seven weeks to erase without an absent peer, since each sleep counts as a day.

## What a stricter simulator found

The first version passed the simulator as it was. Erasing history that a device still needs takes a checkpoint, an absent
peer and seven days, and a hole takes a removed device with a companion as well. Scripts now arrange those, and records are held against a
merge of the whole history. 900 seeds then crossed 1,041 gaps, lost 42 bases, filled 51 holes and gave up 147.

| Fault | Found by | Cure |
|---|---|---|
| A removed device's false checkpoint lived on in an honest one made from it, since only late *edits* voided that | reading | late checkpoints void it too |
| A peer that had taken a removed device's empty snapshot counted as holding the edits under it | reading | its base is judged here, without waiting for its word |
| A removed device could fill a dormant one with bases, or with tips, and so cut it off for good | reading | only paired authors' bases count towards the limit, and tips are counted before crossing |
| Crossing a gap could close the vault as damaged: a spine was read between its commit and its write | a seed | reads see a transaction until it is on disk |
| An erased attachment left early if something that bypasses the attic also named it | a seed | only the checkpoint erased to can stand in for the attic |
| A value came back after it was replaced or purged, because the edit in between was a hole | a seed | a salvaged value passes on the blow, as any held one does |
| A locked device was silent about salvaged values once a keep covered their edits | a seed | the checkpoint's header says so |
| A device with holes signed that nothing was held, and silenced locked peers | a seed | it waits until it can read everything |
| A fork seen while a renewal's branch was arriving, or first seen after it had merged, was never reported | a seed | it is judged again when the branch is there, by numbers and not by tips |

A seed also showed two digests for equal records: a bare copy names more parents than its original. The digest now leaves out a copy's parents.
We did not see it cause a false `disputed`, but it could have.

One fault is open. If every paired device gives up a hole, and a removed store that had the edit is recovered afterwards, the value is
held with a warning, and not applied as that store showed it. About one seed in a thousand fails on this.

## Holes that are given up too early

The simulator's own model found two histories, about one in a thousand, in which a checkpoint that had given up holes superseded the very checkpoint that
had their contents. In one, a suspended device's purge was given up, the device was then approved, and the purged value came back. In the other, a recovery
kept an edit that had been given up, and it stayed held. I had assumed that an unusable checkpoint stays unusable. An approval or a keep undoes that.

| Option | Why not |
|---|---|
| Rule that held is right | It does nothing for the purge |
| Have the device that still has the old checkpoint refute the new one | It has crossed a gap to the new one, so it would get holes of its own |
| Tell from the headers that the old one applied more | The next checkpoint applies as much, and hides the loss |
| Save the difference again as edits | A second way to merge, and it needs the old checkpoint kept all the same |

So a checkpoint names what it did without, and does not supersede that while it is usable. The ordinary merge of concurrent snapshots does the rest.
What is left: if every device that had the old checkpoint erases it before the approval, its edits are only in their attics.

## A late keep that was not late

The outside check found `contested` on every device of a vault in which nothing was contested. A restored device had a removal before the history that
leads to its cut, so its own old checkpoint seemed to hold edits from after the removal, and it signed a late keep. Waiting while a peer has more left 1 run
in 60, and would wait for ever on a dead peer. So it waits only for a peer heard in the last ten minutes, and the alarm ends by itself once the history shows
that the keep added nothing. `restored-before-a-removal` failed 17 of 30 seeds before, and none of 80 after.

## What 4,000 more seeds found

| Fault | Cause | Scenario |
|---|---|---|
| A replaced password came back beside a salvaged one | Salvaging looked in one record, and the old value was in its twin | `salvaged-over-a-twin` |
| A locked device did not warn of held values | A settle, or a hand-over's copies, arrived ahead of what they belong with | `copies-ahead-of-their-hand-over` |
| A false `disputed`, 3 seeds, from the rule on holes above | Only the listed checkpoint could make up for a hole, not its successors. I had also taken a needless entry in the list as a lie, which guarded nothing | |
| The store was called damaged | An upload read a chunk that had been erased since its deposit was planned | |
| Records that looked equal had two digests | The salvaged form of a change, with other parents, won over the written one | `made-up-for-by-a-recovery` |
| A purged value stayed listed as held | A held copy from a snapshot gets an ID of its own, so the purge of its original missed it | `held-copy-of-a-purged-value` |
