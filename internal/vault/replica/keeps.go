package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
)

// kept returns the tips up to which every bound of an unpaired device allows its edits, or an agreed checkpoint has them.
// Of version 1, ask oldKept.
func (r *Replica) kept(m *membership.Member) (tips []format.Ref) {
	for i, b := range m.Bounds {
		if i == 0 {
			tips = r.trust.AllowedBy(b)
		} else {
			tips = r.local.Graph.Meet(m.ID, tips, r.trust.AllowedBy(b))
		}
	}
	return slices.Clip(r.withAgreed(m.ID, tips))
}

// applier returns the test of whether an edit applies, or else is held. It is valid until the graph changes.
func (r *Replica) applier() func(format.Ref) bool {
	kept, roster := map[format.DeviceID]history.Cover{}, r.trust.LastRoster()
	return func(edit format.Ref) bool {
		author := roster.Get(edit.Author)
		if author == nil || author.Paired() || edit.Author == r.local.ID {
			return true
		}
		cover, ok := kept[edit.Author]
		if !ok {
			cover = r.local.Graph.Cover(edit.Author, r.appliesUpTo(author), history.Proved)
			kept[edit.Author] = cover
		}
		return cover.HasRef(edit)
	}
}
