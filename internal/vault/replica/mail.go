package replica

import (
	"bytes"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// Mail is an opened envelope.
type Mail = mail.Mail

// Vet decides whether to listen to the sender of a letter. With strangers, the admissions in the
// letter may make an unknown sender paired; checking them costs signatures.
func (r *Replica) Vet(m *Mail, strangers bool) bool {
	m.Sender = r.trust.Roster().ByLinkKey(m.Key, m.Claimed())
	if m.Letter == nil || m.Sender != nil && m.Sender.ID == r.local.ID {
		return false
	}
	if !m.Sender.Paired() && strangers {
		r.takeRolls(m)
	}
	if !m.Sender.Paired() && strangers {
		r.introduce(m)
	}
	switch {
	case !m.Sender.Paired() || m.Sender.Paper:
		m.Refuse(mail.ErrUnpaired)
		r.alarms.Contest(m, r.trust.Roster(), m.Sender)
	case r.peers.Get(m.Sender.ID) == nil: // The welcome did not name it, and its removal may be yet to come.
	case m.Stated != nil && m.Stated.Device != m.Sender.ID:
		m.Refuse(mail.ErrImpostor)
	default:
		m.Vetted = true
	}
	return m.Vetted
}

// Take stores what a letter that passed Vet holds, and returns its sender if that is still a peer.
func (r *Replica) Take(m *Mail) *peers.Peer {
	if !m.Vetted {
		panic("replica: a letter was taken without being vetted")
	}
	if m.Purpose == format.Dismissal {
		r.takeDismissal(m)
		return nil
	}
	if m.Old.Letter != nil {
		r.migrator.TakeOld(m)
		return nil
	}
	var acknowledged []format.Ref
	if p := r.peers.Get(m.Sender.ID); p != nil && m.Copy != 0 {
		acknowledged = r.peers.Acknowledged(p)
	}
	if m.Stated != nil {
		r.listener.Observe(m, m.Stated)
	}
	r.takeActs(m)
	p := r.peers.Get(m.Sender.ID)
	if p == nil {
		return nil
	}
	r.alarms.NoteLater(p, m.Later)
	r.listener.NoteRelease(p, m)
	r.listener.NoteHandovers(p, m)
	r.strangers.TakeOutsiders(p, m)
	if m.Stated != nil && m.Stated != p.Stated {
		r.trust.CompleteAfter(p.Stated, m.Stated) // A request is answered from the statement that came with it.
	}
	r.listener.NoteCopies(p, m, acknowledged)
	r.takeGossip(m)
	r.wanted.WantEditions()
	r.takeRevisions(m)
	r.review()
	r.takeChunks(m)
	r.review()
	r.noteVouch(m)
	r.alarms.NoteAsks(p)
	r.endIntroduction()
	r.tx.MarkIf(r.state.Joining != nil, txn.Upkeep)
	r.alarms.NoteVersions()
	return r.peers.Get(p.ID)
}

// TakeStated stores those of some revisions, from anywhere, that peers have stated they hold.
func (r *Replica) TakeStated(revisions []*format.Revision) {
	for _, p := range slices.Clone(r.peers.All()) {
		if r.trust.Self().Paired() && r.peers.Get(p.ID) != nil { // What one has stated may remove another.
			r.takeRevisions(r.gate.Stated(p, revisions))
			r.review()
		}
	}
}

func (r *Replica) takeGossip(m *Mail) {
	for _, raw := range m.Gossip {
		if r.peers.Any(func(p *peers.Peer) bool { return bytes.Equal(p.Statement, raw) }) {
			continue
		}
		if s, err := format.ParseStatement(r.self.Vault, raw); err != nil {
			m.Refuse(err)
		} else {
			r.listener.Observe(m, s)
		}
	}
}

// introduce stores the admission chain of a sender that is not paired in our view,
// and any removal that overrules its own or keeps that from reaching it, if those make it paired.
func (r *Replica) introduce(m *Mail) {
	clears := r.trust.Roster().Overruling
	pass := func(rev *format.Revision) bool { return (rev.Kind != format.Remove || clears(rev)) && rev.Whole() }
	acts, roster := r.gate.Trial(m, pass)
	sender := roster.ByLinkKey(m.Key, m.Claimed())
	// The cuts that ended a recovered folder's earlier keys can show that a stored removal of those does not reach it.
	first := roster
	endsKeys := func(rev *format.Revision) bool {
		return rev.Kind == format.Remove && len(rev.Op.Cuts) > 0 && r.trust.Get(rev.Hash) == nil && first.Get(rev.Author) != nil && first.Replaces(rev, rev.Op.Cuts[0])
	}
	if sender != nil && !sender.Paired() && slices.ContainsFunc(m.ParsedActs[:min(len(m.ParsedActs), mail.MaxTrial)], endsKeys) {
		clears = func(rev *format.Revision) bool { return r.trust.Roster().Overruling(rev) || endsKeys(rev) }
		acts, roster = r.gate.Trial(m, pass)
		sender = roster.ByLinkKey(m.Key, m.Claimed())
	}
	if !sender.Paired() {
		r.takeMembersRemovals(m, sender)
		if m.Sender == nil {
			r.alarms.Contest(m, roster, sender)
			r.takeStrangersDismissal(m)
			r.strangers.NotesUnapproved(m)
			r.strangers.NoteOutsider(m, roster, sender)
		}
		// The deposits of a renewed device's earlier identities repeat stored acts, and must not use up its successor's turn.
		stored := func(rev *format.Revision) bool { return r.trust.Get(rev.Hash) != nil }
		m.Wasted = len(slices.DeleteFunc(slices.Clone(m.ParsedActs[:min(len(m.ParsedActs), mail.MaxTrial)]), stored))
		return
	}
	chain := roster.Chain(sender)
	if r.strangers.SetsAside(chain, roster) {
		return
	}
	needed := func(rev *format.Revision) bool {
		signerIsKnown := r.trust.Roster().Get(rev.Author) != nil || slices.Contains(chain, roster.Get(rev.Author).Admission)
		return slices.Contains(chain, rev) || clears(rev) && signerIsKnown
	}
	r.enact(slices.DeleteFunc(acts, func(rev *format.Revision) bool { return !needed(rev) })...)
	m.Sender = r.trust.Roster().Get(sender.ID)
}

// takeDismissal reads a dismissal from a peer. Its removals lack their bodies, so
// they are stored only if they do end this device's membership.
func (r *Replica) takeDismissal(m *Mail) {
	r.takeRolls(m)
	acts, roster := r.gate.Trial(m, func(rev *format.Revision) bool {
		return mail.IsIntact(rev) && (rev.Author == m.Sender.ID || m.Pinned(r.self.Vault))
	})
	if !roster.Get(r.local.ID).Paired() {
		r.enact(acts...)
	}
}

// TakeChainPage stores the acts of such a page that count, and reports whether it ends elsewhere than the last.
func (r *Replica) TakeChainPage(m *Mail) (moved bool) {
	acts, roster := r.gate.Trial(m, mail.IsIntact)
	if acts = mail.ThatCount(acts, roster); len(acts) == 0 {
		m.Wasted = len(slices.DeleteFunc(slices.Clone(m.ParsedActs), func(a *format.Revision) bool { return r.trust.Get(a.Hash) != nil }))
	}
	if r.strangers.SetsAside(acts, roster) {
		return false
	}
	if m.Progress = len(acts) > 0; m.Wasted > 0 {
		m.Refuse(mail.ErrUnpaired)
	}
	r.enact(acts...)
	m.Sender = r.trust.Roster().ByLinkKey(m.Key, m.Claimed())
	for _, a := range slices.Backward(m.ParsedActs) {
		if stored := r.trust.Get(a.Hash); stored != nil && peers.Vouches(a) {
			moved = r.meeting.NoteChainEnd(a.Hash)
			break
		}
	}
	return moved
}

// takeStrangersDismissal reads a dismissal that has no room for its sender's chain. As from a page, only what counts
// here is stored, and as from any dismissal, only if that ends this device's membership.
func (r *Replica) takeStrangersDismissal(m *Mail) {
	if m.Purpose != format.Dismissal || !r.trust.Self().Paired() || r.state.Joining != nil || !r.gate.HasLooseChain(m) {
		return
	}
	acts, roster := r.gate.Trial(m, mail.IsIntact)
	acts = mail.ThatCount(acts, roster)
	if len(acts) > 0 && !r.trust.RosterOf(slices.Concat(r.trust.Roster().Acts, acts)).Get(r.local.ID).Paired() && !r.strangers.SetsAside(acts, roster) {
		r.enact(acts...)
	}
}

// Now returns the time of day as of the last Tick.
func (r *Replica) Now() int64 { return r.local.Wall }
