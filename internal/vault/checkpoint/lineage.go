package checkpoint

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Lineage traces one device's seals, and remembers the result for as long as they and the roster stay the same.
// In a backup it checks the store's own seals like any other.
type Lineage struct {
	local       *local.Store
	trust       *trust.Acts
	seals       *trust.Seals
	peers       *peers.List
	checkpoints *Set
	carried     *carried.List

	traced *Traced
}

// oldAgreed returns what those checkpoints have of an unpaired member's edits of version 1, and its bounds do not.
func (oc *Lineage) oldAgreed(m *membership.Member) (tips []format.Ref) {
	for _, k := range oc.checkpoints.That((*Checkpoint).IsAgreed) {
		if s := oc.Trace().Summaries[k.Hash]; s != nil {
			tips = append(tips, slices.DeleteFunc(history.Of(s.Applied(m.ID), m.ID), oc.oldAllowed(m.Bounds))...)
		}
	}
	return tips
}

// Traced is the version-1 history that the device holds, without bodies. It needs no content key.
type Traced struct {
	sources []format.Hash // the seals and checkpoints that it was read from
	roster  *membership.Roster

	*legacy.Lineage
	// Brought has the edits and checkpoints of each seal, and the tips that its bases took as applied.
	Brought map[format.Hash][]format.Ref
	// ends has the tips of each seal and summary, taken by itself.
	ends      []format.Ref
	Summaries map[format.Hash]*legacy.Summary
}

// Trace does without what has rotted, as without what has yet to arrive, since each start needs it.
func (oc *Lineage) Trace() *Traced {
	nodes := slices.DeleteFunc(trust.SealsAmong(oc.local.Graph.Log()), func(n *history.Node) bool { return !oc.local.Chunks.CanRead(oc.seals.ChunksOf(n).Essential) })
	checkpoints := oc.checkpoints.That(func(k *Checkpoint) bool {
		return k.Verdict != Refuted && oc.local.Chunks.CanRead(k.SummaryChunks())
	})
	var sources []format.Hash
	for _, n := range nodes {
		sources = append(sources, n.Hash)
	}
	for _, k := range checkpoints {
		sources = append(sources, k.Hash)
	}
	if t := oc.traced; t != nil && t.roster == oc.trust.Roster() && slices.Equal(t.sources, sources) {
		return t
	}
	t := &Traced{
		sources: sources, roster: oc.trust.Roster(),
		Brought: map[format.Hash][]format.Ref{}, Summaries: map[format.Hash]*legacy.Summary{},
	}
	seals, _ := oc.Unpack(nodes, oc.checkpoints.Applier())
	for _, s := range seals {
		t.Brought[s.Signer.Hash] = s.Contents()
		t.ends = append(t.ends, legacy.Trace([]*legacy.Seal{s}, nil).Frontier()...)
	}
	var summaries []*legacy.Summary
	for _, k := range checkpoints {
		t.Summaries[k.Hash] = oc.checkpoints.SummaryOf(k)
		summaries = append(summaries, t.Summaries[k.Hash])
		t.ends = append(t.ends, legacy.Trace(nil, summaries[len(summaries)-1:]).Frontier()...)
	}
	t.Lineage, oc.traced = legacy.Trace(seals, summaries), t
	return t
}

// WithinReach adds to one author's tips the ends of the seals and summaries that they cover. A merge reads only some of
// those, and may not know the way back from a tip that another one has named.
func (t *Traced) WithinReach(tips []format.Ref) []format.Ref {
	covered := t.Cover(tips)
	for _, end := range t.ends {
		if covered.Has(end) && !slices.Contains(tips, end) {
			tips = append(tips, end)
		}
	}
	return tips
}

// LineageJudge says which edits apply.
type LineageJudge struct {
	Applies func(format.Ref) bool
	OldCuts []format.Cut // as in legacy.Sources
	// SnapshotsOnly leaves out the edits that seals have whole.
	SnapshotsOnly bool
}

// JudgeNow judges by the acts that the device holds.
func (oc *Lineage) JudgeNow() LineageJudge {
	return LineageJudge{Applies: oc.checkpoints.Applier(), OldCuts: oc.OldCuts()}
}

