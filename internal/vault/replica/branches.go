package replica

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
)

// This file raises the alarm for a device whose key has signed two histories.

// equivocated raises the alarm for an author of whom two revisions with one number are held.
func (r *Replica) equivocated(author format.DeviceID) {
	// The paper key has no store, so two uses that have not seen each other take the same numbers. Each is announced.
	if author == r.trust.Roster().Paper.ID || r.trust.ForkExplained(author, nil) || r.seals.OnlySealedTwice(author) {
		return
	}
	if r.state.Joining != nil && !r.trust.Roster().Get(author).Paired() {
		return // That was dealt with before this device came.
	}
	f := findings.Finding{Kind: findings.Equivocation, Devices: []format.DeviceID{author}}
	known := r.findings.About(findings.Equivocation, author)
	if known == nil || known.Proof == nil {
		f.Proof = r.proveBranch(author)
	}
	if known != nil && known.Proof == nil {
		known.Proof = f.Proof
	}
	r.findings.Report(f)
}

// proveBranch shows both revisions to lie under a signature of their author's, however long ago they were erased.
func (r *Replica) proveBranch(author format.DeviceID) []byte {
	proof := format.Proof{Vault: r.self.Vault, Author: r.trust.Roster().Get(author).Identity}
	for _, twin := range r.local.Graph.Twins(author) {
		var branch format.Branch
		path := r.local.Graph.PathUp(twin, func(ref format.Ref) (signed bool) {
			branch.Sig, signed = r.checkpoints.SignatureOf(ref)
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
func (r *Replica) ShowsBranch(p *Peer) bool {
	return r.seals.ShowBranch(p.ID, history.Of(p.Frontier, p.ID)) || r.seals.ShowBranch(p.ID, p.Confessed)
}

// rememberBranch keeps what a statement showed, before the next replaces it. Once the
// second branch has outgrown the first, statements of it only seem to be ahead.
func (r *Replica) rememberBranch(p *Peer) {
	if tips := history.Of(p.Frontier, p.ID); r.seals.ShowBranch(p.ID, tips) && !r.findings.Raised(findings.Equivocation, p.ID) {
		p.Confessed = tips
	}
}

// UnreportedBranch reports whether a peer's statement shows a second branch for which no alarm stands.
func (r *Replica) UnreportedBranch(p *Peer) bool {
	return r.compare(p).Lacks && !r.findings.Raised(findings.Equivocation, p.ID) && r.ShowsBranch(p)
}

// ReportBranch raises the alarm if a peer's statement still shows a second branch.
func (r *Replica) ReportBranch(p *Peer) {
	if r.ShowsBranch(p) {
		r.findings.Report(findings.Finding{Kind: findings.Equivocation, Devices: []format.DeviceID{p.ID}, Confessed: true})
		if r.local.Graph.Repeats(p.ID) > 0 {
			r.equivocated(p.ID) // It has the proof, which it may have passed over while joining.
		}
	}
	p.Confessed = nil
}
