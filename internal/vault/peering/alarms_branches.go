package peering

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/peers"
)

// This file raises the alarm for a device whose key has signed two histories.

// Equivocated raises the alarm for an author of whom two revisions with one number are held.
func (al *Alarms) Equivocated(author format.DeviceID) {
	// The paper key has no store, so two uses that have not seen each other take the same numbers. Each is announced.
	if author == al.trust.Roster().Paper.ID || al.trust.ForkExplained(author, nil) || al.seals.OnlySealedTwice(author) {
		return
	}
	if al.local.Joining != nil && !al.trust.Roster().Get(author).Paired() {
		return // That was dealt with before this device came.
	}
	f := findings.Finding{Kind: findings.Equivocation, Devices: []format.DeviceID{author}}
	known := al.findings.About(findings.Equivocation, author)
	if known == nil || known.Proof == nil {
		f.Proof = al.proveBranch(author)
	}
	if known != nil && known.Proof == nil {
		known.Proof = f.Proof
	}
	al.findings.Report(f)
}

// proveBranch shows both revisions to lie under a signature of their author's, however long ago they were erased.
func (al *Alarms) proveBranch(author format.DeviceID) []byte {
	proof := format.Proof{Vault: al.local.Vault, Author: al.trust.Roster().Get(author).Identity}
	for _, twin := range al.local.Graph.Twins(author) {
		var branch format.Branch
		path := al.local.Graph.PathUp(twin, func(ref format.Ref) (signed bool) {
			branch.Sig, signed = al.checkpoints.SignatureOf(ref)
			return signed
		})
		if path == nil {
			return nil // The disk has failed, and Commit will say so.
		}
		branch.Links = format.PackLinks(path)
		proof.Branches = append(proof.Branches, branch)
	}
	return proof.Marshal()
}

// ShowsBranch reports whether a peer's statement has a branch of its own chain that has not arrived.
// Its word counts against nobody else.
func (al *Alarms) ShowsBranch(p *peers.Peer) bool {
	return al.seals.ShowBranch(p.ID, history.Of(p.Frontier, p.ID)) || al.seals.ShowBranch(p.ID, p.Confessed)
}

// rememberBranch keeps what a statement showed, before the next replaces it. Once the
// second branch has outgrown the first, statements of it only seem to be ahead.
func (al *Alarms) rememberBranch(p *peers.Peer) {
	if tips := history.Of(p.Frontier, p.ID); al.seals.ShowBranch(p.ID, tips) && !al.findings.Raised(findings.Equivocation, p.ID) {
		p.SetConfessed(tips)
	}
}

// UnreportedBranch reports whether a peer's statement shows a second branch for which no alarm stands.
func (al *Alarms) UnreportedBranch(p *peers.Peer) bool {
	return al.contact.Compare(p).Lacks && !al.findings.Raised(findings.Equivocation, p.ID) && al.ShowsBranch(p)
}

// ReportBranch raises the alarm if a peer's statement still shows a second branch.
func (al *Alarms) ReportBranch(p *peers.Peer) {
	if al.ShowsBranch(p) {
		al.findings.Report(findings.Finding{Kind: findings.Equivocation, Devices: []format.DeviceID{p.ID}, Confessed: true})
		if al.local.Graph.Repeats(p.ID) > 0 {
			al.Equivocated(p.ID) // It has the proof, which it may have passed over while joining.
		}
	}
	p.SetConfessed(nil)
}
