package mail

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// RemovalsFirst splits a batch into groups to be read in turn. A removal goes first
// if more known peers carry it; senders within one group cannot cut each other off.
func (gt *Gate) RemovalsFirst(batch []*Mail) (groups [][]*Mail) {
	support := map[format.Hash][]format.DeviceID{}
	for _, m := range batch {
		for _, a := range m.ParsedActs {
			if a.Kind == format.Remove && gt.trust.Get(a.Hash) == nil && m.Sender.Paired() && !slices.Contains(support[a.Hash], m.Sender.ID) {
				support[a.Hash] = append(support[a.Hash], m.Sender.ID)
			}
		}
	}
	// A letter ranks by its least supported removal, so a thief gains nothing by copying others'.
	rank := func(m *Mail) (least int) {
		for _, a := range m.ParsedActs {
			if n := len(support[a.Hash]); n > 0 && (least == 0 || n < least) {
				least = n
			}
		}
		return least
	}
	slices.SortStableFunc(batch, func(a, b *Mail) int { return rank(b) - rank(a) })
	for i, m := range batch {
		if i > 0 && rank(m) > 0 && rank(m) == rank(batch[i-1]) {
			groups[len(groups)-1] = append(groups[len(groups)-1], m)
		} else {
			groups = append(groups, []*Mail{m})
		}
	}
	return groups
}

// RemovalsAgainst returns the removals that explain why the sender of a letter is not paired.
func (gt *Gate) RemovalsAgainst(m *Mail) (removals []*format.Revision) {
	var concerned []*membership.Member
	if m.Sender != nil {
		concerned = append(concerned, m.Sender)
	}
	// It may rest on an approval that is not stored here.
	if m.Sender == nil || m.Sender.Standing() == membership.Suspended {
		for _, a := range m.ParsedActs[:min(len(m.ParsedActs), MaxTrial)] {
			if sponsor := gt.trust.Roster().Get(a.Author); peers.Vouches(a) && sponsor != nil && !slices.Contains(concerned, sponsor) {
				concerned = append(concerned, sponsor)
			}
			for _, id := range heirOf(a) {
				if earlier := gt.trust.Roster().Get(id); earlier != nil && !slices.Contains(concerned, earlier) {
					concerned = append(concerned, earlier)
				}
			}
			if a.Author != gt.trust.Roster().Paper.ID {
				continue
			}
			if earlier := gt.trust.Roster().Predecessor(a); earlier != nil && !slices.Contains(concerned, earlier) {
				concerned = append(concerned, earlier)
			}
		}
	}
	for _, member := range concerned {
		removals = append(removals, gt.trust.Roster().Against(member)...)
	}
	return removals
}

// heirOf returns the identities of the folder that an act pairs again, if it does.
func heirOf(a *format.Revision) []format.DeviceID {
	if a.Kind != format.Admit {
		return nil
	}
	return a.Op.Was[:min(len(a.Op.Was), format.MaxPaired)]
}
