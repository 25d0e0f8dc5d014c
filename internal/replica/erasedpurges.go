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
	folder := h.folderOf(*store.Store)
	if store.Waiting || folder == nil {
		return nil
	}
	had := map[string]bool{}
	for _, record := range folder.List(true) {
		had[record.ID], had[record.Path] = true, true
	}
	unseen := func(o records.Origin) bool { return !folder.Saw(o) }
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

// folderOf returns all that an earlier store's snapshots had, held values too, or nil if that is not known.
func (h *handing) folderOf(store format.DeviceID) *records.Folder {
	folder, known := h.folders[store]
	if !known {
		if h.folders == nil {
			h.folders = map[format.DeviceID]*records.Folder{}
		}
		folder = h.readFolder(store)
		h.folders[store] = folder
	}
	return folder
}

func (h *handing) readFolder(store format.DeviceID) *records.Folder {
	e := h.estates[store]
	if e == nil || e.Summarized == nil {
		return nil
	}
	var batches []records.Batch
	for _, o := range h.leftovers {
		if o.Source != fromSnapshot || *o.Store != store {
			continue
		}
		data, err := h.openLeftover(&o, h.keys)
		if err != nil {
			return nil
		}
		batches = append(batches, records.Batch{Origin: records.Origin{Author: o.Ref.Author, Seq: o.Ref.Seq, Rev: o.Ref.Hash, Time: o.Time}, Body: data})
	}
	state, err := records.Load(nil, batches)
	if err != nil {
		return nil
	}
	return &records.Folder{State: state, Saw: func(o records.Origin) bool {
		return h.graph.Holds(refOf(o)) && h.graph.Cover(o.Author, e.Summarized, history.Likely).HasRef(refOf(o))
	}}
}
