// Package legacy reads what format version 1 stored: its edits and checkpoints, which an upgraded
// device packs into a seal. It decides which of them apply and which a snapshot has seen. It does no
// I/O, and writes nothing of version 1.
//
// # The bytes of version 1
//
// A version-1 revision's header starts with the byte 1. Its acts stay stored and count like any other, but are not part
// of the frontier. Each author's version-2 chain starts again at 1. Envelopes and files differ in their version byte,
// and an envelope leaves that byte out of its sender's associated data. From a version-1 letter a device takes the
// acts, and the revisions whose parents it knows. It answers nothing. A receipt is the first inner array of today's
// alone, and a backup has no signature.
//
// Numbers in backquotes are keys of a revision's op.
// A version-1 checkpoint's chunks are its snapshot (`9` says how many) and its attachments. `10` is as today, and `11`
// holds its trails, `[author, from, [[seq, 8 bytes of hash, the same of its only own parent]]]`, which name its newest
// revisions. A version-1 edit's `15` is an edit that it writes again. A version-1 proof has `4`: two revisions with one
// number, or a checkpoint and an earlier revision of its author's that its trail leaves out, above the number in its
// `16`.
//
// # Seals
//
// Version-1 edits cannot be signed again, so they travel wrapped. On opening a version-1 store, a device moves its
// revisions into a seal, in one transaction. It seals what a version-1 letter brings in the same way. A seal is signed
// with the link key, and is fetched, acknowledged and erased like an edit with attachments. A device signs at most 256,
// and its stored seals name at most 32,768 chunks of packs and snapshots. A peer takes no further seal from it while
// 131,072 of their attachments' chunks are missing. A checkpoint waits a day for a seal that cannot be read, and then
// leaves it out of its set, unless an edit in that set names an unknown change as its parent. A deposit has the pack
// and snapshots of each seal in it, but for the chunks of seals that its reader holds. A newcomer waits only for those
// that its sponsor has. Two seals with the number 1 raise no alarm, since a restored folder upgrades again.
//
// A checkpoint does not wait for a seal that no peer is known to have. It has missed a seal in its set if its summary
// does not name that seal's revisions. A device that can read such a seal merges it all the same, does not erase it or
// count it as synced, and writes a checkpoint that has it. A checkpoint does not supersede a usable one that has read a
// seal which it missed. A check of a checkpoint leaves out the seals that it missed. If its summary names a revision
// that the checker has not read, only the changes made in version 2 are compared, without copies. In these vaults a
// snapshot remembers which unknown changes a purge has named, since a missed seal may bring them, and what has replaced
// a suspect snapshot's values. If only an unusable checkpoint has read a seal, an unlocked device writes held copies of
// that seal's values before it erases the checkpoint.
//
// A seal's chunks are a pack (`20` says how many), the snapshots of the checkpoints that its signer had erased to
// (`9`), and the attachments. The pack is a run of items in order of reference: a 4-byte length and `[revision, whether
// it is such a checkpoint]`. Only edits have their bodies. Each author's items start a new 64 KiB chunk (256 KiB in a
// pack of over 512 MiB), so equal histories make equal chunks. A pack with anything but signed version-1 revisions adds
// nothing.
//
// The last chunks of a version-2 snapshot (`21` says how many) are not encrypted. They are its summary of version 1,
// which outlives the seals:
//
//	[cuts of the unpaired authors, [[author, from, [[[seq, 8 bytes of hash], marks, own parents]]]], lacked]
//
// The marks are 1 (this edit is merged), 2 (so is all before it), 4 (it came from a suspect checkpoint), 8 (it is no
// edit), 16 (it came from a suspect checkpoint, and did not apply then) and 32 (it is a suspect checkpoint that is
// merged, and need not be again). `lacked` is a run of change IDs, explained below.
//
// # Merging
//
// Headers, trails and summaries together give each revision's known ancestors. A snapshot has seen the revisions that
// these lead to from what it names. It may have seen one that is below its `from` and below a point where the known
// ancestors end.
//
//   - A change that a snapshot has seen and lacks is dropped.
//   - One that a snapshot may have seen and lacks is held for good.
//   - One by an unpaired author is held, unless a cut or keep leads to it by hashes.
//
// Cuts, keeps and settle acts list version-1 tips beside the others, and need only the first 8 bytes of such a hash. A
// removal cuts at all that its signer has of both versions. A cut or keep also lists the tips of each seal and summary
// that it covers, since a merge may read only that one. A version-2 checkpoint is not usable if its summary took as
// applied what no longer applies.
//
// A version-1 checkpoint is suspect if it, or an edit that it took as applied, does not apply. It then drops and
// replaces nothing, and only adds the changes that nothing else has, those past a cut as held. A change that is older
// than every trail goes by its number. A revision in its set is unaccounted for if it is no act, no seal or trusted
// snapshot has it, and the snapshot has no change from it. So is a checkpoint that does not apply.
//
//   - If an unaccounted revision applies, it may be the owner's purge. What the snapshot has seen and lacks is then
//     held for good, provided that the checkpoint or a seal that has it applies.
//   - If one does not apply, or the checkpoint itself does not, the snapshot may be forged. Its changes are then
//     unproved: held for good, and replaced by any other copy.
//
// A value that only it has of a change which was handed over without that value is unproved too. If any version-1 edit
// does not apply or is in doubt, a locked device warns until one checkpoint has merged them all, or a settle has in
// `12` the hash of the present merge: `Sum("old merge", [the readable seals outside the checkpoints, the active
// checkpoints, the cuts' devices and tips])`, sorted as references. A snapshot also lacks a change if it has blanked
// one of its values that is alive otherwise.
//
// A change that is held for good, though the revision that it names applies, shadows the values that it would replace:
// their fields read as unset until it is accepted or discarded. An unproved one does so only if that revision is in the
// snapshot's set, no seal has it, and the checkpoint or a seal that has it applies.
//
// A version-2 checkpoint that merges a suspect one holds whatever later comes from that one's set and is not in its own
// snapshot. Its summary lists as `lacked` the changes that the suspect one has seen and lacks, and that still apply.
// They are held for good once a keep covers a revision with the mark 16 that no seal has.
//
// Honest devices can differ in what they doubt. So a check of a checkpoint passes over the version-1 changes of records
// that have one held for good, in three cases: the checkpoint is over a seal and either an earlier checkpoint or a
// suspect one, it joins several checkpoints, or the checker's own merge has such a change.
package legacy
