// Package repair makes up for edits that a device holds only as links, because the checkpoint that stood for them has stopped
// being usable. What can be proved applies, and the rest is held. It works through the replica, which signs.
//
// It is frozen. Only an earlier release, a newcomer or a restored disk can need it, so build nothing on it.
//
// # Where edits come back from
//
//   - Peers give all that they have. The remover has everything up to its removal.
//   - The unusable snapshot gives each live value that applies and is genuine: the device merged it from the edit
//     itself while unlocked, or has it on the word of checkpoints that still apply. So is an old value that only late
//     edits have replaced, if the snapshot's history matched its own. The device writes those as copies, and repeats
//     the purges that it had merged, up to about 500 records.
//   - The attic gives the rest at `keystead undo --paper`, such as values that a late edit had purged, and seals. Until
//     then a record may show an older value.
//
// A checkpoint also tells its latest purges, for about 30 records, so that a device which never read them can repeat
// them on its word. For any other record that the snapshot has seen and lacks, a device writes a held delete once the
// edits are given up.
//
// A copy also ends the older values that it descends from. For that, a device that has merged a snapshot itself
// remembers the IDs, and the parents' IDs, of about the last 1,500 changes that snapshots have left out. Without those,
// a field's only value ends one that the snapshot lacks if its author is proved to have had that one, and the record
// was not purged. Otherwise the two are in conflict.
//
// Such a copy names what it follows: the edit, and any checkpoint on whose word the device has it. If one of those
// stops applying, the copy is held, so a removed device gains nothing by having its late edits signed anew.
//
// # Salvaged values
//
// The values that come from an unusable snapshot are salvaged, and stay held until the owner accepts or discards
// them. They include its old values, so accepting all gives a record its history back. One that has been replaced is
// listed in the history, until the record is purged. A salvaged value replaces nothing. But an edit that replaces or
// purges it also ends the values that it had replaced in that snapshot, since that edit's author saw them gone. A
// checkpoint that may hold salvaged values says so in its header, and a locked device warns until a settle names it.
//
// # Given-up edits
//
// A checkpoint that is written over holes lists the checkpoints that it had to do without, and later ones carry that
// list on, up to 64. It does not supersede a usable one that is listed, or that has a listed one in its set without
// listing it, as when its author has since been approved. A device that still has that one merges the two, and writes a
// checkpoint that lacks nothing. While other holes keep it from writing one, its peers fetch the old checkpoint from
// it.
//
// A device that has a given-up edit cannot write such a checkpoint while it is locked or restored. It then does not
// erase, however long that lasts. It shows a local-only edit, and `status` asks for an unlock.
package repair
