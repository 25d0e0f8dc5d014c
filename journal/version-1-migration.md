# Migration from version 1

**Decision.** An upgrading device packs its version-1 edits and base checkpoints into a seal: one link-signed revision that is fetched, acknowledged and
erased like an edit with attachments. Each version-2 checkpoint carries a summary of what it has seen of version 1. Where only a number could place an
old edit, it is held. [docs/protocol.md](../docs/protocol.md#version-1) has the rules.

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

## Costs

Three devices and 900 edits made by f97c062, on a busy 32-core machine. Whole commands, in ms:

| | Version 1 | Upgraded | With all three seals |
|---|---|---|---|
| `status`, locked (5 runs) | 25 to 37 | 23 to 36 | 24 to 39 |
| `get` (5 runs) | 117 to 150 | 147 to 161 | 130 to 175 |
| the `status` that upgrades (3 devices) | | 33 to 37 | |
| `vault.db`, MB | 1.0 | 2.3 | 2.3 |

## What remains

- A suspect snapshot drops nothing, so an honest purge inside it is undone. Holding such records instead would let a thief hide the whole vault.
- A suspect snapshot's writes are taken to be by the authors that it names, if a paired device has sealed it. A thief who forges one and feeds it to a
  device that has not been upgraded gets those writes applied. That device is the one that `devices remove` calls unprotected.
- Doubt depends on which seals an earlier checkpoint had. So a checkpoint that has both a stored seal and another checkpoint in its set is not disputed
  when it differs from the device's own merge.
- A locked thief's seals are bounded only by their number and their chunks, and by the room that a disk gives attachments. Until he is removed, a seal
  whose chunks he withholds also stops checkpoints. Vaults that version 2 made take no seals.
