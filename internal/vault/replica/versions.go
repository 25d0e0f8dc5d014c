package replica

import (
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/txn"
)

// This file says which device must be upgraded: a peer that runs an earlier release, or this one.

// forgetUnreadSlots has the mailboxes show again what the earlier release saw of upgraded peers, and could not read.
func (r *Replica) forgetUnreadSlots() {
	for _, b := range r.state.Boxes {
		maps.DeleteFunc(b.Owners, func(_ wire.SlotID, owner format.DeviceID) bool {
			p := r.peers.Get(owner)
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
	if p := r.peers.Get(n.Author); p != nil && n.BodyVersion > max(p.WroteBody, codec.Version) {
		p.WroteBody = n.BodyVersion
		r.noteVersions()
	}
}

// noteVersions raises the warnings that name a device to upgrade, and ends those that no longer hold.
func (r *Replica) noteVersions() {
	var standing []string
	for _, p := range r.peers.All() {
		if r.trust.BeganOld() && p.Stated.Roster == r.trust.Roster().Digest {
			p.OldActs = r.state.Pos
		}
		f := findings.Finding{Kind: findings.Outdated, Devices: []format.DeviceID{p.ID}}
		if peers.WroteLater(p) {
			f.Devices = []format.DeviceID{r.local.ID, p.ID}
		} else if !r.peers.RunsEarlierRelease(p) || r.state.Joining != nil || !r.trust.Self().Paired() {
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
