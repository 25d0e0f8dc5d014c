// Package checkpoint keeps a device's stored checkpoints, and answers what follows from them: which supersedes which,
// which edits apply, what is left as holes, which attachments they keep, and which of them the peers use.
// It has no key, so it reads no snapshot. The replica checks each checkpoint, chooses among them, erases and signs.
//
// [Attic] keeps account of erased history. Whatever is erased first goes into files that only the paper key opens,
// so that a thief's purge can be undone. It seals and opens those files, and says when each one's time is up.
// The replica decides what is erased, and the host writes and deletes the files.
//
// [Lineage] judges history of format version 1 against today's acts and checkpoints: which of those edits each
// removal keeps, and which seals a checkpoint has merged or missed. In a vault that a later version made, it has nothing to do.
package checkpoint
