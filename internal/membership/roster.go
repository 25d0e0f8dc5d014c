// Package membership decides who is paired and which revisions apply, as a pure
// function of the set of stored acts.
package membership

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/format"
)

// Standing is a device's place in the vault.
type Standing uint8

// The standings.
const (
	Paired Standing = iota
	Suspended
	Removed
)

// Member is a device that some stored act has admitted.
type Member struct {
	*format.Identity
	ID    format.DeviceID
	Paper bool
	// Admission introduced its keys, and Voucher is the admission or approval that
	// makes it admitted, or nil.
	Admission, Voucher *format.Revision
	Removals           []*format.Revision
	// Kept holds the tips up to which its edits apply although it is not paired.
	Kept []format.Ref

	cuts []format.Cut
}

// Standing returns the member's standing. Removal is permanent; suspension is not.
func (m *Member) Standing() Standing {
	switch {
	case len(m.Removals) > 0:
		return Removed
	case m.Voucher == nil:
		return Suspended
	}
	return Paired
}

// Paired reports whether m is a member in good standing. m may be nil.
func (m *Member) Paired() bool { return m != nil && m.Standing() == Paired }

// signedInTime reports whether everyone who removed m had already seen this act of its.
func (m *Member) signedInTime(act format.Hash) bool {
	return !slices.ContainsFunc(m.cuts, func(c format.Cut) bool { return !slices.Contains(c.Acts, act) })
}

// Roster is the membership that a set of acts amounts to.
type Roster struct {
	Members []*Member // ascending by ID
	Paper   *Member
	Acts    []*format.Revision // ascending by hash
	Digest  format.Digest

	byID      map[format.DeviceID]*Member
	takeovers []*format.Revision
}

// Build computes the roster. The acts must include the genesis, and each must be
// signed by a device that one of them admits. Their order does not matter.
func Build(acts []*format.Revision) *Roster {
	r := &Roster{byID: map[format.DeviceID]*Member{}, Acts: slices.Clone(acts)}
	slices.SortFunc(r.Acts, func(a, b *format.Revision) int { return a.Hash.Compare(b.Hash) })
	var hashes []byte
	for _, a := range r.Acts {
		hashes = append(hashes, a.Hash[:]...)
		if a.Kind == format.Remove && !a.Whole() {
			hashes = append(hashes, 0) // so that a peer which has the body sends it
		}
	}
	r.Digest = format.Sum("roster", hashes).Short()
	for _, a := range r.Of(format.Genesis) {
		r.add(a.Op.Device, a).Voucher = a
		r.Paper = r.add(a.Op.Paper, a)
		r.Paper.Voucher, r.Paper.Paper = a, true
	}
	vouchers := map[*format.Revision]*Member{}
	for _, a := range r.Of(format.Admit) {
		vouchers[a] = r.add(a.Op.Device, a)
	}
	for _, a := range r.Of(format.Approve) {
		vouchers[a] = r.byID[*a.Op.Target]
	}
	slices.SortFunc(r.Members, func(a, b *Member) int { return a.ID.Compare(b.ID) })
	for _, a := range r.Of(format.Remove) {
		if a.Author == r.Paper.ID && a.Op.Takeover != nil {
			r.takeovers = append(r.takeovers, a)
		}
		for _, c := range a.Op.Cuts {
			if m := r.byID[c.Device]; m != nil && !m.Paper {
				m.Removals, m.cuts = append(m.Removals, a), append(m.cuts, c)
			}
		}
	}
	// The least fixed point: a ring of devices cannot vouch for itself.
	for grew := true; grew; {
		grew = false
		for _, a := range r.Acts {
			if m := vouchers[a]; m != nil && m.Voucher == nil && r.Counts(a) {
				m.Voucher, grew = a, true
			}
		}
	}
	r.applyKeeps()
	return r
}

func (r *Roster) add(id *format.Identity, admission *format.Revision) *Member {
	m := &Member{Identity: id, ID: id.ID(), Admission: admission}
	if known := r.byID[m.ID]; known != nil {
		return known
	}
	r.byID[m.ID], r.Members = m, append(r.Members, m)
	return m
}

// applyKeeps fills in Kept. A suspended device's cuts and keeps apply nothing, so
// a thief gains nothing by having a puppet remove it generously.
func (r *Roster) applyKeeps() {
	covered := map[format.Hash]bool{}
	extend := func(m *Member, c format.Cut) {
		m.Kept = append(m.Kept, c.Tips...)
		for _, h := range c.Acts {
			covered[h] = true
		}
	}
	for _, m := range r.Members {
		for i, c := range m.cuts {
			if m.Voucher != nil && r.byID[m.Removals[i].Author].Voucher != nil {
				extend(m, c)
			}
		}
	}
	for keeps, grew := r.Of(format.Keep), true; grew; {
		grew = false
		keeps = slices.DeleteFunc(keeps, func(k *format.Revision) bool {
			if !r.byID[k.Author].Paired() && !covered[k.Hash] {
				return false
			}
			for _, c := range k.Op.Cuts {
				// A keep signed in advance would leave no edit to hold.
				answers := func(a *format.Revision) bool { return slices.Contains(k.Op.After, a.Hash) }
				if m := r.byID[c.Device]; m != nil && slices.ContainsFunc(r.Against(m), answers) {
					extend(m, c)
				}
			}
			grew = true
			return true
		})
	}
}

