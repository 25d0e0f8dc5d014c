// Package local is what every part of a replica starts from: which device of which vault this is, the time of the
// present step, and the revisions and chunks that the device stores. It reads those back, and judges none of them.
//
// [ChunkSet] keeps track of the pieces into which attachments and snapshots are cut. A chunk is named by its hash.
//
// To it, each chunk that it knows of is one of these:
//
//   - held: it is stored;
//   - missing: something names it, and peers are asked for it;
//   - rotted: it is stored, but has failed its hash, and is asked for again (chunks_rot.go).
//
// It owns the store's Chunks table, with the second copies of the few chunks that a start cannot do without
// (chunks_spare.go). It words what a letter asks for, and reads what a peer's asks for (chunks_wants.go). [PartialChunks] keeps the bytes
// of items that have arrived in part.
//
// The set does not know what a chunk is for. The replica tells it which to await, which are still named, and
// which the records are made from.
package local
