package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/snapshot"
	"keystead.example/keystead/internal/vault/txn"
)

// BeginCheckpoint is WriteCheckpoint, but may set the work aside.
func (r *Replica) BeginCheckpoint() {
	if r.author != nil && r.worksAside() {
		r.aside.checkpoint = true
	} else {
		r.WriteCheckpoint()
	}
}

// draft is a snapshot on its way from some records to chunks.
type draft struct {
	of      *records.State
	packing *records.Packing
	sealer  *snapshot.Sealer
}

// beginDraft returns a draft that will reuse the chunks of the snapshots in use, which peers have already.
func (r *Replica) beginDraft(turn txn.Turn, state *records.State) (d *draft) {
	var portions [][]format.Hash
	turn(func() {
		d = &draft{state, state.BeginPacking(), snapshot.NewSealer(r.self.Vault, r.keys.Keyring, *r.writeKey, r.cfg.Rand)}
		for _, k := range r.checkpoints.Active() {
			portions = append(portions, txn.Portions(k.SnapshotChunks(), r.chunks.Size)...)
		}
	})
	for _, ids := range portions {
		var chunks [][]byte
		turn(func() {
			for _, id := range ids {
				chunks = append(chunks, r.local.ReadChunk(id))
			}
		})
		for i, data := range chunks {
			d.sealer.Reuse(ids[i], data)
		}
	}
	return d
}

// writeCheckpointAside seals and stores a snapshot ahead. Only the pieces that change meanwhile are left for the last turn.
func (r *Replica) writeCheckpointAside(turn txn.Turn) {
	var state *records.State
	turn(func() {
		if _, may := r.mayWriteCheckpoint(); may && r.merged() && r.unreadable == 0 && !r.records.Newer() {
			state = r.records
		}
	})
	var d *draft
	if state != nil {
		r.findPurgesAside(turn)
		d = r.beginDraft(turn, state)
	}
	const rounds = 3 // Each has less to do, unless edits come faster than they are sealed.
	for range rounds {
		if d == nil || !r.stageDraft(turn, d) {
			break
		}
	}
	turn(func() {
		if r.aside.checkpoints == nil { // Otherwise that comes first, and may make this one needless.
			r.aside.checkpoint = false
			r.writeCheckpoint(d)
		}
	})
}

// stageDraft brings a draft up to date, and stores its new chunks unless the last turn can. It reports whether it did.
func (r *Replica) stageDraft(turn txn.Turn, d *draft) bool {
	for done := false; !done; {
		if !turn(func() { done = d.packing.Step() }) {
			return false
		}
	}
	made := d.sealer.Seal(d.packing.Encode().Pieces).Made
	ids := slices.SortedFunc(maps.Keys(made), format.Hash.Compare)
	turn(func() { ids = slices.DeleteFunc(ids, r.chunks.Has) })
	portions := txn.Portions(ids, func(id format.Hash) int { return len(made[id]) })
	if len(portions) < 2 {
		return false
	}
	for _, some := range portions {
		turn(func() {
			for _, id := range some {
				r.chunks.Stage(id)
				r.checkpoints.StoreChunk(id, made[id])
			}
			r.aside.staged = append(r.aside.staged, some...)
		})
	}
	return true
}

// findPurgesAside reads the stored edits for storedPurges.
func (r *Replica) findPurgesAside(turn txn.Turn) {
	var edits []*history.Node
	turn(func() {
		for _, n := range r.local.Graph.Log() {
			if _, known := r.purging[n.Hash]; !known && n.Kind == format.Edit && r.author != nil {
				edits = append(edits, n)
			}
		}
	})
	for _, some := range txn.Portions(edits, sizeOfNode) {
		bodies, err := reading{r: r, turn: turn}.bodies(some)
		if err != nil {
			return
		}
		found := map[format.Hash]bool{}
		for i, body := range bodies {
			if body.err == nil {
				found[some[i].Hash] = purgesForItself(body.data)
			}
		}
		turn(func() {
			if r.purging == nil {
				r.purging = map[format.Hash]bool{}
			}
			maps.Copy(r.purging, found)
		})
	}
}

func purgesForItself(body []byte) bool { return records.HasPurge(body) && !codec.IsHeldCopy(body) }