func (oc *Lineage) OldCuts() (cuts []format.Cut) {
	if !oc.trust.BeganOld() {
		return nil
	}
	for _, m := range oc.trust.LastRoster().Members {
		if !m.Paired() && m.ID != oc.local.ID && oc.seals.AdmittedOld(m.ID) {
			cuts = append(cuts, format.Cut{Device: m.ID, Tips: oc.OldKept(m)})
		}
	}
	return cuts
}

// OldKept returns a member's kept tips of version 1. It has those that lead to others too, if they fit: a merge
// reads fewer seals and summaries than lineage does, and may not know the way from one to the other.
func (oc *Lineage) OldKept(m *membership.Member) []format.Ref {
	tips := slices.DeleteFunc(allTips(m), oc.local.Graph.Holds)
	if len(m.Bounds) > 1 {
		allowed := oc.oldAllowed(m.Bounds)
		beyond := func(t format.Ref) bool { return !allowed(t) }
		// Where the bounds lie on different branches, no tip of theirs marks the end of what they share.
		tips = append(slices.DeleteFunc(tips, beyond), oc.OldEnds(slices.DeleteFunc(oc.Trace().Edits(m.ID), beyond))...)
	}
	tips = append(tips, oc.oldAgreed(m)...)
	slices.SortFunc(tips, format.Ref.Compare)
	if tips = slices.Compact(tips); len(tips) > format.MaxTips {
		return oc.OldEnds(tips)
	}
	return tips
}

func allTips(m *membership.Member) (tips []format.Ref) {
	for _, b := range m.Bounds {
		tips = append(tips, b.Tips...)
	}
	return tips
}

// oldAllowed returns the test of whether each of some bounds covers a revision of version 1.
func (oc *Lineage) oldAllowed(bounds []*membership.Bound) func(format.Ref) bool {
	var covers []legacy.Ancestry
	for _, b := range bounds {
		covers = append(covers, oc.Trace().Cover(b.Tips))
	}
	return func(ref format.Ref) bool {
		return !slices.ContainsFunc(covers, func(c legacy.Ancestry) bool { return !c.Has(ref) })
	}
}

// OldEnds returns those of one author's revisions that lead to none of the others, or the highest if they are too many for a cut.
func (oc *Lineage) OldEnds(refs []format.Ref) []format.Ref {
	if len(refs) > 1 {
		refs = oc.Trace().Highest(refs)
	}
	return refs[max(len(refs)-format.MaxTips, 0):]
}

// TipsToCut returns all that this device has of another.
func (oc *Lineage) TipsToCut(id format.DeviceID) []format.Ref {
	tips := slices.Concat(oc.local.Graph.Tips(id), oc.carried.StrandedTips(id))
	if oc.seals.AdmittedOld(id) {
		tips = slices.Concat(tips, oc.Trace().WithinReach(oc.Trace().Tips(id)))
	}
	return tips[:min(len(tips), format.MaxTips)]
}

// StrandedLinks returns what proves those of the TipsToCut that damage keeps out of the history.
func (oc *Lineage) StrandedLinks(id format.DeviceID) []format.Link {
	return oc.carried.StrandedLinks(id)
}

// oldPast returns those of some revisions that are a member's, and that no cut, keep or further tip covers.
func (oc *Lineage) oldPast(m *membership.Member, refs []format.Ref, further ...format.Ref) []format.Ref {
	return slices.DeleteFunc(slices.DeleteFunc(history.Of(refs, m.ID), oc.oldAllowed(m.Bounds)), oc.Trace().Cover(slices.Concat(further, oc.oldAgreed(m))).Has)
}

// OldStillApplies reports whether all of version 1 that a checkpoint took as applied does.
func (oc *Lineage) OldStillApplies(k *Checkpoint) bool {
	if k.Op.Summary == 0 {
		return true
	}
	return !slices.ContainsFunc(oc.OldCuts(), func(cut format.Cut) bool {
		s := oc.Trace().Summaries[k.Hash]
		return s != nil && len(oc.oldPast(oc.trust.LastRoster().Get(cut.Device), s.Applied(cut.Device))) > 0
	})
}

