package recovery

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// A purge that an earlier store had erased is in none of its carried edits. It shows only in that the store's snapshots
// had seen a record, and lacked it. That is an inference which no author has signed, so such a purge is always held.
// Only hashes prove what was seen, since a restored device uses a number twice. What numbers suggest is held as a delete.

// NoteSummarized notes in a previous store what the snapshots have merged. lacks is what they say that they have given up.
func (rj *Rejoiner) NoteSummarized(e *carried.Store, lacks []format.Ref) {
	bases := rj.checkpoints.UsableBases()
	e.Summarized = checkpoint.ParentsOf(bases)
	for _, k := range bases {
		if k.Op.Summary > 0 {
			e.Summaries = append(e.Summaries, rj.checkpoints.SummaryOf(k).Marshal())
		}
		e.Lacks, e.Spines = append(e.Lacks, k.Op.Lacks...), append(e.Spines, k.Spine)
		// Release 0.4.0 numbers nothing in the header.
		if k.Op.Without != nil && k.Op.Lacks == nil {
			runs := content.RunsOf(lacks)
			e.Lacks, e.Unnumbered = append(e.Lacks, runs...), e.Unnumbered || runs == nil
		}
	}
}

// NoteReachOf notes what a predecessor's snapshots stood for. That proves no purge, since the carried edits may not have all their values.
func (rj *Rejoiner) NoteReachOf(earlier RejoinerView) {
	old := earlier.rejoiner()
	for _, o := range rj.carried.Entries() {
		if o.AsksForReach() && *o.Store == old.local.ID {
			var found carried.Store
			old.replica.Review()
			old.NoteSummarized(&found, nil)
			o.PreviousStore.Reached, o.PreviousStore.Summaries = found.Summarized, found.Summaries
			rj.tx.Put(kv.CarriedEdits, o.Key(), format.Encode(&o))
		}
	}
}

