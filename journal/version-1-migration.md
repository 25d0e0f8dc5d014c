# Migration from version 1

**Decision.** An upgrading device packs its version-1 edits and base checkpoints into a seal: one link-signed revision that is fetched, acknowledged and
erased like an edit with attachments. Each version-2 checkpoint carries a summary of what it has seen of version 1. Where only a number could place an
old edit, it is held. [docs/spec/storage.md](../docs/spec/storage.md#version-1) has the rules.

## The problem

Version 2 changed how a revision is hashed, and we wanted to keep no version-1 encoder or behaviour. Yet devices upgrade months apart, some of them
locked, and each side goes on editing, purging and removing. A late device brings edits that the others purged long ago, edits that exist nowhere else,
and perhaps a snapshot that a thief has thinned out. Version-1 checkpoints name only their newest revisions, so some of that cannot be told apart.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| Write version 1 until every peer can read version 2 | Keeps trails, orphans and corrections alive, and one dead phone holds the fix back. |
| Save each old value again as a new edit | Needs the passphrase, loses authorship, and so lets a removed device's edits apply. |
| Version-1 revisions in the new graph | The graph would again hold things by their number. |
| The seal as an act, with its description | Kept for ever, and a locked thief could claim to cover what he does not supply. One seal for each device cannot take in an old bundle. |
| **The seal as an edit; the description in the checkpoint** | Chosen. Gaps, acknowledgements, holes and erasing needed a word each, and only a device that has read a seal says that it has seen it. |

## What the tests found

A model keeps every version-1 revision of three devices and their copies, seals them in a random order with checkpoints between, and compares the result
with a replay. With whole trails it agreed at once. With trails of two, it found two faults of ours in 200 seeds, and a cut found a third in 255:

- We let a snapshot inherit all that lay under the ends of another's trail. One of those ends was the change itself, on a branch, and it was dropped.
- A value that one checkpoint held in doubt was lifted when a later seal brought one more old copy, so a purged value came back. Doubt now stays.
- A removed device's write in a snapshot applied by its number, because trails lose the parents of a merge. A write that any trail names now needs hashes.

The first release's folders found that `undo --paper` lost an attachment: it merged old edits over a checkpoint that had already seen them.

The simulator then started from version 1's own disks, and its replay found five more in 1,000 seeds:

- A version-2 checkpoint lifted the held edits of a removed device that version 2 had admitted, because it had no version-1 cut.
- A removal came ahead of its signer's seal. The checkpoint written in between held honest values for good, and was disputed. It now waits.
- A salvaged version-2 edit stayed held after a keep, under a rule meant for version 1.
- Locked devices did not warn of held old values once the seal was erased.
- A device erased its seal when a peer had only the header, and then showed its edits as local-only for a week.

## Costs

Three devices and 900 edits made by f97c062, on a busy 32-core machine. Whole commands, in ms:

| | Version 1 | Upgraded | With all three seals |
|---|---|---|---|
| `status`, locked (5 runs) | 25 to 37 | 23 to 36 | 24 to 39 |
| `get` (5 runs) | 117 to 150 | 147 to 161 | 130 to 175 |
| the `status` that upgrades (3 devices) | | 33 to 37 | |
| `vault.db`, MB | 1.0 | 2.3 | 2.3 |

## Suspect snapshots

A snapshot is suspect if it has taken in something that a removed device wrote too late. At first such a snapshot dropped nothing and added all its
other writes. Tests showed both halves wrong: the owner's purges in it were undone (5 of 123 seeds), and a thief's forged snapshot set a password
under the owner's name, even under the ID of a signed edit that came later.

| Option | Why not |
|---|---|
| Believe it, as version 1 did | The thief's purges and forgeries apply. |
| Hold all that it lacks, and all that only it has | Right, but any thief could put the whole vault on hold, and one late edit from a lost phone would hold weeks of honest work. |
| **Go by the revisions under it that nothing accounts for** | Chosen. What it lacks is held only if a paired device may have purged it. What only it has is held only if the thief may have written a checkpoint. |

The price is that an honest edit which survives only in a thief's snapshot is held. Version 1 did not record whether a device had checked a snapshot.

### The old password beside a held one

If the newer of two passwords survives only in a snapshot that may be forged, the newer is held. We used to show the older, with a warning. Honest and forged
histories can have the same bytes, so no rule can pick the right one. The choice is only what to show meanwhile.

| Option | Why not |
|---|---|
| Show the older, and warn | A script gets a replaced password. The simulator met it 25 times in 500 seeds. |
| Hold the older one's whole change | Its path and user name go too, and stay held after the owner has decided. |
| Kill the older | A forgery then sends the true password to the history for good. |
| **Eclipse it: the field reads as unset** | Chosen. It is worked out on reading, so accepting, discarding and a new edit need no rule of their own. |

A thief gains nothing by it. It needs a revision that applies and that nothing accounts for, and with one of those he could already have records held.

### A keep that comes late

A snapshot is suspect only by today's cuts. A dormant device's keep can come weeks after the checkpoint that merged it, and make a "thief's" purge the owner's. That
checkpoint had forgotten what the snapshot lacked, so the purged password stayed on show. Making the checkpoint unusable would not help a device that had erased to
it. So its summary lists those changes, and they are held when such a keep comes.

## Seals that never arrive

A locked thief could stop checkpoints, and so erasing, by withholding a seal's chunks. Writing over the seal would lose a slow honest device's
edits. So after a day a checkpoint leaves the seal out of its set, and it merges later like any late seal. That is unsafe if some edit in the set has
replaced or purged one of the seal's values, so the checkpoint still waits while a new edit names a parent that is unknown.

### Seals that a checkpoint has missed

A checkpoint does not wait for the seal of a removed device if no peer is known to have it. We assumed that nobody has it then. But a statement can be old, and
the removed folder can be recovered. Whoever had the seal disputed the checkpoint, or erased the only copy of its edits.

Waiting for ever would let a removed device stop erasing. Listing missed seals in the header would have worked, but the summary already names every revision that
was merged. So a seal that adds names to it is simply treated as outside the set. **Wrong guess:** that this was one rule. It needed six more, each found by a failing run:

- the checker must leave out the same seals, and pass what it cannot check;
- the seal must not count as synced because peers hold its link;
- the checkpoint that merges it must not wait for other seals' chunks, which their signers have erased;
- a checkpoint that missed it must not supersede one that read it;
- a snapshot must remember what a purge named in it;
- and a repair that cannot succeed beside a withheld seal must not be tried again. That one wrote a checkpoint every 20 ms.

## The failures of the long run

`--upgrades` failed about one seed in 400. The first 20 failures were:

| Seeds | Cause |
|---|---|
| 5 | The check took an old value in the trash for a lost edit. |
| 3 | The check did not count an original that came in a seal. |
| 1 | The model took a seal that a checkpoint had left out as part of its set. |
| 4 | Slow links, as without upgrades ([jams](jams.md)). |
| 3 | A folder that was paired again handed over its snapshot as its later edits had left it. A purge then came without its value, and a late seal brought the value back. |
| 2 | A checkpoint was checked without a seal's chunks, or against a merge that had other doubts. |
| 1 | A late keep waited for tips of version 1 to appear in the graph, where they never are. |
| 1 | Kept tips were thinned out by one lineage, and then used with a smaller one. |

So nine were the checks' own. The worse faults showed only once the model replayed over missing seals, and under short scripts dense in removals, recoveries
and devices that go offline in mid-seal. Those ran twice as fast as the usual ones, and showed six more kinds of failure in 11,500 runs.

## Known faults

`--upgrades` ran 40,000 seeds on three commits after those fixes, and seven failed. Three were fixed, one of them in the model. The last 11,000, at 6cc1852, had these:

| Seed | Check | What is known |
|---|---|---|
| 42559 | `warning` | A settle answers one seal, which has a suspect snapshot. Another seal, which looks harmless alone, then brings values that this snapshot has purged. They are held, and a locked device does not say so. Fixed: if any seal is doubtful, all count. |
| 41294 | `warning` | Two checkpoints that each hold nothing for good give a held deletion when they are merged. Neither header says so. Warning whenever their summaries differ was tried, and did not cure it. |
| 41753 | `replay` | After two recoveries, a device applies old edits that the model holds, a purge among them. Not diagnosed. |
| 43930 | `replay` | The mark of an edit is alive in a held change, and dead in the replay. No value that is shown or held differs. Not diagnosed. |
| 52047 | `replay` | Of 2,500 later seeds, at 05a19c3. A device holds values that the replay applies. Not diagnosed. |

## What remains

No design can remove these:

- A forged snapshot can keep a value that a paired device purged, if every copy of that purge was erased to the forgery. The purge then exists nowhere,
  and the only defence would be to hold the whole vault.
- A value can show although it was replaced, if its successor survives only in a snapshot that no paired device signed or erased to. Reads warn. To believe
  that snapshot would let a removed device blank every password.
- Which values are in doubt depends on the order in which seals came. So where a record has an old value that is held for good, honest checkpoints can
  differ on that record's old values, and those alone are not compared. Reading such a record warns.
- Until he is removed, a locked thief's seal makes reads warn and a newcomer wait. Nothing tells it from a slow device's seal that has newer values.

These could be narrowed:

- His seals can name 32,768 chunks. All but 256 of them take only the room that a disk offers to attachments.
- A new edit's parent is also unknown if a concurrent checkpoint has forgotten it. A withheld seal then stops checkpoints until its signer is removed.
