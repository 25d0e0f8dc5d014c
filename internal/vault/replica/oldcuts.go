package replica

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/chunks"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/legacy"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/seals"
)

// Cuts and keeps name revisions of both versions among their tips. This file does for those of
// version 1 what the graph does for the rest.

// traced is the version-1 history that the device holds, without bodies. It needs no content key.
type traced struct {
	sources []format.Hash // the seals and checkpoints that it was read from
	roster  *membership.Roster

	*legacy.Lineage
	// brought has the edits and checkpoints of each seal, and the tips that its bases took as applied.
	brought map[format.Hash][]format.Ref
	// ends has the tips of each seal and summary, taken by itself.
	ends      []format.Ref
	summaries map[format.Hash]*legacy.Summary
}

// lineage does without what has rotted, as without what has yet to arrive, since each start needs it.
func (r *Replica) lineage() *traced {
	nodes := slices.DeleteFunc(seals.Among(r.local.Graph.Log()), func(n *history.Node) bool { return !r.chunks.CanRead(r.seals.ChunksOf(n).Essential) })
	checkpoints := r.checkpoints.That(func(k *checkpoint.Checkpoint) bool {
		return k.Verdict != checkpoint.Refuted && r.chunks.CanRead(k.SummaryChunks())
	})
	var sources []format.Hash
	for _, n := range nodes {
		sources = append(sources, n.Hash)
	}
	for _, k := range checkpoints {
		sources = append(sources, k.Hash)
	}
	if t := r.traced; t != nil && t.roster == r.trust.Roster() && slices.Equal(t.sources, sources) {
		return t
	}
	t := &traced{
		sources: sources, roster: r.trust.Roster(),
		brought: map[format.Hash][]format.Ref{}, summaries: map[format.Hash]*legacy.Summary{},
	}
	seals, _ := r.unpack(nodes, r.checkpoints.Applier())
	for _, s := range seals {
		t.brought[s.Signer.Hash] = s.Contents()
		t.ends = append(t.ends, legacy.Trace([]*legacy.Seal{s}, nil).Frontier()...)
	}
	var summaries []*legacy.Summary
	for _, k := range checkpoints {
		t.summaries[k.Hash] = r.checkpoints.SummaryOf(k)
		summaries = append(summaries, t.summaries[k.Hash])
		t.ends = append(t.ends, legacy.Trace(nil, summaries[len(summaries)-1:]).Frontier()...)
	}
	t.Lineage, r.traced = legacy.Trace(seals, summaries), t
	return t
}

// withinReach adds to one author's tips the ends of the seals and summaries that they cover. A merge reads only some of
// those, and may not know the way back from a tip that another one has named.
func (t *traced) withinReach(tips []format.Ref) []format.Ref {
	covered := t.Cover(tips)
	for _, end := range t.ends {
		if covered.Has(end) && !slices.Contains(tips, end) {
			tips = append(tips, end)
		}
	}
	return tips
}

// judge says which edits apply.
type judge struct {
	applies func(format.Ref) bool
	oldCuts []format.Cut // as in legacy.Sources
	// snapshotsOnly leaves out the edits that seals have whole.
	snapshotsOnly bool
}

// judgeNow judges by the acts that the device holds.
func (r *Replica) judgeNow() judge {
	return judge{applies: r.checkpoints.Applier(), oldCuts: r.oldCuts()}
}

func (r *Replica) oldCuts() (cuts []format.Cut) {
	if !r.trust.BeganOld() {
		return nil
	}
	for _, m := range r.trust.LastRoster().Members {
		if !m.Paired() && m.ID != r.local.ID && r.seals.AdmittedOld(m.ID) {
			cuts = append(cuts, format.Cut{Device: m.ID, Tips: r.oldKept(m)})
		}
	}
	return cuts
}

