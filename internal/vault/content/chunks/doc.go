// Package chunks keeps track of the pieces into which attachments and snapshots are cut. A chunk is named by its hash.
//
// To a [Set], each chunk that it knows of is one of these:
//
//   - held: it is stored;
//   - missing: something names it, and peers are asked for it;
//   - rotted: it is stored, but has failed its hash, and is asked for again (rot.go).
//
// The Set owns the store's Chunks table, with the second copies of the few chunks that a start cannot do without
// (spare.go). It words what a letter asks for, and reads what a peer's asks for (wants.go). [Partials] keeps the bytes
// of items that have arrived in part.
//
// The package does not know what a chunk is for. The replica tells it which to await, which are still named, and
// which the records are made from.
package chunks
