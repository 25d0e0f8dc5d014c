package checkpoint

import (
	"bytes"
	"iter"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/trust"
)

// A checkpoint stands for a set of revisions: its parents, and all that their authors wrote before them.
// Its spine proves which those are, and its snapshot says what records they amount to.
//
// Three separate things happen to one. The replica attaches it to the history. The records start from it, if
// content.Basis allows that. Much later, package erase erases what it stands for.

// Exempt reports whether an earlier release erased a checkpoint's set, and this one has yet to sign for that.
func (k *Checkpoint) Exempt() bool { return k.Erased && !k.Judged }

// Checkpoint is a stored checkpoint, and what this device has made of it.
type Checkpoint struct {
	*trust.Act
	State
	// Tried says that it could not be checked with the keys at hand.
	Tried bool
	// Indexed is the attachments that its index lists, once that has been read.
	Indexed []format.Hash
	// Prepared and ReadyToErase say that what was set aside for its use, or for erasing to it, is done.
	Prepared, ReadyToErase bool
	// Match is set with prepared, if it has been found to match the history.
	Match *Match
}

type State struct {
	Age int64 `cbor:"3,keyasint"` // the store's, when it arrived
	// Spine is nil until it has been proved.
	Spine history.Spine `cbor:"4,keyasint,omitempty"`
	// Base says that the graph needs its spine, because some of its set is not stored.
	Base bool `cbor:"5,keyasint,omitempty"`
	// Erased says that this device has erased its set.
	Erased  bool    `cbor:"6,keyasint,omitempty"`
	Verdict verdict `cbor:"7,keyasint,omitempty"`
	// Arrivals says when the revisions that it erased had come.
	Arrivals []Arrival `cbor:"8,keyasint,omitempty"`
	// Searched says that this device has none of the edits which the checkpoint lacks.
	Searched bool `cbor:"20,keyasint,omitempty"`
	// Judged says that having erased its set is no reason to use it. Earlier releases did not set it.
	Judged bool `cbor:"40,keyasint,omitempty"`
	// Agreed says that it erased by agreement. Earlier releases may have done so on a timeout, and did not set it.
	Agreed bool `cbor:"260,keyasint,omitempty"`
	// Agreements has the peers' statements by which it was agreed.
	Agreements [][]byte `cbor:"261,keyasint,omitempty"`
	// Unused says that it has never been usable here, so that this device has not agreed to it.
	Unused bool `cbor:"9,keyasint,omitempty"`
	// Shed says that this device has dropped its snapshot and its spine's chunks. It is never usable again.
	Shed bool `cbor:"269,keyasint,omitempty"`
	// HasOldValues says that this device has no old value which the snapshot has left out (oldvalues.go).
	HasOldValues bool `cbor:"310,keyasint,omitempty"`
	// Thinned says that a check has found the snapshot to lack such a value, whatever its header says.
	Thinned bool `cbor:"744,keyasint,omitempty"`
	// Provenance says whose word the values in its snapshot are.
	Provenance Provenance `cbor:"41,keyasint,omitzero"`
	// MadeUp says that this device wrote it with edits that had been given up.
	MadeUp bool `cbor:"42,keyasint,omitempty"`
	// LeftUnread says that this device wrote it without some edits that it could not read.
	LeftUnread bool `cbor:"45,keyasint,omitempty"`
	// SealsCopied says that it is unusable, and that this device has copied what only it had of version 1.
	SealsCopied bool `cbor:"62,keyasint,omitempty"`
}

// Stored is a value of the Checkpoints table.
type Stored struct {
	Signed format.Signed `cbor:"1,keyasint"`
	Stored int64         `cbor:"2,keyasint"`
	State
}

func (k *Checkpoint) SnapshotChunks() []format.Hash { return k.Chunks[:k.Op.Snapshot] }

func (k *Checkpoint) SpineChunks() []format.Hash { return k.EssentialChunks()[k.Op.Snapshot:] }

func (k *Checkpoint) Attachments() []format.Hash {
	if k.Indexed != nil {
		return k.Indexed
	}
	return k.Chunks[k.Op.Snapshot+k.Op.Spine:]
}

// EssentialChunks are those that a device needs before it can do without the checkpoint's set.
func (k *Checkpoint) EssentialChunks() []format.Hash {
	return slices.Clip(k.Chunks[:k.Op.Snapshot+k.Op.Spine])
}

// NeededChunks are those that stay stored for the checkpoint's sake.
func (k *Checkpoint) NeededChunks() []format.Hash {
	if k.Shed {
		return slices.Concat(k.IndexChunks(), k.SummaryChunks(), k.Attachments())
	}
	return k.Chunks
}

// Applied returns the tips up to which the checkpoint took an author's edits as applied, and not as held.
func (k *Checkpoint) Applied(author format.DeviceID) []format.Ref {
	if listed := history.Of(k.Op.Applied, author); listed != nil {
		return slices.DeleteFunc(listed, func(t format.Ref) bool { return t.Seq == 0 })
	}
	return history.Of(k.Parents, author)
}

// IsFull reports whether some purges may have found no room.
func (p *Provenance) IsFull() bool { return len(format.Encode(p.Purges)) > pastPurgeBytes/2 }

// A checkpoint's snapshot chunks are its index, if any, its encrypted pieces, and then its summary of version 1, if any.
func (k *Checkpoint) Pieces() []format.Hash {
	return k.Chunks[len(k.IndexChunks()) : k.Op.Snapshot-k.Op.Summary]
}

func (k *Checkpoint) SummaryChunks() []format.Hash {
	return k.SnapshotChunks()[k.Op.Snapshot-k.Op.Summary:]
}

// SummaryOf returns what a checkpoint has seen of version 1. One that does not say has seen nothing.
func (cs *Set) SummaryOf(k *Checkpoint) *legacy.Summary {
	if !cs.local.Chunks.HasAll(k.SummaryChunks()) {
		return new(legacy.Summary)
	}
	return ReadSummary(k, cs.local.ReadChunk)
}

func ReadSummary(k *Checkpoint, chunk func(format.Hash) []byte) *legacy.Summary {
	s, err := legacy.ParseSummary(bytes.Join(slices.Collect(ContentsOf(k.SummaryChunks(), chunk)), nil))
	if err != nil {
		return new(legacy.Summary)
	}
	return s
}

func (k *Checkpoint) MayCover(n *history.Node) bool {
	return history.TopOf(k.Parents, n.Author) >= n.Seq
}

// StandsFor returns the tips of a device's that must apply for a checkpoint to.
func (k *Checkpoint) StandsFor(id format.DeviceID) []format.Ref {
	if k.Author == id {
		return append(slices.Clip(k.Applied(id)), k.Ref())
	}
	return k.Applied(id)
}

// SealsToCome returns the seals that the records lack for want of their chunks.
func (cs *Set) SealsToCome() []*history.Node {
	return slices.DeleteFunc(trust.SealsAmong(cs.local.Chunks.Incomplete()), func(n *history.Node) bool {
		return !cs.peers.AwaitsSeal(n) || cs.SetOf(cs.active...).Has(n.Ref)
	})
}

func ContentsOf(chunks []format.Hash, read func(format.Hash) []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, h := range chunks {
			if !yield(read(h)) {
				return
			}
		}
	}
}
