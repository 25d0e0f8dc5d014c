package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/records"
)

// A purge that an earlier store had erased is in none of its leftovers. It shows only in that the store's snapshots
// had seen a record, and lacked it. That is an inference which no author has signed, so such a purge is always held.

// summarized returns the tips up to which the snapshots have merged every edit, or nil if they lack some.
func (r *Replica) summarized() []format.Ref {
	bases := r.usableBases()
	if r.holes.digest != nil || slices.ContainsFunc(bases, func(k *checkpoint) bool { return k.Op.Without != nil }) {
		return nil
	}
	return parentsOf(bases)
}

// erasedPurges drafts a held purge of each record that an estate's snapshots had seen, and lacked.
func (h *handing) erasedPurges(state *records.State, store *leftover) (copies []copied) {
	if store.Waiting || store.Estate.Summarized == nil {
		return nil
	}
	had, err := h.recordsIn(*store.Store)
	if err != nil {
		return nil
	}
	unseen := func(o records.Origin) bool {
		return !h.graph.Holds(refOf(o)) || !h.graph.Cover(o.Author, store.Estate.Summarized, history.Likely).HasRef(refOf(o))
	}
	for _, record := range state.List(true) {
		if had[record.ID] || had[record.Path] || slices.ContainsFunc(state.Origins(record.Path), unseen) {
			continue
		}
		purge, _ := state.Purge(h.wall, h.cfg.Rand, record.Path)
		for _, body := range purge.Bodies {
			draft, _ := state.Copy(body.Data, records.Copying{Hold: true})
			copies = append(copies, copied{draft: draft})
		}
		h.count(&leftover{Ref: format.Ref{Author: *store.Store}, Store: store.Store}, true)
	}
	return copies
}

// recordsIn returns the IDs and paths of the records that an earlier store's snapshots had, held ones too.
func (h *handing) recordsIn(store format.DeviceID) (map[string]bool, error) {
	var batches []records.Batch
	for _, o := range h.leftovers {
		if o.Source != fromSnapshot || *o.Store != store {
			continue
		}
		data, err := h.openLeftover(&o, h.keys)
		if err != nil {
			return nil, err
		}
		batches = append(batches, records.Batch{Origin: records.Origin{Author: o.Ref.Author, Seq: o.Ref.Seq, Rev: o.Ref.Hash, Time: o.Time}, Body: data})
	}
	state, err := records.Load(nil, batches)
	if err != nil {
		return nil, err
	}
	had := map[string]bool{}
	for _, record := range state.List(true) {
		had[record.ID], had[record.Path] = true, true
	}
	return had, nil
}
