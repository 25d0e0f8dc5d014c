package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/status"
	"keystead.example/keystead/internal/vault/txn"
)

// TakeFromTwin stores what a letter under this device's own key holds. It reports false if that is none of a twin's.
func (r *Replica) TakeFromTwin(m *Mail) bool {
	s := m.Stated
	if s == nil || s.Device != r.local.ID || m.Old.Letter != nil || !r.rollback.MayHaveTwin() {
		return false
	}
	foreign := !r.local.Graph.HoldsAll(history.Of(s.Frontier(), r.local.ID))
	if !foreign && slices.ContainsFunc(r.rollback.Recent(), func(own peering.Issued) bool { return own.Counter == s.Counter && own.Time == s.Time }) {
		return false
	}
	if !s.SignedBy(r.trust.Self().Identity) {
		m.Refuse(mail.ErrStatement)
		return false
	}
	// A higher counter is proof of a copy, as is a revision of its own that this device lacks. The leap gives the
	// twin its proof, and after that neither need leap.
	warned := r.rollback.MetCopy() && r.findings.Raised(findings.Restored, r.local.ID)
	if s.Counter > r.rollback.Counter() && (!warned || !m.Copied) || foreign && !r.rollback.MetCopy() {
		r.rollback.MetCounter(s.Counter)
		m.Progress = true
	}
	if m.Copy != 0 {
		r.rollback.HearOfCopies(s.Counter)
	}
	if !r.rollback.MetCopy() {
		return true
	}
	r.rollback.NoteTwin(s, m.Copy)
	r.TakeOwn(m)
	r.rollback.NoteTwinsMarks(m.Marks)
	r.cfg.Observer.Unsaved(true)
	return true
}

// TakeOwnHead takes the head of a deposit that this device's slot key has signed, and its folder has not written.
// It returns nil if that cannot be read.
func (r *Replica) TakeOwnHead(head []byte) *Mail {
	m := r.envelopes.OpenSent(head)
	if !isSignedHead(m) {
		return nil
	}
	r.TakeOwn(m)
	r.trust.Complete(m.Stated)
	r.rollback.NoteAnnounced(m.Stated)
	return m
}

func isSignedHead(m *Mail) bool {
	return m != nil && m.Stated != nil && m.Old.Letter == nil && m.Stated.Device == m.Sender.ID && m.Stated.SignedBy(m.Sender.Identity)
}

// TakeOwn stores what a letter or a page holds that is proved to come from this device's own key.
func (r *Replica) TakeOwn(m *Mail) {
	r.takeActs(m)
	r.takeRevisions(m)
	r.review()
	r.takeChunks(m)
	r.review()
}

// Acknowledge silences a finding until it recurs. For `restored` it is also the owner's word that no other copy is in use.
// In place of an ID it takes the reason of a doubt that a sweep has raised, and gives that up.
func (r *Replica) Acknowledge(id string) error {
	if r.giveUp(status.Reason(id)) {
		return nil
	}
	if f := r.findings.Get(id); f != nil && f.Kind == findings.Restored && f.Devices[0] == r.local.ID {
		r.rollback.Disown()
	}
	for _, a := range r.trust.Roster().Of(format.Rename) {
		if f := r.findings.Get(id); f != nil && f.Detail == findings.OfRename(a.Hash) {
			r.eraser.ConfirmRenames(a.Hash)
		}
	}
	r.tx.MarkIf(r.findings.Any(findings.IsPastCut), txn.Upkeep)
	return r.findings.Acknowledge(id)
}
