package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/format"
)

// An act can be stored ahead of its place in the history, and stays after that is erased. So a peer's tips do not
// show which acts it has, and acts are large. A device that asks for what it lacks therefore lists them.

// actList is the acts that a peer has listed. It says nothing once that peer's act digest is another.
type actList struct {
	roster format.Digest
	acts   map[format.Digest]bool
}

// ListActs names the latest acts that are stored whole.
func (r *Replica) ListActs() (names []format.Digest) {
	acts := slices.SortedFunc(maps.Values(r.acts), byArrival)
	for _, a := range acts[max(len(acts)-format.MaxListed, 0):] {
		if r.holdsAct(a.Hash) {
			names = append(names, a.Hash.Short())
		}
	}
	return names
}

// TakeList notes the acts that a peer's letter lists. That is only a reason not to send them.
func (p *Peer) TakeList(m *Mail) {
	if m.Held == nil || m.Stated == nil {
		return
	}
	p.listed = actList{m.Stated.Roster, map[format.Digest]bool{}}
	for _, name := range m.Held {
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
