// Package edit drafts the owner's changes to records: saving, moving, deleting and purging, and settling conflicts and
// held values. A draft replaces only what its author saw. It reads a State and never changes it, so nothing happens until
// the draft's bodies are saved and applied. Editor writes the changes, for the packages beside this one too.
//
// [Copy] drafts copies of edits that the vault lacks, from a folder that is paired again or a snapshot that cannot
// be used. A copy never brings back what has been replaced or purged. A purge that is only inferred is drafted to be held.
//
// [Undo] drafts taking back edits, as if they had never been made. What others have written since stays.
// Each draft is tried on a copy of the records, and refused unless that shows just what was planned.
//
// Undo takes whole edits, across all their revisions. It writes back what each write replaced, a conflict too, but
// never a held value. It skips a key that has been saved or chosen since, even with an equal value, unless an undo has
// put the edits' own write back. It leaves concurrent values as they are.
//
//   - A record gets its path back if that is free, is freed by the same undo, or is claimed only by rivals that it had
//     before. Otherwise it comes back as `PATH (2)`, as it does beside a twin.
//   - A delete or restore stands if another device gave the record the same state meanwhile. A delete that only the
//     undone edits had crossed applies again; if others may have crossed it, it is a conflict.
//   - A record that the edits created goes to the trash, unless another edit has written to it. Then it stays, with the
//     values that it was created with; if another device created it too, only that device's values stay.
//   - Twins that the edits made one record stay one, and those that they parted stay two.
//
// Undo first applies its writes to a copy. There each key must show the value written back, beside those of other
// edits, and all else must be as it is now: no two records merge, none goes to the trash unless the edits made it or
// another edit deleted it, and a path passes only to a rival that the edits took away from it. If not, or if it cannot
// tell which record had a path, undo writes nothing and names the record. `history`, `restore`, `mv` and `rm` then do
// the work by hand. Undo also refuses a purge, a move to a new vault, and an edit whose earlier value has been purged,
// or dropped by an earlier release's checkpoint.
package edit
