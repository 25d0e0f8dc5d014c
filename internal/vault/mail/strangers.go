package mail

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// HasLooseChain reports whether a letter from an unknown sender has an admission by an unknown signer, or
// the recovery of an unknown device, or one without its roll.
func (gt *Gate) HasLooseChain(m *Mail) bool {
	if m.Sender != nil {
		return false
	}
	known := trust.Signers{Roster: gt.trust.Roster()}
	lacksRoll := gt.trust.Roster().Rolls() != nil && !slices.ContainsFunc(m.ParsedActs, gt.trust.Roster().IsRoll)
	for _, a := range m.ParsedActs[:min(len(m.ParsedActs), MaxTrial)] {
		recovers := a.Kind == format.Admit && a.Author == gt.trust.Roster().Paper.ID && a.Op.Target != nil
		if peers.Vouches(a) && known.Identity(a.Author) == nil || recovers && known.Identity(*a.Op.Target) == nil {
			return true
		}
		// A large roll does not ride along, and the sender then rests on one that is not stored here.
		unstored := func(h format.Hash) bool { return gt.trust.Get(h) == nil }
		if lacksRoll && a.Kind == format.Admit && unstored(a.Hash) && (a.Author == gt.trust.Roster().Paper.ID || slices.ContainsFunc(a.Op.After, unstored)) {
			return true
		}
		known.Learn(a)
	}
	return false
}

// IsChainPage reports whether a letter is such a page, from an unknown sender. No other Tell has a serial.
func (gt *Gate) IsChainPage(m *Mail) bool {
	return m.Sender == nil && m.Letter != nil && m.Old.Letter == nil && m.Purpose == format.Tell && m.Serial != 0 && gt.local.Joining == nil
}

// ThatCount returns the acts that count in a roster, and those that show who signed them.
func ThatCount(acts []*format.Revision, roster *membership.Roster) []*format.Revision {
	needed := map[*format.Revision]bool{}
	done := func(a *format.Revision) bool { return needed[a] || !slices.Contains(acts, a) }
	for _, a := range acts {
		if roster.Counts(a) {
			for _, earlier := range roster.LeadingTo(done, a) {
				needed[earlier] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(acts), func(a *format.Revision) bool { return !needed[a] })
}

// Trial returns the acts of a letter that pass and are authentic, and the roster
// that they would lead to, without storing anything.
func (gt *Gate) Trial(m *Mail, pass func(*format.Revision) bool) ([]*format.Revision, *membership.Roster) {
	var acts []*format.Revision
	known, seen := trust.Signers{Roster: gt.trust.Roster()}, map[format.Hash]bool{}
	for _, rev := range m.ParsedActs[:min(len(m.ParsedActs), MaxTrial)] {
		if gt.trust.Get(rev.Hash) != nil || seen[rev.Hash] || !rev.Kind.IsMembership() || !pass(rev) || gt.authenticAmong(known, rev) != nil {
			continue
		}
		known.Learn(rev)
		acts, seen[rev.Hash] = append(acts, rev), true
	}
	if acts == nil {
		return nil, gt.trust.Roster()
	}
	return acts, gt.trust.RosterOf(slices.Concat(gt.trust.Roster().Acts, acts))
}

// MaxTrial bounds the work that a stranger's letter can cause.
const MaxTrial = 4 * format.MaxPaired

// MeetsStrangers reports whether this device has a place in the vault, and knows the members well enough to tell a stranger.
func (gt *Gate) MeetsStrangers() bool { return gt.trust.Self().Paired() && gt.local.Joining == nil }

// HasCredentials reports whether a letter is one for AnswerCredentials to check.
func (gt *Gate) HasCredentials(m *Mail) bool {
	return m.Sender == nil && m.Letter != nil && m.Purpose == format.Dismissal && (m.Serial != 0 || m.Want != nil) && gt.MeetsStrangers()
}

// StaysPairedBy reports whether this device would still be paired if it stored all of a letter's acts.
func (gt *Gate) StaysPairedBy(m *Mail) bool {
	_, roster := gt.Trial(m, func(*format.Revision) bool { return true })
	return roster.Get(gt.local.ID).Standing() == membership.Paired
}

// IsIntact reports whether an act has its body, or is a removal that travels without its address.
func IsIntact(a *format.Revision) bool {
	return a.Whole() || a.Kind == format.Remove && len(a.Raw.Body) == 0
}
