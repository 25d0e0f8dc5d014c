package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/copying"
)

// A purge that an earlier store had erased is in none of its carried edits. It shows only in that the store's snapshots
// had seen a record, and lacked it. That is an inference which no author has signed, so such a purge is always held.
// Only hashes prove what was seen, since a restored device uses a number twice. What numbers suggest is held as a delete.

// noteSummarized notes in a previous store what the snapshots have merged. lacks is what they say that they have given up.
func (r *Replica) noteSummarized(e *previousStore, lacks []format.Ref) {
	bases := r.checkpoints.UsableBases()
	e.Summarized = checkpoint.ParentsOf(bases)
	for _, k := range bases {
		if k.Op.Summary > 0 {
			e.Summaries = append(e.Summaries, r.checkpoints.SummaryOf(k).Marshal())
		}
		e.Lacks, e.Spines = append(e.Lacks, k.Op.Lacks...), append(e.Spines, k.Spine)
		// The second release numbers nothing in the header.
		if k.Op.Without != nil && k.Op.Lacks == nil {
			runs := runsOf(lacks)
			e.Lacks, e.Unnumbered = append(e.Lacks, runs...), e.Unnumbered || runs == nil
		}
	}
}

// asksForReach reports whether a carried edit is a previous store that does not say how far its snapshots went.
func (o *carriedEdit) asksForReach() bool {
	e := o.PreviousStore
	return e != nil && !o.Waiting && !e.Unread && e.Summarizers != nil && e.Summarized == nil && e.Reached == nil
}

// AsksForPredecessors reports whether NoteReachOf has something to learn, as when the second release began the pairing.
func (r *Replica) AsksForPredecessors() bool {
	return slices.ContainsFunc(r.carriedEdits, func(o carriedEdit) bool { return o.asksForReach() })
}

// NoteReachOf notes what a predecessor's snapshots stood for. That proves no purge, since the carried edits may not have all their values.
func (r *Replica) NoteReachOf(old *Replica) {
	for _, o := range r.carriedEdits {
		if o.asksForReach() && *o.Store == old.local.ID {
			var found previousStore
			old.review()
			old.noteSummarized(&found, nil)
			o.PreviousStore.Reached, o.PreviousStore.Summaries = found.Summarized, found.Summaries
			r.tx.Put(kv.CarriedEdits, o.key(), format.Encode(&o))
		}
	}
}

func (e *previousStore) spineChunks() []format.Hash {
	return slices.Concat(e.Spines...).Chunks()
}

func (e *previousStore) oldSummaries() (summaries []*legacy.Summary) {
	for _, data := range e.Summaries {
		if s, err := legacy.ParseSummary(data); err == nil {
			summaries = append(summaries, s)
		}
	}
	return summaries
}

// handOverPurges saves the purges that the earlier stores had erased. It follows the copies, which have those that they had not.
func (h *rejoining) handOverPurges() error {
	for _, o := range h.carriedEdits {
		if o.PreviousStore == nil || o.Waiting || h.folderOf(*o.Store) == nil {
			continue
		}
		state, err := h.Records()
		if err != nil {
			return err
		}
		copies, err := h.repeatPurges(state, h.folderOf(*o.Store), *o.Store)
		if err != nil {
			return err
		}
		for _, c := range copies {
			if _, err := h.save(c.draft, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// repeatPurges drafts as held edits the purges that a folder shows, and counts them as a device's.
func (h *rejoining) repeatPurges(state *records.State, folder *copying.Folder, whose format.DeviceID) (copies []copied, err error) {
	purges, err := copying.RepeatPurges(state, h.local.Wall, h.cfg.Rand, *folder)
	for _, purge := range purges {
		for _, body := range purge.Bodies {
			draft, _ := copying.Copy(state, body.Data, copying.How{Hold: true})
			copies = append(copies, copied{draft: draft})
		}
		h.count(&carriedEdit{Ref: format.Ref{Author: whose}, Store: &whose}, true)
	}
	return copies, err
}

// folderOf returns all that an earlier store's snapshots had, held values too, or nil if that is not known.
func (h *rejoining) folderOf(store format.DeviceID) *copying.Folder {
	folder, known := h.folders[store]
	if !known {
		if h.folders == nil {
			h.folders = map[format.DeviceID]*copying.Folder{}
		}
		folder = h.readFolder(store)
		h.folders[store] = folder
	}
	return folder
}

func (h *rejoining) readFolder(store format.DeviceID) *copying.Folder {
	e := h.previousStores[store]
	if e == nil || e.Unread || e.Summarized == nil && e.Summarizers == nil {
		return nil
	}
	var batches []records.Batch
	for _, o := range h.carriedEdits {
		if o.Source != fromSnapshot && o.Source != besideEdit || *o.Store != store {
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
		return &copying.Folder{State: state, Saw: func(records.Origin) bool { return false }, Doubts: h.mayHaveErased(store)}
	}
	saw, doubts := h.summarizedIn(e)
	return &copying.Folder{State: state, Saw: saw, Doubts: doubts}
}

// summarizedIn returns the tests of whether a previous store's snapshots have merged a revision, and whether they may have.
func (h *rejoining) summarizedIn(e *previousStore) (saw, doubts func(records.Origin) bool) {
	// The vault may lack the snapshots' tips, or have another branch.
	links := h.local.Graph
	hasSpines := e.Spines != nil && !slices.ContainsFunc(e.spineChunks(), func(c format.Hash) bool { return h.chunkIfSound(c) == nil })
	if hasSpines {
		links = history.New(h.local.ReadChunk, e.Spines...)
	}
	summaries := e.oldSummaries()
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
func (h *rejoining) mayHaveErased(store format.DeviceID) func(records.Origin) bool {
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
	e := h.previousStores[store]
	had(false, e.Reached...)
	for _, id := range e.Lineage {
		if m := h.trust.Roster().Get(id); m != nil {
			hadWithParents(m.Admission)
		}
	}
	for _, o := range h.carriedEdits {
		if o.Store == nil || *o.Store != store || o.PreviousStore != nil {
			continue
		}
		whole[o.Ref.Hash] = whole[o.Ref.Hash] || o.Source != fromSnapshot
		if o.Signed == nil {
			had(h.trust.BeganOld() && !h.local.Graph.Holds(o.Ref), o.Ref)
		} else if rev, err := format.ParseRevision(h.self.Vault, format.Signed{Header: o.Signed.Header, Sig: o.Signed.Sig, Body: o.Body}); err == nil {
			hadWithParents(rev)
		}
	}
	summaries := e.oldSummaries()
	return func(o records.Origin) bool {
		return !whole[o.Rev] && (o.Seq <= top[chain{o.Author, h.local.IsOld(o)}] || h.local.IsOld(o) && anyMayCover(summaries, o))
	}
}

func anyMayCover(summaries []*legacy.Summary, o records.Origin) bool {
	return slices.ContainsFunc(summaries, func(s *legacy.Summary) bool { return s.MayCover(o) })
}
