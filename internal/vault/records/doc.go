// Package records merges a vault's edits, field by field, into the records that
// its owner sees. It does no I/O and has no clock or randomness of its own. A State
// depends only on the set of batches it was given, never on their order.
// It drafts no edit: the packages in this folder do, from what it shows them. docs/spec/records.md specifies the rules.
//
// A State is not safe for concurrent use. Work on all records can go in steps, between which edits are applied: see Survey and Packing.
//
// # Twins
//
// Two devices that create one path make twins: two IDs of one family. Twins that are outside the trash and have never
// been moved are shown as one record if their paths are the same. Every edit of that record ties them with a `j` key,
// and may replace the writes of any of them. Tied twins are one record wherever they go, and a purge of it purges each.
// They stay one even if another device renamed its twin meanwhile, with a conflict on each field that differs. The
// record is shown with the lowest ID that has a current write.
//
// Choosing the value of a conflict on @path, or bringing a record back, gives it "PATH (2)" if its path is taken. A
// path that is used again after a delete is a new record. Records in the trash report no conflicts. A vault from an
// earlier release may hold two records whose paths differ only in spelling. Each spelling still reads its own record.
//
// # Held writes
//
// Accepting a held value writes it anew, as an acceptance: a change of its own whose last parent is the held change. It
// thus replaces what its author had seen, in any twin, and the nearest acceptances of that. It conflicts with anything
// else; a value written later stays the one shown. Choosing one instead replaces all current values. Discarding one
// takes it off the list and touches no current value. It stays in checkpoints, without its attachment chunks, until its
// record is purged, and it still applies if its revision stops being held. Discarding everything in a record that has
// only held writes purges the record, unless one of them has a parent outside it.
//
// An acceptance keeps the held write's date. A record that it would put in another's place gets "PATH (2)".
//
// # Purges
//
// A purge erases by name; see erased.go. If all that outlives it is old values, the record is shown in the trash.
//
// A purge of the history alone leaves the present values as they are, and lists the writes to erase. It spares the first
// write of a present value that was saved again, for its date. Only where a discarded held value would take a present
// one with it is that written again; see carried.go. A restore from the trash that crosses it brings the old values
// back as reserves, which are then held. Discarding one erases it, and accepting one puts it in the history.
//
// # Reserves
//
// A reserve is never current, and no acceptance makes it so. A delete drops those that are not the last copies of their
// values, and a purge that has seen one erases it. A record that has nothing else is listed with no fields, and yields its
// path to any other, even once it is edited. The archive flag, the creation time and attachments that had not reached the
// restoring device have no reserve. For 30 days `undo --paper` brings those back.
//
// # Copies and snapshots
//
//   - A snapshot keeps the ID of every dead change that has been copied, so that another copy or the original cannot
//     bring it back.
//   - A copy is left out if a checkpoint has seen its original and does not keep the change.
//   - A bare body blanks the dead writes, and adds up to 64 earlier ancestors to the parents.
//   - A snapshot remembers the held revisions that carry a change. It applies once any of them does.
//   - A snapshot also keeps the held and salvaged values that have been replaced, since their edits may yet apply. It
//     keeps none that were discarded.
//   - The tombstone of the key "x" stands for every write. A write that arrives with a tombstone on it is dead, and is
//     not kept as history.
//   - A purge's clock is listed as a tombstone, under 12 zeros and the first 8 bytes of SHA-256("keystead purged 1",
//     the record's ID). A purge with flag 8 leaves the same hash of "keystead ancestors 1" as a tombstone on each
//     absent ancestor, and its clock under 12 zeros and that hash.
//   - A parent that is listed twice is a guess. Only a purge ends its fields and attachments.
package records
