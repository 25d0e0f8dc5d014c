package replica

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/editions"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
)

// The layers above may ask these of the packages below. They are not handed those, or they could change them.

// HashAt returns the hash of an author's tip or stored revision with a number, or zero.
func (r *Replica) HashAt(author format.DeviceID, seq uint64) format.Hash {
	return r.local.Graph.HashAt(author, seq)
}

// Since returns how long ago a time of day was, and is never negative.
func (r *Replica) Since(wall int64) time.Duration { return r.local.Since(wall) }

func (r *Replica) Raised(kind findings.Kind, device format.DeviceID) bool {
	return r.findings.Raised(kind, device)
}

func (r *Replica) Report(found findings.Finding) { r.findings.Report(found) }

// Findings returns every finding, newest first.
func (r *Replica) Findings() []findings.Finding { return r.findings.Findings() }

// Acknowledge silences a finding until it recurs.
func (r *Replica) Acknowledge(id string) error { return r.findings.Acknowledge(id) }

// Distrust notes that a mailbox has lost data once more.
func (r *Replica) Distrust(mailbox wire.Server) { r.findings.Distrust(mailbox) }

// Unreliable reports whether another mailbox should stand in for this one. It stays in use too,
// since peers that have not seen it lose data may be nowhere else.
func (r *Replica) Unreliable(mailbox wire.Server) bool { return r.findings.Unreliable(mailbox) }

// NoteAnswer is given every message from a mailbox. It raises a finding when the mailbox meets
// a limit, and resolves it when the mailbox holds all that this device has for it.
func (r *Replica) NoteAnswer(mailbox wire.Server, message wire.Message) {
	r.findings.NoteAnswer(mailbox, message)
}

// Self returns this device as a member.
func (r *Replica) Self() *membership.Member { return r.trust.Self() }

// Complete fills in the rows that a statement leaves out, and reports whether it could. It cannot
// while this device lacks some of the removals, and then leaves the statement as it is.
func (r *Replica) Complete(s *format.SignedStatement) bool { return r.trust.Complete(s) }

// Confirmed reports whether the peer's statement shows that it holds an act.
func (r *Replica) Confirmed(p *Peer, a *format.Revision) bool { return r.peers.Confirmed(p, a) }

// MemberIDs lists every device that the vault has had, ascending.
func (r *Replica) MemberIDs() []format.DeviceID { return r.peers.MemberIDs() }

// NotUpgraded reports whether a peer has run version 1, and nothing shows that it has been upgraded.
// Such a device reads nothing that this one writes, removals included.
func (r *Replica) NotUpgraded(p *Peer) bool { return r.peers.NotUpgraded(p) }

// AtticLasts returns how much longer the attic will hold anything that was erased, or 0 if it holds nothing.
func (r *Replica) AtticLasts() (left time.Duration) { return r.attic.Lasts() }

// Servers returns the server list in use, or nil. The caller must not change it.
func (r *Replica) Servers() *serverlist.List { return r.editions.Servers() }

// Handovers counts the publisher's keys before the one that signed the edition in use.
func (r *Replica) Handovers() uint8 { return r.editions.Handovers() }

// EditionDue reports whether this device should ask the publisher now. Of the devices that have lately been
// heard, the one with the lowest ID does. A device that is cut off, and reaches nobody, asks for itself.
func (r *Replica) EditionDue(cutOff bool) (editions.Fetch, bool) { return r.editions.Due(cutOff) }

// EditionFetched notes the end of a fetch. If it succeeded, validator is the one to present next time.
func (r *Replica) EditionFetched(succeeded bool, validator string) {
	r.editions.Fetched(succeeded, validator)
}