// OldShown returns the test of whether an edit of version 1 applies, by the acts that the device holds now.
func (oc *Lineage) OldShown() func(format.Ref) bool {
	cuts, covers := oc.OldCuts(), map[format.DeviceID]legacy.Ancestry{}
	return func(ref format.Ref) bool {
		i := slices.IndexFunc(cuts, func(cut format.Cut) bool { return cut.Device == ref.Author })
		if _, ok := covers[ref.Author]; i >= 0 && !ok {
			covers[ref.Author] = oc.Trace().Cover(cuts[i].Tips)
		}
		return !oc.local.Graph.Holds(ref) && (i < 0 || covers[ref.Author].Has(ref))
	}
}

// OldUnsettled returns an unpaired member's edits of version 1 that do not apply, and that no settled tip covers.
func (oc *Lineage) OldUnsettled(m *membership.Member, settled []format.Ref) []format.Ref {
	if !oc.seals.AdmittedOld(m.ID) {
		return nil
	}
	return oc.oldPast(m, oc.Trace().Edits(m.ID), settled...)
}

// OldMerged returns those of some edits of version 1 that the records have taken in. Others are known only by name, from
// a checkpoint that is not in use. Their values may yet come, so a settle must not say that the owner has seen those.
func (oc *Lineage) OldMerged(edits []format.Ref) []format.Ref {
	if len(edits) == 0 {
		return nil
	}
	t := oc.Trace()
	var seen []func(format.Ref) bool
	for _, n := range oc.SealsOutside(oc.checkpoints.Active()) {
		seen = append(seen, t.Cover(t.Brought[n.Hash]).Has)
	}
	for _, k := range oc.checkpoints.Active() {
		if s := t.Summaries[k.Hash]; s != nil {
			seen = append(seen, t.SeenBy(s))
		}
	}
	return slices.DeleteFunc(slices.Clone(edits), func(ref format.Ref) bool {
		return !slices.ContainsFunc(seen, func(has func(format.Ref) bool) bool { return has(ref) })
	})
}

// DoubtfulMerge names the present merge of version 1, if that may hold values which no header shows. Whether it does
// depends on all that goes into it, so only a settle that was signed over the very same merge can tell a locked device.
func (oc *Lineage) DoubtfulMerge() (name format.Hash, doubtful bool) {
	if !oc.trust.BeganOld() {
		return name, false
	}
	seals, cuts := oc.SealsOutside(oc.checkpoints.Active()), oc.OldCuts()
	differs := func(k *Checkpoint) bool {
		return !slices.Equal(k.SummaryChunks(), oc.checkpoints.Active()[0].SummaryChunks())
	}
	// A keep can make a purge in a suspect snapshot apply, after a checkpoint has gone on without it.
	keptSince := len(cuts) > 0 && slices.ContainsFunc(oc.checkpoints.Active(), func(k *Checkpoint) bool {
		s := oc.Trace().Summaries[k.Hash]
		return s != nil && len(s.Lacked) > 0 && !bytes.Equal(format.Encode(s.Cuts), format.Encode(cuts))
	})
	if len(seals) == 0 && !keptSince && !slices.ContainsFunc(oc.checkpoints.Active(), differs) {
		return name, false // A checkpoint says itself whether it holds any.
	}
	t, applies := oc.Trace(), oc.OldShown()
	doubtful = keptSince || t.AnyEdit(func(ref format.Ref) bool {
		doubts := func(k *Checkpoint) bool { return t.Summaries[k.Hash].Doubts(ref) }
		return !applies(ref) || t.TooOld(ref) || slices.ContainsFunc(oc.checkpoints.Active(), doubts)
	})
	var inputs []format.Ref
	for _, n := range seals {
		if t.Brought[n.Hash] != nil {
			inputs = append(inputs, n.Ref)
		}
	}
	for _, k := range oc.checkpoints.Active() {
		inputs = append(inputs, k.Ref())
	}
	for _, cut := range cuts {
		inputs = slices.Concat(inputs, []format.Ref{{Author: cut.Device}}, allTips(oc.trust.LastRoster().Get(cut.Device)))
	}
	slices.SortFunc(inputs, format.Ref.Compare)
	return format.Sum("old merge", format.Encode(slices.Compact(inputs))), doubtful
}
