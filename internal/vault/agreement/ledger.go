package agreement

import (
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

// Ledger is the removals, requests to retire and renames that have been confirmed on one device: by its owner, or by its welcome. Those that its
// folder or the paper key signed need no entry. The zero value is an empty ledger.
type Ledger struct {
	confirmed map[format.Hash]bool

	// The last answer of Unconfirmed, and what it was about.
	roster *membership.Roster
	self   format.DeviceID
	answer []Removal
}

// Confirm enters some removals.
func (l *Ledger) Confirm(removals ...format.Hash) {
	if l.confirmed == nil {
		l.confirmed = map[format.Hash]bool{}
	}
	for _, h := range removals {
		l.confirmed[h] = true
	}
	l.roster = nil
}

// Has reports whether there is an entry.
func (l *Ledger) Has(act format.Hash) bool { return l.confirmed[act] }

// Entries returns what is to be stored. Confirm takes it back.
func (l *Ledger) Entries() []format.Hash {
	return slices.SortedFunc(maps.Keys(l.confirmed), format.Hash.Compare)
}

// Facts is what a device knows of the membership.
type Facts struct {
	Roster *membership.Roster
	Self   format.DeviceID
	// Arrival returns the place of one of the roster's acts in the order in which they were stored here.
	Arrival func(*format.Revision) uint64
}

// Removal is one that keeps some device out, and that nobody has vouched for on this one.
type Removal struct {
	Act    *format.Revision
	Signer *membership.Member
	// Out is the devices that it removes or suspends, and that no confirmed removal keeps out.
	Out []*membership.Member
	// NewKeys says that the folder of each has been renewed or paired again, and only its earlier keys are out.
	// A thief's copy of the folder can do either.
	NewKeys bool
	// SignerOut says that the signer is out itself, and not just under new keys.
	SignerOut bool
	// Retired is the device that it removes at its own request, if nothing else has removed that.
	Retired *membership.Member
}

// Unconfirmed returns the removals that hold up erasing, in order of arrival. There are none if the confirmed
// ones alone put out every device that is out. The caller must not change the answer.
func (l *Ledger) Unconfirmed(f Facts) []Removal {
	if l.roster != f.Roster || l.self != f.Self {
		l.roster, l.self, l.answer = f.Roster, f.Self, l.unconfirmed(f)
	}
	return l.answer
}

func (l *Ledger) unconfirmed(f Facts) (removals []Removal) {
	var doubted []*format.Revision
	isDoubted, vouched := map[*format.Revision]bool{}, f.voucher()
	for _, a := range f.Roster.Of(format.Remove) {
		if !l.confirmed[a.Hash] && !vouched(a) {
			doubted, isDoubted[a] = append(doubted, a), true
		}
	}
	if doubted == nil {
		return nil
	}
	trusted := f.Roster.Rebuild(slices.DeleteFunc(slices.Clone(f.Roster.Acts), func(a *format.Revision) bool { return isDoubted[a] }))
	out := map[*format.Revision][]*membership.Member{}
	for _, m := range f.Roster.Members {
		if m.Paired() || !trusted.Get(m.ID).Paired() {
			continue
		}
		causes := slices.DeleteFunc(slices.Clone(f.Roster.Against(m)), func(a *format.Revision) bool { return !isDoubted[a] })
		if len(causes) == 0 {
			causes = doubted // It is out by one that stands or falls with some of these, as a repeat does.
		}
		for _, a := range causes {
			if !slices.Contains(out[a], m) {
				out[a] = append(out[a], m)
			}
		}
	}
	slices.SortFunc(doubted, func(a, b *format.Revision) int { return cmp.Compare(f.Arrival(a), f.Arrival(b)) })
	for _, a := range doubted {
		if out[a] != nil {
			removals = append(removals, describe(f.Roster, a, out[a]))
		}
	}
	return removals
}

// voucher returns the test of whether a removal needs no entry in the ledger.
func (f Facts) voucher() func(*format.Revision) bool {
	first, ended := f.folder()
	return func(a *format.Revision) bool {
		// A recovery takes the vault back as the copy has it. What earlier keys have signed since they ended is a copy's doing.
		recovered := first.Author == f.Roster.Paper.ID && f.Arrival(a) < f.Arrival(first)
		// A device answers a request to retire without asking the owner.
		own := a.Op.Request == nil && (a.Author == f.Self || f.Arrival(a) < ended[a.Author])
		return a.Author == f.Roster.Paper.ID || recovered || own
	}
}

// folder returns the admission with which this folder's line of keys began, and for each earlier identity
// the arrival of the admission that ended it.
func (f Facts) folder() (first *format.Revision, ended map[format.DeviceID]uint64) {
	first, ended = f.Roster.Get(f.Self).Admission, map[format.DeviceID]uint64{}
	for {
		earlier := f.Roster.Predecessor(first)
		if earlier == nil || ended[earlier.ID] != 0 { // Admissions could form a ring.
			return first, ended
		}
		ended[earlier.ID], first = f.Arrival(first), earlier.Admission
	}
}

func describe(roster *membership.Roster, a *format.Revision, out []*membership.Member) Removal {
	signer := roster.Get(a.Author)
	onlyKeys := func(m *membership.Member) bool {
		renewed := roster.Predecessor(signer.Admission) == m && roster.Replaces(a, format.Cut{Device: m.ID})
		return renewed || m.PairedAgain != nil
	}
	carriesOn := func(m *membership.Member) bool { return m.Paired() && roster.Ancestry(m)[signer.ID] }
	var retired *membership.Member
	if request := roster.Answered(a); request != nil && roster.Retirement(roster.Get(request.Author)) != nil {
		retired = roster.Get(request.Author)
	}
	return Removal{
		Act: a, Signer: signer, Out: out, Retired: retired,
		NewKeys:   retired == nil && !slices.ContainsFunc(out, func(m *membership.Member) bool { return !onlyKeys(m) }),
		SignerOut: !signer.Paired() && (!roster.Counts(a) || !slices.ContainsFunc(roster.Members, carriesOn)),
	}
}

// Welcomed returns the removals with which a ledger starts in a store that has none: those that came in its welcome.
// That an earlier release has erased past a removal vouches for nothing, since it did so for a thief's too.
func Welcomed(f Facts) (removals []format.Hash) {
	first, _ := f.folder()
	for _, a := range f.Roster.Of(format.Remove) {
		if f.Arrival(a) < f.Arrival(first) {
			removals = append(removals, a.Hash)
		}
	}
	return removals
}
