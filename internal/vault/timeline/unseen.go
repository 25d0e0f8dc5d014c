package timeline

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/txn"
)

// unseen bounds the history in which a device never saw who had heard of a removal: what came to it only as a
// snapshot, what an earlier release erased, and all of format version 1.
type unseen struct {
	// Until is when the last of that had come, as of the latest erasing.
	Until int64 `cbor:"1,keyasint,omitempty"`
	// Counted are the bases that it had then. They add nothing to Until.
	Counted []format.Hash `cbor:"2,keyasint,omitempty"`
	// Tops are its authors' highest numbers, which no wrong clock can hide. Devices that are out are left out, since they knew their own edits.
	Tops map[format.DeviceID]uint64 `cbor:"3,keyasint,omitempty"`
}

// unseenHistory returns by when all such history had come, and its Tops.
func (tl *Timeline) unseenHistory() (until int64, tops map[format.DeviceID]uint64) {
	until, tops = tl.state.Unseen.Until, map[format.DeviceID]uint64{}
	maps.Copy(tops, tl.state.Unseen.Tops)
	bases := tl.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return k.Base && !slices.Contains(tl.state.Unseen.Counted, k.Hash)
	})
	for _, k := range bases {
		until = max(until, k.Stored, k.Time) // This device's clock may have been slow.
		for _, p := range k.Parents {
			tops[p.Author] = max(tops[p.Author], p.Seq)
		}
	}
	roster := tl.trust.Roster()
	maps.DeleteFunc(tops, func(id format.DeviceID, _ uint64) bool { return isOusted(roster, roster.Get(id)) })
	for _, n := range tl.local.Graph.Log() {
		if n.Kind == format.Seal {
			until = max(until, n.Stored)
		}
	}
	return until, tops
}

// noteUnseen precedes erasing to a checkpoint, which makes that a base.
func (tl *Timeline) noteUnseen(next *checkpoint.Checkpoint) {
	until, tops := tl.unseenHistory()
	tl.state.Unseen = unseen{Until: until, Tops: tops}
	for _, k := range tl.checkpoints.That(func(k *checkpoint.Checkpoint) bool { return k.Base || k == next }) {
		tl.state.Unseen.Counted = append(tl.state.Unseen.Counted, k.Hash)
	}
	tl.tx.Mark(txn.State)
}

// doubter returns what turns a removed device's Reader into one for the unseen history, or nil if there is none.
// Any edit there may be by a device that had not heard, unless its author had signed a removal by then.
func (tl *Timeline) doubter() func(transfer.Reader, []*format.Revision) transfer.Reader {
	until, tops := tl.unseenHistory()
	if until == 0 {
		return nil
	}
	return func(r transfer.Reader, removals []*format.Revision) transfer.Reader {
		r.Unsure = true
		r.Late = func(date int64) bool { return date <= until }
		r.Read = func(o records.Origin) bool {
			follows := func(a *format.Revision) bool {
				// The two versions number their revisions apart, and an Origin does not say which it is of.
				return a.Author == o.Author && o.Time > a.Time && (a.Version != format.Version || o.Seq > a.Seq)
			}
			return tl.local.Graph.Get(o.Rev) == nil && !slices.ContainsFunc(removals, follows) &&
				(o.Seq <= tops[o.Author] || tl.MadeAt(o) <= until)
		}
		return r
	}
}