// oldKept returns a member's kept tips of version 1. It has those that lead to others too, if they fit: a merge
// reads fewer seals and summaries than lineage does, and may not know the way from one to the other.
func (r *Replica) oldKept(m *membership.Member) []format.Ref {
	tips := slices.DeleteFunc(allTips(m), r.local.Graph.Holds)
	if len(m.Bounds) > 1 {
		allowed := r.oldAllowed(m.Bounds)
		beyond := func(t format.Ref) bool { return !allowed(t) }
		// Where the bounds lie on different branches, no tip of theirs marks the end of what they share.
		tips = append(slices.DeleteFunc(tips, beyond), r.oldEnds(slices.DeleteFunc(r.lineage().Edits(m.ID), beyond))...)
	}
	tips = append(tips, r.oldAgreed(m)...)
	slices.SortFunc(tips, format.Ref.Compare)
	if tips = slices.Compact(tips); len(tips) > format.MaxTips {
		return r.oldEnds(tips)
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
func (r *Replica) oldAllowed(bounds []*membership.Bound) func(format.Ref) bool {
	var covers []legacy.Ancestry
	for _, b := range bounds {
		covers = append(covers, r.lineage().Cover(b.Tips))
	}
	return func(ref format.Ref) bool {
		return !slices.ContainsFunc(covers, func(c legacy.Ancestry) bool { return !c.Has(ref) })
	}
}

// oldEnds returns those of one author's revisions that lead to none of the others, or the highest if they are too many for a cut.
func (r *Replica) oldEnds(refs []format.Ref) []format.Ref {
	if len(refs) > 1 {
		refs = r.lineage().Highest(refs)
	}
	return refs[max(len(refs)-format.MaxTips, 0):]
}

// tipsToCut returns all that this device has of another.
func (r *Replica) tipsToCut(id format.DeviceID) []format.Ref {
	tips := r.local.Graph.Tips(id)
	if r.seals.AdmittedOld(id) {
		tips = slices.Concat(tips, r.lineage().withinReach(r.lineage().Tips(id)))
	}
	return tips[:min(len(tips), format.MaxTips)]
}

// oldPast returns those of some revisions that are a member's, and that no cut, keep or further tip covers.
func (r *Replica) oldPast(m *membership.Member, refs []format.Ref, further ...format.Ref) []format.Ref {
	return slices.DeleteFunc(slices.DeleteFunc(history.Of(refs, m.ID), r.oldAllowed(m.Bounds)), r.lineage().Cover(slices.Concat(further, r.oldAgreed(m))).Has)
}

// oldStillApplies reports whether all of version 1 that a checkpoint took as applied does.
func (r *Replica) oldStillApplies(k *checkpoint.Checkpoint) bool {
	if k.Op.Summary == 0 {
		return true
	}
	return !slices.ContainsFunc(r.oldCuts(), func(cut format.Cut) bool {
		s := r.lineage().summaries[k.Hash]
		return s != nil && len(r.oldPast(r.trust.LastRoster().Get(cut.Device), s.Applied(cut.Device))) > 0
	})
}

// oldTips is tips for version 1.
func (v vouching) oldTips() (tips []format.Ref) {
	if !v.seals.AdmittedOld(v.target.ID) {
		return nil
	}
	if v.startsFromRot(v.checkpoints.Active()) {
		v.tx.Fail(chunks.ErrRotted) // A cut is for good, so it must not be made from part of the lineage.
	}
	t, id := v.lineage(), v.target.ID
	take := func(refs []format.Ref, all bool) {
		for _, ref := range history.Of(refs, id) {
			if all || v.shown(ref) {
				tips = append(tips, ref)
			}
		}
	}
	for _, n := range seals.Among(v.local.Graph.Log()) {
		take(t.brought[n.Hash], false)
	}
	for _, k := range v.checkpoints.Bases() {
		if s := t.summaries[k.Hash]; s != nil {
			take(s.Applied(id), v.carriesOver(k) || k.IsAgreed())
		}
	}
	return t.withinReach(v.oldEnds(slices.DeleteFunc(tips, t.Cover(v.bound.Tips).Has)))
}

// oldShown returns the test of whether an edit of version 1 applies, by the acts that the device holds now.
func (r *Replica) oldShown() func(format.Ref) bool {
	cuts, covers := r.oldCuts(), map[format.DeviceID]legacy.Ancestry{}
	return func(ref format.Ref) bool {
		i := slices.IndexFunc(cuts, func(cut format.Cut) bool { return cut.Device == ref.Author })
		if _, ok := covers[ref.Author]; i >= 0 && !ok {
			covers[ref.Author] = r.lineage().Cover(cuts[i].Tips)
		}
		return !r.local.Graph.Holds(ref) && (i < 0 || covers[ref.Author].Has(ref))
	}
}

// oldUnsettled returns an unpaired member's edits of version 1 that do not apply, and that no settled tip covers.
func (r *Replica) oldUnsettled(m *membership.Member, settled []format.Ref) []format.Ref {
	if !r.seals.AdmittedOld(m.ID) {
		return nil
	}
	return r.oldPast(m, r.lineage().Edits(m.ID), settled...)
}

// oldMerged returns those of some edits of version 1 that the records have taken in. Others are known only by name, from
// a checkpoint that is not in use. Their values may yet come, so a settle must not say that the owner has seen those.
func (r *Replica) oldMerged(edits []format.Ref) []format.Ref {
	if len(edits) == 0 {
		return nil
	}
	t := r.lineage()
	var seen []func(format.Ref) bool
	for _, n := range r.sealsOutside(r.checkpoints.Active()) {
		seen = append(seen, t.Cover(t.brought[n.Hash]).Has)
	}
	for _, k := range r.checkpoints.Active() {
		if s := t.summaries[k.Hash]; s != nil {
			seen = append(seen, t.SeenBy(s))
		}
	}
	return slices.DeleteFunc(slices.Clone(edits), func(ref format.Ref) bool {
		return !slices.ContainsFunc(seen, func(has func(format.Ref) bool) bool { return has(ref) })
	})
}

// doubtfulMerge names the present merge of version 1, if that may hold values which no header shows. Whether it does
// depends on all that goes into it, so only a settle that was signed over the very same merge can tell a locked device.
func (r *Replica) doubtfulMerge() (name format.Hash, doubtful bool) {
	if !r.trust.BeganOld() {
		return name, false
	}
	seals, cuts := r.sealsOutside(r.checkpoints.Active()), r.oldCuts()
	differs := func(k *checkpoint.Checkpoint) bool {
		return !slices.Equal(k.SummaryChunks(), r.checkpoints.Active()[0].SummaryChunks())
	}
	// A keep can make a purge in a suspect snapshot apply, after a checkpoint has gone on without it.
	keptSince := len(cuts) > 0 && slices.ContainsFunc(r.checkpoints.Active(), func(k *checkpoint.Checkpoint) bool {
		s := r.lineage().summaries[k.Hash]
		return s != nil && len(s.Lacked) > 0 && !bytes.Equal(format.Encode(s.Cuts), format.Encode(cuts))
	})
	if len(seals) == 0 && !keptSince && !slices.ContainsFunc(r.checkpoints.Active(), differs) {
		return name, false // A checkpoint says itself whether it holds any.
	}
	t, applies := r.lineage(), r.oldShown()
	doubtful = keptSince || t.AnyEdit(func(ref format.Ref) bool {
		doubts := func(k *checkpoint.Checkpoint) bool { return t.summaries[k.Hash].Doubts(ref) }
		return !applies(ref) || t.TooOld(ref) || slices.ContainsFunc(r.checkpoints.Active(), doubts)
	})
	var inputs []format.Ref
	for _, n := range seals {
		if t.brought[n.Hash] != nil {
			inputs = append(inputs, n.Ref)
		}
	}
	for _, k := range r.checkpoints.Active() {
		inputs = append(inputs, k.Ref())
	}
	for _, cut := range cuts {
		inputs = slices.Concat(inputs, []format.Ref{{Author: cut.Device}}, allTips(r.trust.LastRoster().Get(cut.Device)))
	}
	slices.SortFunc(inputs, format.Ref.Compare)
	return format.Sum("old merge", format.Encode(slices.Compact(inputs))), doubtful
}
