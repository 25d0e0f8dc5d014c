package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/txn"
)

// This file says which device must be upgraded: a peer that runs an earlier release, or this one.

// peerVersions is the part of a peer's state that concerns other versions than this one.
type peerVersions struct {
	// OldEdits is how many of the store's it had acknowledged. It has the acts of version 1 up to the position OldActs.
	OldEdits int    `cbor:"60,keyasint,omitempty"`
	OldActs  uint64 `cbor:"61,keyasint,omitempty"`
	// Wrote is the latest version that it has written, if this release could not read that.
	// WroteBody is the same for the plaintext of its edits.
	Wrote     uint8 `cbor:"62,keyasint,omitempty"`
	WroteBody uint8 `cbor:"63,keyasint,omitempty"`
}

// NotUpgraded reports whether a peer has run version 1, and nothing shows that it has been upgraded.
// Such a device reads nothing that this one writes, removals included.
func (r *Replica) NotUpgraded(p *Peer) bool {
	return p.Statement == nil && r.seals.AdmittedOld(p.ID) && r.local.Graph.Top(p.ID) == 0 && p.Wrote == 0
}

// runsEarlierRelease reports whether all that a peer has said shows a release which this one does not sync with.
// If this device heard the present protocol from it before its own upgrade, it only awaits the peer's next statement.
func (r *Replica) runsEarlierRelease(p *Peer) bool {
	return r.NotUpgraded(p) || p.Stated.Outdated() && p.Wrote < format.Protocol
}

func wroteLater(p *Peer) bool { return sentLater(p) || p.WroteBody > records.Version }

// sentLater reports whether a peer has sent something that could not even be stored.
func sentLater(p *Peer) bool { return p.Wrote > format.Protocol }

// outdated reports whether a peer has written what this release cannot read. Anything may then be
// out of date here, so the device is current with nobody, erases nothing and writes no checkpoint.
func (r *Replica) outdated() bool { return slices.ContainsFunc(r.peers, wroteLater) }

// forgetUnreadSlots has the mailboxes show again what the earlier release saw of upgraded peers, and could not read.
func (r *Replica) forgetUnreadSlots() {
	for _, b := range r.state.Boxes {
		maps.DeleteFunc(b.Owners, func(_ wire.SlotID, owner format.DeviceID) bool {
			p := r.peer(owner)
			return p != nil && p.Wrote != 0
		})
	}
}

// setAsideLater takes out of a letter what this release cannot read. The rest, such as a removal, still counts.
func (m *Mail) setAsideLater() {
	later := func(s format.Signed) bool {
		m.later = max(m.later, format.LaterVersion(s.Header))
		return format.LaterVersion(s.Header) != 0
	}
	m.Acts, m.Revisions = slices.DeleteFunc(m.Acts, later), slices.DeleteFunc(m.Revisions, later)
	if version := format.LaterVersion(m.Statement); version != 0 {
		m.later, m.Statement = max(m.later, version), nil
	}
}

// noteLater notes the version that a peer's letter had. Its envelope proves that it is the peer's.
func (r *Replica) noteLater(p *Peer, version uint8) {
	if version > p.Wrote {
		p.Wrote = version
		r.tx.Mark(txn.State | txn.Records)
		r.noteVersions()
	}
}

// noteBody notes the version that the header of a stored edit gives for its plaintext.
func (r *Replica) noteBody(n *history.Node) {
	if p := r.peer(n.Author); p != nil && n.BodyVersion > max(p.WroteBody, records.Version) {
		p.WroteBody = n.BodyVersion
		r.noteVersions()
	}
}

// noteVersions raises the warnings that name a device to upgrade, and ends those that no longer hold.
func (r *Replica) noteVersions() {
	var standing []string
	for _, p := range r.peers {
		if r.trust.BeganOld() && p.Stated.Roster == r.trust.Roster().Digest {
			p.OldActs = r.state.Pos
		}
		f := findings.Finding{Kind: findings.Outdated, Devices: []format.DeviceID{p.ID}}
		if wroteLater(p) {
			f.Devices = []format.DeviceID{r.local.ID, p.ID}
		} else if !r.runsEarlierRelease(p) || r.state.Joining != nil || !r.trust.Self().Paired() {
			continue
		}
		if known := r.findings.Get(f.Name()); known == nil || known.Resolved {
			r.findings.Report(f)
		}
		standing = append(standing, f.Name())
	}
	r.findings.ResolveAll(func(f *findings.Finding) bool {
		return f.Kind == findings.Outdated && !f.Resolved && !slices.Contains(standing, f.ID)
	})
}
