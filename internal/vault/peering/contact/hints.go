package contact

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction/checkpoint"
	"keystead.example/keystead/internal/vault/peering/mail"
)

// NoteRepeats handles a page that held nothing new. That happens when a chain has
// branched, so that the sender cannot tell from our tips what we hold. It reports
// whether the next request will say more.
func (ct *Contact) NoteRepeats(m *mail.Mail) (marked bool) {
	if m.Progress {
		return false
	}
	marked = m.Marked
	for _, ref := range m.Repeats {
		i := slices.IndexFunc(ct.hints, func(o format.Ref) bool { return o.Author == ref.Author })
		switch {
		case ct.local.Graph.Get(ref.Hash) == nil || slices.Contains(ct.local.Graph.Tips(ref.Author), ref):
		case i < 0:
			ct.hints, marked = append(ct.hints, ref), true
		case ct.hints[i].Seq < ref.Seq:
			ct.hints[i], marked = ref, true
		}
	}
	return marked
}

// MarkBranches marks the chains in which a missing parent lies below this device's tip. Its
// sender has taken that tip to lead to it, and two such devices would wait for each other.
func (ct *Contact) MarkBranches(parents []format.Ref) (marked bool) {
	for _, p := range parents {
		known := func(m format.Ref) bool { return m.Author == p.Author }
		if !ct.local.Graph.Holds(p) && p.Seq <= ct.local.Graph.Top(p.Author) && !slices.ContainsFunc(ct.hints, known) {
			ct.hints, marked = append(ct.hints, format.Ref{Author: p.Author}), true
		}
	}
	return marked
}

// MarkPeersBranches asks for each branch that a peer's tips show. Until it has come, this device can only offer that
// chain from its start, and may never get as far as what the peer lacks.
func (ct *Contact) MarkPeersBranches() {
	for _, p := range ct.peers.All() {
		ct.MarkBranches(p.Frontier)
	}
}

// Hints names, for each chain whose tips mislead a sender, a revision that is held here or none.
func (ct *Contact) Hints() []format.Ref { return ct.hints }

// DropHints forgets the hints, once no peer has more revisions.
func (ct *Contact) DropHints() { ct.hints = nil }

// MayLackActsOf reports whether whoever made a statement may have acts or checkpoints that are not stored here.
func (ct *Contact) MayLackActsOf(s *format.SignedStatement) bool {
	return s.Roster != ct.trust.Roster().Digest || !ct.local.Graph.HoldsAll(s.Frontier()) && slices.ContainsFunc(s.Bases, func(h format.Digest) bool {
		return !slices.ContainsFunc(ct.checkpoints.All(), func(k *checkpoint.Checkpoint) bool { return k.Hash.Short() == h })
	})
}
