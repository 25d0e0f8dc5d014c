package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/txn"
)

// This file says which device must be upgraded: a peer that runs an earlier release, or this one.

// NoteLater notes the version that a peer's letter had. Its envelope proves that it is the peer's.
func (al *Alarms) NoteLater(p *peers.Peer, version uint8) {
	if version > p.Wrote {
		p.SetWrote(version)
		al.tx.Mark(txn.State | txn.Records)
		al.NoteVersions()
	}
}

// NoteBody notes the version that the header of a stored edit gives for its plaintext.
func (al *Alarms) NoteBody(n *history.Node) {
	if p := al.peers.Get(n.Author); p != nil && n.BodyVersion > max(p.WroteBody, codec.Version) {
		p.SetWroteBody(n.BodyVersion)
		al.NoteVersions()
	}
}

// NoteVersions raises the warnings that name a device to upgrade, and ends those that no longer hold.
func (al *Alarms) NoteVersions() {
	var standing []string
	for _, p := range al.peers.All() {
		if al.trust.BeganOld() && p.Stated.Roster == al.trust.Roster().Digest {
			p.SetOldActs(al.local.Pos)
		}
		f := findings.Finding{Kind: findings.Outdated, Devices: []format.DeviceID{p.ID}}
		if peers.WroteLater(p) {
			f.Devices = []format.DeviceID{al.local.ID, p.ID}
		} else if !al.peers.RunsEarlierRelease(p) || al.local.Joining != nil || !al.trust.Self().Paired() {
			continue
		}
		if known := al.findings.Get(f.Name()); known == nil || known.Resolved {
			al.findings.Report(f)
		}
		standing = append(standing, f.Name())
	}
	al.findings.ResolveAll(func(f *findings.Finding) bool {
		return f.Kind == findings.Outdated && !f.Resolved && !slices.Contains(standing, f.ID)
	})
}
