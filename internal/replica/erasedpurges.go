package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/legacy"
	"keystead.example/keystead/internal/records"
)

// A purge that an earlier store had erased is in none of its leftovers. It shows only in that the store's snapshots
// had seen a record, and lacked it. That is an inference which no author has signed, so such a purge is always held.

// noteSummarized notes in an estate what the snapshots have merged, unless one does not say which edits it has given up.
func (r *Replica) noteSummarized(e *estate) {
	bases := r.usableBases()
	if slices.ContainsFunc(bases, func(k *checkpoint) bool { return k.Op.Without != nil && k.Op.Lacks == nil }) {
		return
	}
	e.Summarized = parentsOf(bases)
	for _, k := range bases {
		if e.Lacks = append(e.Lacks, k.Op.Lacks...); k.Op.Summary > 0 {
			e.Summaries = append(e.Summaries, r.summaryOf(k).Marshal())
		}
	}
}

// noteShared adds those of the vault's tips that the snapshots have merged. The vault may lack the snapshots' own
// tips, and cannot tell by numbers whether they continue its chains or branch off.
func (r *Replica) noteShared(e *estate, tips []format.Ref) {
	merged := r.graph.Under(e.Summarized)
	shared := slices.DeleteFunc(slices.Clone(tips), func(t format.Ref) bool { return !merged.Has(t) })
	e.Summarized = append(slices.Clip(e.Summarized), shared...)
}

func (e *estate) oldSummaries() (summaries []*legacy.Summary) {
	for _, data := range e.Summaries {
		if s, err := legacy.ParseSummary(data); err == nil {
			summaries = append(summaries, s)
		}
	}
	return summaries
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
	// Only hashes will do. A restored device uses a number twice, and the owner cannot tell a wrong guess from a purge.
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
		if o.Source != fromSnapshot && o.Source != besideSeal || *o.Store != store {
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
	summaries := e.oldSummaries()
	return &records.Folder{State: state, Saw: func(o records.Origin) bool {
		if h.isOld(o) {
			return slices.ContainsFunc(summaries, func(s *legacy.Summary) bool { return s.Names(o) })
		}
		return !numbers(e.Lacks, runOf(refOf(o))) && h.graph.Cover(o.Author, e.Summarized, history.Proved).HasRef(refOf(o))
	}}
}
