package checkpoint

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/membership"
)

// Kept returns the tips up to which every bound of an unpaired device allows its edits, or an agreed checkpoint has them.
// Of version 1, ask oldKept.
func (cs *Set) Kept(m *membership.Member) (tips []format.Ref) {
	for i, b := range m.Bounds {
		if i == 0 {
			tips = cs.trust.AllowedBy(b)
		} else {
			tips = cs.local.Graph.Meet(m.ID, tips, cs.trust.AllowedBy(b))
		}
	}
	return slices.Clip(cs.withAgreed(m.ID, tips))
}

// Applier returns the test of whether an edit applies, or else is held. It is valid until the graph changes.
func (cs *Set) Applier() func(format.Ref) bool {
	kept, roster := map[format.DeviceID]history.Cover{}, cs.trust.LastRoster()
	return func(edit format.Ref) bool {
		author := roster.Get(edit.Author)
		if author == nil || author.Paired() || edit.Author == cs.local.ID {
			return true
		}
		cover, ok := kept[edit.Author]
		if !ok {
			cover = cs.local.Graph.Cover(edit.Author, cs.AppliesUpTo(author), history.Proved)
			kept[edit.Author] = cover
		}
		return cover.HasRef(edit)
	}
}

var provisionalKey = []byte("provisional")

func (cs *Set) SetProvisional(tips []format.Ref) {
	cs.provisional = tips
	cs.local.Tx.Put(kv.Meta, provisionalKey, format.Encode(tips))
}

func (cs *Set) LoadProvisional() error {
	data, err := cs.local.Tx.Stored().Get(kv.Meta, provisionalKey)
	if data == nil {
		return err
	}
	unknown := func(t format.Ref) bool { return cs.trust.Roster().Get(t.Author) == nil }
	if format.DecodeStored(data, &cs.provisional) != nil || slices.ContainsFunc(cs.provisional, unknown) {
		return kv.ErrDamaged
	}
	return nil
}

// AppliesUpTo returns the tips up to which an unpaired device's edits apply here.
func (cs *Set) AppliesUpTo(m *membership.Member) []format.Ref {
	return slices.Concat(cs.Kept(m), history.Of(cs.provisional, m.ID))
}

// AppliedTips lists, for each author of whom some edits or checkpoints do not apply, an empty reference and the tips of those that apply.
func (cs *Set) AppliedTips(frontier []format.Ref) (tips []format.Ref) {
	for _, m := range cs.trust.Roster().Members {
		if m.Paired() || !cs.local.Graph.ContentBetween(m.ID, cs.Kept(m), frontier) {
			continue
		}
		kept := slices.DeleteFunc(slices.Clone(cs.Kept(m)), func(t format.Ref) bool { return !cs.local.Graph.Holds(t) })
		slices.SortFunc(kept, format.Ref.Compare)
		tips = append(append(tips, format.Ref{Author: m.ID}), cs.local.Graph.Ends(slices.Compact(kept))...)
	}
	return tips
}

// StillSettled returns the tips of a settle, but for the authors of edits that applied when it was signed and are held now.
// A tip leads to those too, and the owner has not been asked about them.
func (cs *Set) StillSettled(settle *format.Revision, roster *membership.Roster) []format.Ref {
	lapsed := map[format.DeviceID]bool{}
	for _, t := range settle.Op.Applied {
		if m := roster.Get(t.Author); m != nil && !m.Paired() && !lapsed[m.ID] {
			lapsed[m.ID] = cs.local.Graph.EditBetween(m.ID, cs.Kept(m), []format.Ref{t})
		}
	}
	return slices.DeleteFunc(slices.Clone(settle.Op.Settled), func(t format.Ref) bool { return lapsed[t.Author] })
}
