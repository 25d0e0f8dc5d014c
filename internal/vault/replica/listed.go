package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/trust"
)

// An act can be stored ahead of its place in the history, and stays after that is erased. So a peer's tips do not
// show which acts it has, and acts are large. A device that asks for what it lacks therefore lists them.

// actList is the acts that a peer has listed. It says nothing once that peer's act digest is another.
type actList struct {
	roster format.Digest
	acts   map[format.Digest]bool
}

// ListActs names in a letter the acts that are stored whole. An answer offers only so many pages, and
// would offer the same ones for ever if any were left out.
func (r *Replica) ListActs(letter *format.Letter) {
	var names []format.Digest
	for _, a := range slices.SortedFunc(r.trust.All(), trust.ByArrival) {
		if r.trust.Holds(a.Hash) {
			names = append(names, a.Hash.Short())
		}
	}
	latest := max(len(names)-format.MaxListed, 0)
	letter.Held, letter.HeldEarlier = names[latest:], names[:min(latest, format.MaxListedEarlier)]
}

// TakeList notes the acts that a peer's letter lists. That is only a reason not to send them.
func (p *Peer) TakeList(m *Mail) {
	if m.Held == nil || m.Stated == nil {
		return
	}
	p.listed = actList{m.Stated.Roster, map[format.Digest]bool{}}
	for _, name := range slices.Concat(m.Held, m.HeldEarlier) {
		p.listed.acts[name] = true
	}
}

// HasListed reports whether the peer has listed the acts that its statement stands for.
func (p *Peer) HasListed() bool { return p.listed.acts != nil && p.listed.roster == p.Stated.Roster }

// Lists reports whether the peer has listed an act.
func (p *Peer) Lists(act format.Hash) bool { return p.HasListed() && p.listed.acts[act.Short()] }

// AsAsker stands for the peer as of an earlier statement, which may be another copy's.
func (p *Peer) AsAsker(s *format.SignedStatement, hints []format.Ref) *Peer {
	asker := Asker(s, hints)
	asker.listed = p.listed
	return asker
}
