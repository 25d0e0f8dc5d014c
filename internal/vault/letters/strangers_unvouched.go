package letters

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// A removal leaves in force the pairings that it knows of, and the owner's pairing is the same bytes as a thief's.
// So the remover doubts those devices until the owner has kept or removed each. See journal/silence-means-no.md.

// Unvouched returns the paired devices that descend from one which the owner has removed here,
// other than through this device or one that he has kept.
func (sl *Strangers) Unvouched() (members []*membership.Member) {
	if len(sl.state.Ousted) == 0 {
		return nil
	}
	roster := sl.trust.Roster()
	trusted := slices.AppendSeq(slices.Clone(sl.state.Kept), maps.Keys(roster.Machine(sl.trust.Self())))
	ousted := func(m *membership.Member) bool { return slices.Contains(sl.state.Ousted, m.ID) }
	for _, m := range roster.Members {
		if m.Paired() && roster.DescendsAround(m, trusted, ousted) {
			members = append(members, m)
		}
	}
	return members
}

// DoubtPairedBy follows the owner's removal of some devices. It takes every identity that those may have had.
func (sl *Strangers) DoubtPairedBy(removed ...format.DeviceID) {
	sl.state.Kept = slices.DeleteFunc(sl.state.Kept, func(kept format.DeviceID) bool { return slices.Contains(removed, kept) })
	sl.state.Ousted = append(sl.state.Ousted, removed...)
	slices.SortFunc(sl.state.Ousted, format.DeviceID.Compare)
	sl.state.Ousted = slices.Compact(sl.state.Ousted)
	sl.saveVouching()
}

// Vouch takes the owner's word that some devices are his, and reports whether any was in doubt.
func (sl *Strangers) Vouch(ids ...format.DeviceID) (doubted bool) {
	for _, m := range sl.Unvouched() {
		if slices.Contains(ids, m.ID) {
			sl.state.Kept, doubted = append(sl.state.Kept, m.ID), true
		}
	}
	if doubted {
		sl.saveVouching()
	}
	return doubted
}

// Doubted returns what Unvouched rests on, for InheritDoubts.
func (sl *Strangers) Doubted() (ousted, kept []format.DeviceID) {
	return slices.Clone(sl.state.Ousted), slices.Clone(sl.state.Kept)
}

// InheritDoubts takes over those of the folder's earlier store. To pair again is to vouch for nobody.
func (sl *Strangers) InheritDoubts(ousted, kept []format.DeviceID) {
	sl.state.Ousted, sl.state.Kept = ousted, kept
	sl.tx.Mark(txn.State | txn.Status)
}

func (sl *Strangers) saveVouching() {
	if sl.Unvouched() == nil {
		sl.state.Ousted, sl.state.Kept = nil, nil
	}
	sl.tx.Mark(txn.State | txn.Status)
}
