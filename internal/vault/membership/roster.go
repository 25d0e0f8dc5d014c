package membership

import (
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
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
	ID format.DeviceID
	// Name is the identity's, unless a rename counts.
	Name  string
	Paper bool
	// Admission introduced its keys, and Voucher is the admission or approval that
	// makes it admitted, or nil.
	Admission, Voucher *format.Revision
	Removals           []*format.Revision
	// PairedAgain are the admissions that gave its folder, or a copy of that, a new store while it was paired.
	PairedAgain []*format.Revision
	// Bounds is empty if it is paired. Otherwise its edits apply as far as each of them allows.
	Bounds []*Bound

	cuts []format.Cut
	// listed says, for an act, how many of the cuts list it, from the first to the first that does not.
	listed map[format.Hash]int
	// leftOutBy are the rolls in force that remove it. They take the place of the last Removals, as many as settled says.
	leftOutBy []*roll
	settled   int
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
	return m.listed[act] == len(m.binding())
}

func (m *Member) addRemoval(removal *format.Revision, c format.Cut) {
	if m.listed == nil && len(c.Acts) > 0 {
		m.listed = make(map[format.Hash]int, len(c.Acts))
	}
	for _, h := range c.Acts {
		if m.listed[h] == len(m.cuts) { // so that a repeat counts once
			m.listed[h]++
		}
	}
	m.Removals, m.cuts = append(m.Removals, removal), append(m.cuts, c)
}

// Cut returns what the first of Removals had seen of the member, which must be removed.
func (m *Member) Cut() format.Cut { return m.CutOf(0) }

// CutOf returns what one of Removals had seen of the member.
func (m *Member) CutOf(removal int) format.Cut { return m.cuts[removal] }

// Roster is the membership that a set of acts amounts to.
type Roster struct {
	Members []*Member // ascending by ID
	Paper   *Member
	Acts    []*format.Revision // ascending by hash
	Digest  format.Digest

	byID      map[format.DeviceID]*Member
	byKind    map[format.Kind][]*format.Revision
	ids       map[*format.Identity]format.DeviceID
	takeovers []*format.Revision
	void      map[*format.Revision]bool
	carried   map[*format.Revision][]format.Cut
	founders  []*Member
	// heads are those of the rolls that are in force.
	rolls, heads []*roll
	draft        *draft // nil unless this roster only shows what a new roll should say
}

// Build computes the roster. The acts must include the genesis, and each must be signed by a device that
// one of them admits, or that is vouched for: such a device counts as a founder. Their order does not matter.
func Build(acts []*format.Revision, vouched ...*format.Identity) *Roster {
	return (*Roster)(nil).Rebuild(acts, vouched...)
}

// Rebuild is Build, but need not hash again the identities that r has. r may be nil.
func (r *Roster) Rebuild(acts []*format.Revision, vouched ...*format.Identity) *Roster {
	next := &Roster{byID: map[format.DeviceID]*Member{}, Acts: slices.Clone(acts), ids: map[*format.Identity]format.DeviceID{}}
	if r != nil {
		next.ids = maps.Clone(r.ids)
	}
	next.build(vouched)
	return next
}

func (r *Roster) build(vouched []*format.Identity) {
	slices.SortFunc(r.Acts, func(a, b *format.Revision) int { return a.Hash.Compare(b.Hash) })
	r.byKind = map[format.Kind][]*format.Revision{}
	hashes := make([]byte, 0, len(r.Acts)*len(format.Hash{}))
	for _, a := range r.Acts {
		r.byKind[a.Kind], hashes = append(r.byKind[a.Kind], a), append(hashes, a.Hash[:]...)
		if a.Kind == format.Remove && !a.Whole() {
			hashes = append(hashes, 0) // so that a peer which has the body sends it
		}
	}
	r.Digest = format.Sum("roster", hashes).Short()
	founders := r.addMembers(vouched)
	r.founders = founders
	r.missedRecoveries(founders)
	if r.findRolls(); r.heads != nil {
		r.followRolls(founders)
	} else {
		r.followRemovals(founders)
	}
	r.setBounds(founders)
	r.followRenames()
}

