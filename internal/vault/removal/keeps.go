package removal

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

// A removal's cut is what its signer had. A keep adds to it only what must not be judged again: what an agreed
// checkpoint stands for, and what a recovery was showing. When an edit was stored never matters, since no clock can
// tell the owner's last edit from a thief's first. Each keep answers one removal, and says nothing of any other:
// its signer may not have heard of the owner's yet.

// vouching is the question of what this device can add to one bound of an unpaired device's.
type vouching struct {
	*Drafter
	target *membership.Member
	bound  *membership.Bound
	shown  func(format.Ref) bool
}

// KeepsDue drafts the keeps that vouch for unpaired devices' edits that are under an agreed checkpoint, or in shown.
func (dr *Drafter) KeepsDue(shown func(format.Ref) bool) (keeps []*format.Op) {
	if shown == nil {
		shown = func(format.Ref) bool { return false }
	}
	type answer struct {
		removal  format.Hash
		outright bool
	}
	var answers []answer
	cuts := map[answer][]format.Cut{}
	for _, m := range dr.trust.Roster().Members {
		for _, b := range m.Bounds {
			v := vouching{dr, m, b, shown}
			cut := format.Cut{Device: m.ID, Tips: v.tips()}
			if len(cut.Tips) == 0 || v.removals() == nil {
				continue
			}
			a := answer{v.removals()[0].Hash, b.Removal == nil}
			if cuts[a] == nil {
				answers = append(answers, a)
			}
			cuts[a] = append(cuts[a], cut)
		}
	}
	for _, a := range answers {
		agreed := dr.proofAgainst(a.removal)
		for some := range slices.Chunk(cuts[a], format.MaxCuts) {
			keeps = append(keeps, &format.Op{Cuts: some, After: []format.Hash{a.removal}, Outright: a.outright, Exact: true, Agreed: agreed})
		}
	}
	return keeps
}

// maxProof bounds the statements in a keep, which is kept for ever. It has room for those of about ten devices.
const maxProof = 8 << 10

// proofAgainst returns the statements by which others agreed to what this device has erased. The remover's always fit.
func (dr *Drafter) proofAgainst(removal format.Hash) (proof [][]byte) {
	var all [][]byte
	for _, k := range dr.checkpoints.Bases() {
		all = append(all, k.Agreements...)
	}
	for _, s := range dr.checkpoints.SignedByAny(dr.trust.Roster().Remover(dr.trust.Get(removal).Revision), all) {
		proof = append(proof, s.Raw)
	}
	room := maxProof
	for _, raw := range all {
		if room -= len(raw); room >= 0 && !slices.ContainsFunc(proof, func(p []byte) bool { return bytes.Equal(p, raw) }) {
			proof = append(proof, raw)
		}
	}
	return proof[:min(len(proof), format.MaxBases)]
}

// removals returns those that the bound comes from.
func (v vouching) removals() []*format.Revision {
	if v.bound.Removal != nil {
		return []*format.Revision{v.bound.Removal}
	}
	return v.trust.Roster().Against(v.target)
}

// tips returns the target's edits and checkpoints that this device vouches for, and the bound has yet to cover.
func (v vouching) tips() (tips []format.Ref) {
	id, allowed := v.target.ID, v.trust.AllowedBy(v.bound)
	for _, n := range v.local.Graph.Outside(id, allowed, history.Proved) {
		content := n.Kind.HasValues() || n.Kind == format.Checkpoint
		if content && v.shown(n.Ref) {
			tips = append(tips, n.Ref)
		}
	}
	tips = append(tips, v.joinedTips()...)
	// A recovery that did not know that its folder was suspended has signed no keep.
	if recovered := v.trust.Roster().RecoveredTips(v.target); v.bound.Removal == nil && v.local.Graph.ContentBetween(id, allowed, recovered) {
		tips = append(tips, slices.DeleteFunc(recovered, func(t format.Ref) bool { return !v.local.Graph.Holds(t) })...)
	}
	for _, k := range v.checkpoints.Bases() {
		if !v.shown(k.Ref()) && !v.carriesOver(k) && !k.IsAgreed() {
			continue
		}
		vouched := k.Applied(id)
		if v.local.Graph.ContentBetween(id, slices.Concat(allowed, tips), vouched) {
			tips = append(tips, vouched...)
		}
		if k.Author == id && !v.local.Graph.Under(slices.Concat(allowed, tips)).Has(k.Ref()) && v.local.Graph.Holds(k.Ref()) {
			tips = append(tips, k.Ref())
		}
	}
	slices.SortFunc(tips, format.Ref.Compare)
	tips = append(v.local.Graph.Ends(slices.Compact(tips)), v.oldTips()...)
	return tips[:min(len(tips), format.MaxTips)]
}