// handOverPurges saves the purges that the earlier stores had erased. It follows the copies, which have those that they had not.
func (h *HandOver) handOverPurges() error {
	for _, o := range h.carried.Entries() {
		if o.PreviousStore == nil || o.Waiting || h.FolderOf(*o.Store) == nil {
			continue
		}
		state, err := h.replica.Records()
		if err != nil {
			return err
		}
		copies, err := h.RepeatPurges(state, h.FolderOf(*o.Store), *o.Store)
		if err != nil {
			return err
		}
		for _, c := range copies {
			if _, err := h.replica.SaveAs(c.Draft, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// RepeatPurges drafts as held edits the purges that a folder shows, and counts them as a device's.
func (h *HandOver) RepeatPurges(state *records.State, folder *edit.EarlierFolder, whose format.DeviceID) (copies []Copied, err error) {
	purges, err := edit.RepeatPurges(state, h.local.Wall, h.rand, *folder)
	for _, purge := range purges {
		for _, body := range purge.Bodies {
			draft, _ := edit.Copy(state, body.Data, edit.HowToCopy{Hold: true})
			copies = append(copies, Copied{Draft: draft})
		}
		h.Count(&carried.Entry{Ref: format.Ref{Author: whose}, Store: &whose}, true)
	}
	return copies, err
}

// FolderOf returns all that an earlier store's snapshots had, held values too, or nil if that is not known.
func (h *HandOver) FolderOf(store format.DeviceID) *edit.EarlierFolder {
	folder, known := h.folders[store]
	if !known {
		if h.folders == nil {
			h.folders = map[format.DeviceID]*edit.EarlierFolder{}
		}
		folder = h.readFolder(store)
		h.folders[store] = folder
	}
	return folder
}

func (h *HandOver) readFolder(store format.DeviceID) *edit.EarlierFolder {
	e := h.PreviousStores[store]
	if e == nil || e.Unread || e.Summarized == nil && e.Summarizers == nil {
		return nil
	}
	var batches []records.Batch
	for _, o := range h.carried.Entries() {
		if o.Source != carried.FromSnapshot && o.Source != carried.BesideEdit || *o.Store != store {
			continue
		}
		data, err := h.openCarriedEdit(&o, h.keys)
		if err != nil {
			return nil
		}
		batches = append(batches, records.Batch{Origin: records.Origin{Author: o.Ref.Author, Seq: o.Ref.Seq, Rev: o.Ref.Hash, Time: o.Time}, Body: data})
	}
	state, err := records.Load(nil, batches)
	if err != nil {
		return nil
	}
	if e.Summarized == nil {
		return &edit.EarlierFolder{State: state, Saw: func(records.Origin) bool { return false }, Doubts: h.mayHaveErased(store)}
	}
	saw, doubts := h.summarizedIn(e)
	return &edit.EarlierFolder{State: state, Saw: saw, Doubts: doubts}
}

// summarizedIn returns the tests of whether a previous store's snapshots have merged a revision, and whether they may have.
func (h *HandOver) summarizedIn(e *carried.Store) (saw, doubts func(records.Origin) bool) {
	// The vault may lack the snapshots' tips, or have another branch.
	links := h.local.Graph
	hasSpines := e.Spines != nil && !slices.ContainsFunc(e.SpineChunks(), func(c format.Hash) bool { return h.readback.ChunkIfSound(c) == nil })
	if hasSpines {
		links = history.New(h.local.ReadChunk, e.Spines...)
	}
	summaries := e.OldSummaries()
	// Saving the copies changes the vault's graph, so no cover of it is kept.
	under := func(o records.Origin) bool {
		return links.Cover(o.Author, e.Summarized, history.Proved).HasRef(records.RefOf(o))
	}
	saw = func(o records.Origin) bool {
		if h.local.IsOld(o) {
			return slices.ContainsFunc(summaries, func(s *legacy.Summary) bool { return s.Names(o) })
		}
		return !e.Unnumbered && !checkpoint.Numbers(e.Lacks, checkpoint.RunOf(records.RefOf(o))) && under(o)
	}
	return saw, func(o records.Origin) bool {
		if h.local.IsOld(o) {
			return anyMayCover(summaries, o)
		}
		return !checkpoint.Numbers(e.Lacks, checkpoint.RunOf(records.RefOf(o))) && (under(o) || !hasSpines && o.Seq <= history.TopOf(e.Summarized, o.Author))
	}
}

// mayHaveErased is for a store whose previous store does not say what its snapshots had seen. It had each author's revisions
// up to the latest that is known of it, and those that it did not leave whole can only have been in a snapshot.
func (h *HandOver) mayHaveErased(store format.DeviceID) func(records.Origin) bool {
	// The two versions of the format number their revisions apart.
	type chain struct {
		author format.DeviceID
		old    bool
	}
	top, whole := map[chain]uint64{}, map[format.Hash]bool{}
	had := func(old bool, refs ...format.Ref) {
		for _, ref := range refs {
			top[chain{ref.Author, old}] = max(top[chain{ref.Author, old}], ref.Seq)
		}
	}
	hadWithParents := func(rev *format.Revision) {
		had(rev.Version == legacy.Version, append(slices.Clip(rev.Parents), rev.Ref())...)
	}
	e := h.PreviousStores[store]
	had(false, e.Reached...)
	for _, id := range e.Lineage {
		if m := h.trust.Roster().Get(id); m != nil {
			hadWithParents(m.Admission)
		}
	}
	for _, o := range h.carried.Entries() {
		if o.Store == nil || *o.Store != store || o.PreviousStore != nil {
			continue
		}
		whole[o.Ref.Hash] = whole[o.Ref.Hash] || o.Source != carried.FromSnapshot
		if o.Signed == nil {
			had(h.trust.BeganOld() && !h.local.Graph.Holds(o.Ref), o.Ref)
		} else if rev, err := format.ParseRevision(h.local.Vault, format.Signed{Header: o.Signed.Header, Sig: o.Signed.Sig, Body: o.Body}); err == nil {
			hadWithParents(rev)
		}
	}
	summaries := e.OldSummaries()
	return func(o records.Origin) bool {
		return !whole[o.Rev] && (o.Seq <= top[chain{o.Author, h.local.IsOld(o)}] || h.local.IsOld(o) && anyMayCover(summaries, o))
	}
}

func anyMayCover(summaries []*legacy.Summary, o records.Origin) bool {
	return slices.ContainsFunc(summaries, func(s *legacy.Summary) bool { return s.MayCover(o) })
}