// followRemovals gives each device its standing in a vault that has no roll.
func (r *Roster) followRemovals(founders []*Member) {
	r.voidOverruled(founders)
	r.voidRepeats()
	for _, a := range r.Of(format.Remove) {
		if r.Void(a) {
			continue
		}
		if r.isTakeover(a) {
			r.takeovers = append(r.takeovers, a)
		}
		for _, c := range r.cutsOf(a) {
			if m := r.byID[c.Device]; m != nil && !m.Paper {
				m.addRemoval(a, c)
			}
		}
	}
	stands := func(a *format.Revision) bool { return r.inTime(a) && r.missedHeir(a, r.byID) == nil }
	for m, voucher := range r.vouchers(founders, stands) {
		m.Voucher = voucher
	}
}

// addMembers lists every device, and returns those that need nobody to vouch for them.
func (r *Roster) addMembers(vouched []*format.Identity) (founders []*Member) {
	genesis := r.byKind[format.Genesis][0]
	founders = []*Member{r.add(genesis.Op.Device, genesis), r.add(genesis.Op.Paper, genesis)}
	r.Paper = founders[1]
	r.Paper.Paper = true
	for _, a := range r.byKind[format.Admit] {
		r.add(a.Op.Device, a)
	}
	for _, id := range vouched {
		founders = append(founders, r.add(id, genesis))
	}
	for _, a := range r.byKind[format.Admit] {
		for _, id := range a.Op.Was {
			if m := r.byID[id]; m != nil {
				m.PairedAgain = append(m.PairedAgain, a)
			}
		}
	}
	slices.SortFunc(r.Members, func(a, b *Member) int { return a.ID.Compare(b.ID) })
	return founders
}

func (r *Roster) add(identity *format.Identity, admission *format.Revision) *Member {
	id, hashed := r.ids[identity]
	if !hashed {
		id = identity.ID()
		r.ids[identity] = id
	}
	if known := r.byID[id]; known != nil {
		return known
	}
	m := &Member{Identity: identity, ID: id, Name: identity.Name, Admission: admission}
	r.byID[id], r.Members = m, append(r.Members, m)
	return m
}

// vouchers finds the admission or approval of each device that the founders lead to by acts that stand. It works
// outwards: a ring of devices cannot vouch for itself, and each member gets its shortest chain.
func (r *Roster) vouchers(founders []*Member, stands func(*format.Revision) bool) map[*Member]*format.Revision {
	signed := map[format.DeviceID][]*format.Revision{}
	for _, a := range slices.Concat(r.byKind[format.Admit], r.byKind[format.Approve]) {
		signed[a.Author] = append(signed[a.Author], a)
	}
	found := make(map[*Member]*format.Revision, len(r.Members))
	for _, m := range founders {
		found[m] = r.byKind[format.Genesis][0]
	}
	for todo := slices.Clone(founders); len(todo) > 0; todo = todo[1:] {
		for _, a := range signed[todo[0].ID] {
			if m := r.target(a); m != nil && found[m] == nil && stands(a) {
				found[m], todo = a, append(todo, m)
			}
		}
	}
	return found
}