// Get returns a member, or nil.
func (r *Roster) Get(id format.DeviceID) *Member { return r.byID[id] }

// ByLinkKey returns the member that seals envelopes with key, or nil. A device
// admitted with a copy of another's key must not shadow it, so among several the
// one that the envelope claims to be, or else a paired one, is chosen.
func (r *Roster) ByLinkKey(key format.PublicKey, claimed format.DeviceID) (found *Member) {
	for _, m := range r.Members {
		if m.LinkDH != key {
			continue
		}
		if m.ID == claimed {
			return m
		}
		if !found.Paired() {
			found = m
		}
	}
	return found
}

// Of returns the acts of one kind, in a new slice.
func (r *Roster) Of(kind format.Kind) (acts []*format.Revision) {
	for _, a := range r.Acts {
		if a.Kind == kind {
			acts = append(acts, a)
		}
	}
	return acts
}

// Counts reports whether an act's author is admitted and signed it before every
// removal of that author.
func (r *Roster) Counts(act *format.Revision) bool {
	author := r.byID[act.Author]
	// Only the paper key's own clock is compared here, and it is trusted.
	voids := func(t *format.Revision) bool { return t.Time > act.Time && !slices.Contains(t.Op.Takeover, act.Hash) }
	return author.Voucher != nil && author.signedInTime(act.Hash) && (!author.Paper || !slices.ContainsFunc(r.takeovers, voids))
}

// Against returns the removals that may explain why m is not paired: its own, or if
// it is suspended its sponsors'.
func (r *Roster) Against(m *Member) []*format.Revision {
	if m.Paper {
		return r.takeovers
	}
	if m.Standing() != Suspended {
		return m.Removals
	}
	removals := slices.Clone(r.takeovers)
	chain := r.Chain(m)
	// An approval is void if it came too late, or if its signer's own admission did.
	for _, a := range r.Of(format.Approve) {
		chain = append(append(chain, a), r.Chain(r.byID[a.Author])...)
	}
	for _, a := range chain {
		removals = append(removals, r.byID[a.Author].Removals...)
	}
	return removals
}

// Heads returns the acts of one kind that pass and that no other such act supersedes,
// the one in force first. Naming them is how the next act wins, whatever they claim.
func (r *Roster) Heads(kind format.Kind, pass func(*format.Revision) bool) []*format.Revision {
	acts := slices.DeleteFunc(r.Of(kind), func(a *format.Revision) bool { return !pass(a) })
	superseded := map[format.Hash]bool{}
	for _, a := range acts {
		for _, h := range a.Op.After {
			superseded[h] = true
		}
	}
	acts = slices.DeleteFunc(acts, func(a *format.Revision) bool { return superseded[a.Hash] })
	// A thief can sign more heads than one act can name, so a paired signer goes first.
	slices.SortStableFunc(acts, func(a, b *format.Revision) int {
		return cmp.Or(cmp.Compare(r.byID[a.Author].Standing(), r.byID[b.Author].Standing()), cmp.Compare(b.Op.Generation, a.Op.Generation))
	})
	return acts
}

// Chain returns the acts that show a stranger why m is a member, oldest first,
// without the genesis.
func (r *Roster) Chain(m *Member) []*format.Revision {
	var chain []*format.Revision
	seen := map[*format.Revision]bool{}
	var visit func(*Member)
	visit = func(m *Member) {
		for _, a := range []*format.Revision{m.Admission, m.Voucher} {
			if a != nil && a.Kind != format.Genesis && !seen[a] {
				seen[a] = true
				visit(r.byID[a.Author])
				chain = append(chain, a)
			}
		}
	}
	visit(m)
	return chain
}

// Contested returns the removals of m that its remover's own removal contradicts:
// someone had already cut that remover off.
func (r *Roster) Contested(m *Member) []*format.Revision {
	return slices.DeleteFunc(slices.Clone(m.Removals), func(a *format.Revision) bool { return r.byID[a.Author].signedInTime(a.Hash) })
}

// RemovedBy reports whether remover signed a removal of m.
func (m *Member) RemovedBy(remover format.DeviceID) bool {
	return slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return a.Author == remover })
}
