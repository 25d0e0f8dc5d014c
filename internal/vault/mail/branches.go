package mail

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/peers"
)

// Branches gathers the hints for one device's requests.
type Branches struct {
	local *local.Store
	peers *peers.List

	hints []format.Ref
}

// NewBranches returns a replica's Branches.
func NewBranches(local *local.Store, peers *peers.List) *Branches {
	return &Branches{local: local, peers: peers}
}

// NoteRepeats handles a page that held nothing new. That happens when a chain has
// branched, so that the sender cannot tell from our tips what we hold. It reports
// whether the next request will say more.
func (h *Branches) NoteRepeats(m *Mail) (marked bool) {
	if m.Progress {
		return false
	}
	marked = m.Marked
	for _, ref := range m.Repeats {
		i := slices.IndexFunc(h.hints, func(o format.Ref) bool { return o.Author == ref.Author })
		switch {
		case h.local.Graph.Get(ref.Hash) == nil || slices.Contains(h.local.Graph.Tips(ref.Author), ref):
		case i < 0:
			h.hints, marked = append(h.hints, ref), true
		case h.hints[i].Seq < ref.Seq:
			h.hints[i], marked = ref, true
		}
	}
	return marked
}

// MarkBranches marks the chains in which a missing parent lies below this device's tip. Its
// sender has taken that tip to lead to it, and two such devices would wait for each other.
func (h *Branches) MarkBranches(parents []format.Ref) (marked bool) {
	for _, p := range parents {
		known := func(m format.Ref) bool { return m.Author == p.Author }
		if !h.local.Graph.Holds(p) && p.Seq <= h.local.Graph.Top(p.Author) && !slices.ContainsFunc(h.hints, known) {
			h.hints, marked = append(h.hints, format.Ref{Author: p.Author}), true
		}
	}
	return marked
}

// MarkPeersBranches asks for each branch that a peer's tips show. Until it has come, this device can only offer that
// chain from its start, and may never get as far as what the peer lacks.
func (h *Branches) MarkPeersBranches() {
	for _, p := range h.peers.All() {
		h.MarkBranches(p.Frontier)
	}
}

// Hints names, for each chain whose tips mislead a sender, a revision that is held here or none.
func (h *Branches) Hints() []format.Ref { return h.hints }

// DropHints forgets the hints, once no peer has more revisions.
func (h *Branches) DropHints() { h.hints = nil }
