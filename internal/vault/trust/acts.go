package trust

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/old/legacy"
	"keystead.example/keystead/internal/vault/txn"
)

// Acts is a device's stored acts, and what follows from them.
type Acts struct {
	local    *local.Store
	findings *findings.List

	stored  map[format.Hash]*Act
	roster  *membership.Roster
	signers Signers       // the roster's, and those admitted since it was built
	intro   *Introduction // nil unless the device is joining from a short welcome
	pinned  parsedList
}

// NewActs returns an Acts that has none.
func NewActs(store *local.Store, found *findings.List) *Acts {
	ac := &Acts{local: store, findings: found, stored: map[format.Hash]*Act{}}
	found.Spare(ac.announcesPaired)
	return ac
}

// announcesPaired reports whether a finding is the notice of the pairing of a device that is still paired.
func (ac *Acts) announcesPaired(f *findings.Finding) bool {
	if f.Kind != findings.Membership || f.Detail != format.Admit.String() || len(f.Devices) != 2 || ac.roster == nil {
		return false
	}
	m := ac.roster.Get(f.Devices[1])
	return m != nil && m.Paired()
}

// Load reads the stored acts. Their signatures were checked when they arrived.
func (ac *Acts) Load() error {
	return ac.local.Scan(kv.Acts, func(pos uint64, e *local.Entry, rev *format.Revision) error {
		ac.stored[rev.Hash] = &Act{Revision: rev, Pos: pos, Stored: e.Stored}
		return nil
	})
}

// Store stores a checked act, which has no effect until BuildRoster. A new one takes the log's next position.
func (ac *Acts) Store(rev *format.Revision, nextPos func() uint64) {
	a := ac.stored[rev.Hash]
	if a == nil {
		a = &Act{Pos: nextPos(), Stored: ac.local.Wall}
	}
	a.Revision = rev
	ac.stored[rev.Hash] = a
	ac.local.Tx.Mark(txn.Upkeep)
	ac.local.Tx.Put(kv.Acts, kv.PosKey(a.Pos), format.Encode(&local.Entry{Signed: rev.Raw, Stored: a.Stored}))
}

// LearnSigner adds the device that a checked act admits, if any, to the Signers.
func (ac *Acts) LearnSigner(rev *format.Revision) { ac.signers.Learn(rev) }

// BuildRoster lets all stored acts take effect.
func (ac *Acts) BuildRoster() {
	ac.roster = ac.RosterOf(RevisionsOf(slices.Collect(ac.All())))
	ac.signers = Signers{Roster: ac.roster}
	ac.local.Tx.Clear(txn.Roster)
}

// AssumeRoster is for checking a backup, whose acts are yet to be loaded.
func (ac *Acts) AssumeRoster(roster *membership.Roster) { ac.roster = roster }

// SetIntroduction takes effect at the next BuildRoster.
func (ac *Acts) SetIntroduction(intro *Introduction) { ac.intro = intro }

// Get returns a stored act, or nil.
func (ac *Acts) Get(h format.Hash) *Act { return ac.stored[h] }

// All yields the stored acts, in no set order.
func (ac *Acts) All() iter.Seq[*Act] { return maps.Values(ac.stored) }

// Count returns how many those are.
func (ac *Acts) Count() int { return len(ac.stored) }

// Roster returns the current membership. It is never changed in place.
func (ac *Acts) Roster() *membership.Roster { return ac.roster }

// Signers returns the keys by which a new revision is checked.
func (ac *Acts) Signers() Signers { return ac.signers }

// Introduction returns the sponsor's word by which the device goes, or nil.
func (ac *Acts) Introduction() *Introduction { return ac.intro }

// Act is a stored revision of a kind that stands without its ancestors.
type Act struct {
	*format.Revision
	Pos    uint64
	Stored int64
}

func ByArrival(a, b *Act) int { return cmp.Compare(a.Pos, b.Pos) }

// Holds reports whether an act is stored with its body. A dismissal leaves out
// the body of a removal.
func (ac *Acts) Holds(h format.Hash) bool {
	a := ac.stored[h]
	return a != nil && (a.Kind != format.Remove || a.Whole())
}

func (ac *Acts) RosterOf(acts []*format.Revision) *membership.Roster {
	return ac.roster.Rebuild(acts, ac.intro.Vouched()...)
}

// Signed reads a whole stored revision.
func (ac *Acts) Signed(n *history.Node) format.Signed {
	if n.Kind.IsAct() {
		return ac.stored[n.Hash].Raw
	}
	s := ac.local.Header(n)
	s.Body = ac.local.Body(n)
	return s
}

func (ac *Acts) IsLongStored(a *format.Revision) bool {
	return ac.local.Since(ac.stored[a.Hash].Stored) >= DismissFor
}

func ActSize(a *format.Revision) int { return a.Raw.Size() }

// InSendingOrder sorts acts so that each follows the admission of its author, and drops repeats.
func InSendingOrder(acts []*Act) []*Act {
	slices.SortFunc(acts, ByArrival)
	return slices.Compact(acts)
}

func RevisionsOf(acts []*Act) []*format.Revision {
	revisions := make([]*format.Revision, len(acts))
	for i, a := range acts {
		revisions[i] = a.Revision
	}
	return revisions
}

// Self returns this device as a member.
func (ac *Acts) Self() *membership.Member { return ac.roster.Get(ac.local.ID) }

// BeganOld reports whether version 1 made the vault.
func (ac *Acts) BeganOld() bool { return ac.stored[ac.local.Vault].Version == legacy.Version }

var ErrSeal = errors.New("a seal where no more can be")

// CheckSeal says why a device may not sign one more seal.
func (ac *Acts) CheckSeal(signer format.DeviceID) error {
	count := 0
	for l := range ac.local.Graph.Between(signer, nil, ac.local.Graph.Tips(signer)) {
		if l.Imprint.Kind() == format.Seal {
			count++
		}
	}
	if !ac.BeganOld() || count >= format.MaxSeals {
		return ErrSeal
	}
	return nil
}

// LatestFirst sorts acts by arrival, the latest first. Those of paired signers go before the rest, so
// that a thief's flood does not crowd them out.
func (ac *Acts) LatestFirst(acts []*format.Revision) []*format.Revision {
	standing := func(a *format.Revision) membership.Standing { return ac.roster.Get(a.Author).Standing() }
	slices.SortFunc(acts, func(a, b *format.Revision) int {
		return cmp.Or(cmp.Compare(standing(a), standing(b)), ByArrival(ac.stored[b.Hash], ac.stored[a.Hash]))
	})
	return acts
}

// ChainEnd returns the latest of the acts that show why m is a member, oldest first, and their size.
// It goes back as far as acts that are known, or as limit bytes allow.
func (ac *Acts) ChainEnd(m *membership.Member, known func(*format.Revision) bool, limit int) (chain []*format.Revision, size int) {
	chain = ac.roster.ChainSince(m, func(a *format.Revision) bool {
		if known(a) || size+ActSize(a) > limit {
			return true
		}
		size += ActSize(a)
		return false
	})
	return chain, size
}
