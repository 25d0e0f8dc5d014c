package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/servers"
)

// A lost device may have taken new keys, or paired another, since its remover last heard of it. The head of such a slot has the
// admissions that lead back to the removed keys. The reading follows those without storing them, within that device's bounds.

func (r *Replica) findHeirs(a *servers.Abandoned, acts []*format.Revision) {
	if a.Heirs == nil {
		a.Heirs = mail.Heirs{}
	}
	r.gate.FindHeirs(a.Writer, a.Heirs, acts)
}

// openHeirs opens a head that an heir of a lost device has sealed to this folder. It returns nil for any other.
func (r *Replica) openHeirs(a *servers.Abandoned, head []byte) *Mail {
	if !a.Lost {
		return nil
	}
	m := r.envelopes.OpenUnderAnyKeys(head)
	if m == nil || m.Sender.Paired() {
		return nil
	}
	r.findHeirs(a, m.ParsedActs)
	if heir := a.Heirs[m.Claimed()]; heir == nil || heir.LinkDH != m.Key {
		return nil
	}
	m.Sender = r.WriterOf(a, m.Claimed())
	return m
}

// IsHeirsHead reports whether a slot is read with a lost device's own.
func (r *Replica) IsHeirsHead(a *servers.Abandoned, head []byte) bool {
	return isSignedHead(r.openHeirs(a, head))
}

// WriterOf returns the writer of a deposit, which may be an heir. a is nil unless the deposit is an abandoned one.
func (r *Replica) WriterOf(a *servers.Abandoned, id format.DeviceID) *membership.Member {
	if a == nil {
		return r.trust.Roster().Get(id)
	}
	return mail.Heirs(a.Heirs).Signer(r.trust.Roster(), id)
}
