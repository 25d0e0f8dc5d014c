package replica

import (
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

// A checkpoint stands for a set of revisions: its parents, and all that their authors wrote before them.
// Its spine proves which those are, and its snapshot says what records they amount to.
//
// A device does three separate things with one. It attaches it to the history (review.go), uses it as the
// start of its records (review.go, content.go), and much later erases what it stands for (erase.go).

// checkpoint is a stored checkpoint, and what this device has made of it.
type checkpoint struct {
	*trust.Act
	checkpointState
	// tried says that it could not be checked with the keys at hand.
	tried bool
	// indexed is the attachments that its index lists, once that has been read.
	indexed []format.Hash
	// prepared and readyToErase say that what was set aside for its use, or for erasing to it, is done.
	prepared, readyToErase bool
	// match is set with prepared, if it has been found to match the history.
	match *match
}

type checkpointState struct {
	Age int64 `cbor:"3,keyasint"` // the store's, when it arrived
	// Spine is nil until it has been proved.
	Spine history.Spine `cbor:"4,keyasint,omitempty"`
	// Base says that the graph needs its spine, because some of its set is not stored.
	Base bool `cbor:"5,keyasint,omitempty"`
	// Erased says that this device has erased its set.
	Erased  bool    `cbor:"6,keyasint,omitempty"`
	Verdict verdict `cbor:"7,keyasint,omitempty"`
	// Arrivals says when the revisions that it erased had come.
	Arrivals []arrival `cbor:"8,keyasint,omitempty"`
	// Searched says that this device has none of the edits which the checkpoint lacks.
	Searched bool `cbor:"20,keyasint,omitempty"`
	// Judged says that having erased its set is no reason to use it. Earlier releases did not set it.
	Judged bool `cbor:"40,keyasint,omitempty"`
	// Agreed says that it erased by agreement. Earlier releases may have done so on a timeout, and did not set it.
	Agreed bool `cbor:"260,keyasint,omitempty"`
	// Shed says that this device has dropped its snapshot and its spine's chunks (shed.go). It is never usable again.
	Shed bool `cbor:"269,keyasint,omitempty"`
	// HasOldValues says that this device has no old value which the snapshot has left out (oldvalues.go).
	HasOldValues bool `cbor:"310,keyasint,omitempty"`
	// Provenance says whose word the values in its snapshot are.
	Provenance provenance `cbor:"41,keyasint,omitzero"`
	// MadeUp says that this device wrote it with edits that had been given up.
	MadeUp bool `cbor:"42,keyasint,omitempty"`
	// LeftUnread says that this device wrote it without some edits that it could not read.
	LeftUnread bool `cbor:"45,keyasint,omitempty"`
	// SealsCopied says that it is unusable, and that this device has copied what only it had of version 1.
	SealsCopied bool `cbor:"62,keyasint,omitempty"`
}

// storedCheckpoint is a value of the Checkpoints table.
type storedCheckpoint struct {
	Signed format.Signed `cbor:"1,keyasint"`
	Stored int64         `cbor:"2,keyasint"`
	checkpointState
}

func (k *checkpoint) snapshotChunks() []format.Hash { return k.Chunks[:k.Op.Snapshot] }
func (k *checkpoint) spineChunks() []format.Hash    { return k.essentialChunks()[k.Op.Snapshot:] }

func (k *checkpoint) attachments() []format.Hash {
	if k.indexed != nil {
		return k.indexed
	}
	return k.Chunks[k.Op.Snapshot+k.Op.Spine:]
}

// essentialChunks are those that a device needs before it can do without the checkpoint's set.
func (k *checkpoint) essentialChunks() []format.Hash {
	return slices.Clip(k.Chunks[:k.Op.Snapshot+k.Op.Spine])
}

// neededChunks are those that stay stored for the checkpoint's sake.
func (k *checkpoint) neededChunks() []format.Hash {
	if k.Shed {
		return slices.Concat(k.indexChunks(), k.summaryChunks(), k.attachments())
	}
	return k.Chunks
}

// applied returns the tips up to which the checkpoint took an author's edits as applied, and not as held.
func (k *checkpoint) applied(author format.DeviceID) []format.Ref {
	if listed := history.Of(k.Op.Applied, author); listed != nil {
		return slices.DeleteFunc(listed, func(t format.Ref) bool { return t.Seq == 0 })
	}
	return history.Of(k.Parents, author)
}

func (r *Replica) checkpoint(h format.Hash) *checkpoint {
	for _, k := range r.checkpoints {
		if k.Hash == h {
			return k
		}
	}
	return nil
}

func (r *Replica) checkpointsThat(pass func(*checkpoint) bool) (some []*checkpoint) {
	for _, k := range r.checkpoints {
		if pass(k) {
			some = append(some, k)
		}
	}
	return some
}

// bases returns the checkpoints that stand in for history which is not stored.
func (r *Replica) bases() []*checkpoint {
	return r.checkpointsThat(func(k *checkpoint) bool { return k.Base })
}

// hasRoomForBase bounds the bases of paired authors. A removed thief's must not keep out the vault's own.
func (r *Replica) hasRoomForBase() bool {
	return len(r.checkpointsThat(func(k *checkpoint) bool { return k.Base && r.trust.Roster().Get(k.Author).Paired() })) < format.MaxBases
}

// basesByNeed returns the bases, with those last that most peers lack, since a statement may not have room for all.
func (r *Replica) basesByNeed() []*checkpoint {
	bases := r.bases()
	if len(bases) <= format.MaxBases {
		return bases
	}
	lacking := map[*checkpoint]int{}
	for _, p := range r.peers.All() {
		held := r.local.Graph.Under(p.Frontier)
		for _, k := range bases {
			if !held.Has(k.Ref()) {
				lacking[k]++
			}
		}
	}
	slices.SortStableFunc(bases, func(a, b *checkpoint) int { return lacking[a] - lacking[b] })
	return bases
}

// basesOf returns those of a peer's bases that this device has.
func (r *Replica) basesOf(p *Peer) []*checkpoint {
	return r.checkpointsThat(func(k *checkpoint) bool { return slices.Contains(p.Stated.Bases, k.Hash.Short()) })
}

// offered reports whether a checkpoint is a base of some peer's, or of a twin's.
func (r *Replica) offered(h format.Hash) bool {
	if twin := r.Twin(); twin != nil && slices.Contains(twin.Stated.Bases, h.Short()) {
		return true
	}
	return r.peers.Any(func(p *Peer) bool { return slices.Contains(p.Stated.Bases, h.Short()) })
}

// checkpointWaits reports whether a checkpoint is stored that the device has not erased to.
func (r *Replica) checkpointWaits() bool {
	return slices.ContainsFunc(r.checkpoints, func(k *checkpoint) bool { return !k.Erased })
}

// digestsOf names checkpoints for a statement, which has room only for the newest.
func digestsOf(checkpoints []*checkpoint) (digests []format.Digest) {
	for _, k := range checkpoints[max(len(checkpoints)-format.MaxBases, 0):] {
		digests = append(digests, k.Hash.Short())
	}
	slices.SortFunc(digests, func(a, b format.Digest) int { return slices.Compare(a[:], b[:]) })
	return digests
}

// setOf returns the revisions that some proved checkpoints stand for.
func (r *Replica) setOf(checkpoints ...*checkpoint) history.Set {
	return r.local.Graph.Under(parentsOf(checkpoints))
}

func parentsOf(checkpoints []*checkpoint) (parents []format.Ref) {
	for _, k := range checkpoints {
		parents = append(parents, k.Parents...)
	}
	return parents
}

// supersedes reports whether a proved checkpoint stands for another, and for all that the other does.
func (r *Replica) supersedes(k, earlier *checkpoint) bool {
	if earlier.Seq > history.TopOf(k.Parents, earlier.Author) || r.makesUpFor(earlier, k) {
		return false
	}
	set := r.setOf(k)
	return set.Has(earlier.Ref()) && !slices.ContainsFunc(earlier.Parents, func(t format.Ref) bool { return !set.Has(t) })
}

func (r *Replica) supersededBy(some []*checkpoint, k *checkpoint) bool {
	return slices.ContainsFunc(some, func(later *checkpoint) bool { return r.supersedes(later, k) })
}

// latest returns those of some checkpoints that none of the others supersedes.
func (r *Replica) latest(some []*checkpoint) []*checkpoint {
	var latest []*checkpoint
	// Most are superseded by the newest, so going backwards keeps this linear.
	for _, k := range slices.Backward(some) {
		if !r.supersededBy(latest, k) {
			latest = slices.DeleteFunc(latest, func(other *checkpoint) bool { return r.supersedes(k, other) })
			latest = slices.Insert(latest, 0, k)
		}
	}
	return latest
}

func (r *Replica) storeCheckpoint(rev *format.Revision) *checkpoint {
	k := &checkpoint{Act: &trust.Act{Revision: rev, Pos: r.nextPos(), Stored: r.local.Wall}}
	k.Age = r.state.Age
	r.checkpoints = append(r.checkpoints, k)
	r.saveCheckpoint(k)
	r.tx.Mark(txn.Checkpoints | txn.Upkeep)
	return k
}

func (r *Replica) saveCheckpoint(k *checkpoint) {
	r.tx.Put(kv.Checkpoints, kv.PosKey(k.Pos), format.Encode(&storedCheckpoint{k.Raw, k.Stored, k.checkpointState}))
}

func (r *Replica) dropCheckpoint(k *checkpoint) {
	r.checkpoints = slices.DeleteFunc(r.checkpoints, func(other *checkpoint) bool { return other == k })
	r.tx.Put(kv.Checkpoints, kv.PosKey(k.Pos), nil)
}

func (r *Replica) loadCheckpoints() error {
	return r.tx.Stored().Scan(kv.Checkpoints, func(key, value []byte) error {
		var stored storedCheckpoint
		if len(key) != 8 || format.DecodeStored(value, &stored) != nil {
			return kv.ErrDamaged
		}
		rev, err := format.ParseRevision(r.self.Vault, stored.Signed)
		if err != nil || rev.Kind != format.Checkpoint || rev.Version < format.Version {
			return kv.ErrDamaged
		}
		a := &trust.Act{Revision: rev, Pos: binary.BigEndian.Uint64(key), Stored: stored.Stored}
		r.checkpoints = append(r.checkpoints, &checkpoint{Act: a, checkpointState: stored.checkpointState})
		return nil
	})
}

// emptyGraph returns a graph of the bases' spines.
func (r *Replica) emptyGraph() *history.Graph {
	var spines []history.Spine
	for _, k := range r.bases() {
		spines = append(spines, k.Spine)
	}
	return history.New(r.local.ReadBlock, spines...)
}

// rebuildGraph follows a change of bases, and keeps the given nodes.
func (r *Replica) rebuildGraph(nodes []*history.Node) {
	r.local.Graph = r.emptyGraph()
	for _, n := range nodes {
		r.tx.Fail(r.local.Graph.Add(n))
	}
	r.local.SpareNeeded()
	r.changes++
	r.aside.outdate()
	r.cfg.Observer.Rebased()
}