// target returns the member that an admission or approval is for, or nil.
func (r *Roster) target(a *format.Revision) *Member {
	switch {
	case r.IsRoll(a):
		return nil
	case a.Kind == format.Approve:
		return r.byID[*a.Op.Target]
	}
	return r.byID[r.ids[a.Op.Device]]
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
func (r *Roster) Of(kind format.Kind) []*format.Revision { return slices.Clone(r.byKind[kind]) }

// Counts reports whether an act's author is admitted and signed it before every
// removal of that author.
func (r *Roster) Counts(act *format.Revision) bool {
	return r.byID[act.Author].Voucher != nil && r.inTime(act)
}

func (r *Roster) inTime(act *format.Revision) bool {
	author := r.byID[act.Author]
	if r.heads != nil {
		return author.signedInTime(act.Hash) && !slices.ContainsFunc(author.leftOutBy, func(h *roll) bool { return !h.saw(act) })
	}
	return author.signedInTime(act.Hash) && !r.takenOver(act) && !r.LacksPast(act)
}

// takenOver reports whether an act is the paper key's, and a later recovery has left it out.
func (r *Roster) takenOver(act *format.Revision) bool {
	// Only the paper key's own clock is compared here, and it is trusted.
	voids := func(t *format.Revision) bool {
		follows := act.Kind == format.Remove && act.Op.Takeover == nil && act.Seq > t.Seq // Its time may go back.
		return t.Time > act.Time && !follows && !slices.Contains(t.Op.Takeover, act.Hash)
	}
	return act.Author == r.Paper.ID && slices.ContainsFunc(r.takeovers, voids)
}

// Against returns the removals that may explain why m is not paired: its own, or if
// it is suspended the rolls in force and its sponsors'.
func (r *Roster) Against(m *Member) []*format.Revision {
	if m.Paper {
		return slices.Concat(r.Rolls(), r.takeovers)
	}
	if m.Standing() != Suspended {
		return m.Removals
	}
	return r.againstSponsors(m)
}

func (r *Roster) againstSponsors(m *Member) []*format.Revision {
	removals := slices.Concat(r.Rolls(), r.takeovers)
	chain := r.Chain(m)
	// An approval is void if it came too late, or if its signer's own admission did.
	for _, a := range r.Of(format.Approve) {
		chain = append(append(chain, a), r.Chain(r.byID[a.Author])...)
	}
	for _, a := range chain {
		removals = append(append(removals, r.byID[a.Author].Removals...), r.missedHeir(a, r.byID)...)
	}
	return removals
}

// Heads returns the acts of one kind that pass and that no other such act supersedes,
// the one in force first. Naming them is how the next act wins, whatever they claim.
// A server list also supersedes through lists that do not pass, since a cut has no room for all of those.
func (r *Roster) Heads(kind format.Kind, pass func(*format.Revision) bool) []*format.Revision {
	return r.HeadsGiven(kind, pass, (*Member).Standing)
}

// HeadsGiven is Heads for a device that gives the members other standings.
func (r *Roster) HeadsGiven(kind format.Kind, pass func(*format.Revision) bool, standing func(*Member) Standing) []*format.Revision {
	acts := slices.DeleteFunc(r.Of(kind), func(a *format.Revision) bool { return !pass(a) })
	superseded := map[format.Hash]bool{}
	between := map[format.Hash]*format.Revision{}
	if kind == format.Servers {
		for _, a := range r.byKind[kind] {
			between[a.Hash] = a
		}
	}
	for todo := slices.Clone(acts); len(todo) > 0; todo = todo[1:] {
		for _, h := range todo[0].Op.After {
			if a := between[h]; a != nil && !superseded[h] {
				todo = append(todo, a)
			}
			superseded[h] = true
		}
	}
	acts = slices.DeleteFunc(acts, func(a *format.Revision) bool { return superseded[a.Hash] })
	// A thief can sign more heads than one act can name, so a paired signer goes first.
	slices.SortStableFunc(acts, func(a, b *format.Revision) int {
		return cmp.Or(cmp.Compare(standing(r.byID[a.Author]), standing(r.byID[b.Author])), cmp.Compare(b.Op.Generation, a.Op.Generation))
	})
	return acts
}

// Chain returns the acts that show a stranger why m is a member, and which devices its folder has been, oldest first,
// without the genesis. The rolls in force come first.
func (r *Roster) Chain(m *Member) []*format.Revision {
	return r.ChainSince(m, func(*format.Revision) bool { return false })
}

// ChainSince is the end of Chain. It asks stop about each act, the latest first, and leaves
// out one at which it stops, with all that lead to that one alone.
func (r *Roster) ChainSince(m *Member, stop func(*format.Revision) bool) []*format.Revision {
	return r.LeadingTo(stop, append(r.Rolls(), m.Admission, m.Voucher)...)
}

// LeadingTo is ChainSince for some acts, which end it.
func (r *Roster) LeadingTo(stop func(*format.Revision) bool, acts ...*format.Revision) []*format.Revision {
	var chain []*format.Revision
	seen := map[*format.Revision]bool{}
	var visit func(...*format.Revision)
	visit = func(acts ...*format.Revision) {
		for _, a := range acts {
			if a == nil || a.Kind == format.Genesis || seen[a] {
				continue
			}
			if seen[a] = true; stop(a) {
				continue
			}
			for _, m := range []*Member{r.byID[a.Author], r.Predecessor(a)} {
				if m != nil {
					visit(m.Admission, m.Voucher)
				}
			}
			chain = append(chain, a)
		}
	}
	visit(acts...)
	return chain
}

// Contested returns the removals of m that its remover's own removal contradicts:
// someone had already cut that remover off.
func (r *Roster) Contested(m *Member) []*format.Revision {
	return slices.DeleteFunc(slices.Clone(m.binding()), func(a *format.Revision) bool { return r.byID[a.Author].signedInTime(a.Hash) })
}

// RemovedBy reports whether remover signed a removal of m.
func (m *Member) RemovedBy(remover format.DeviceID) bool {
	return slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return a.Author == remover })
}
