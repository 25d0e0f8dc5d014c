package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

// This file raises the alarm for a device whose key has signed two histories.

// equivocated raises the alarm for a revision on a second branch of its author's chain. twin is
// the other with its number, or nil if that has been erased.
func (r *Replica) equivocated(twin, n *history.Node) {
	if r.forkExplained(n.Author, nil) {
		return
	}
	if m := r.roster.Get(n.Author); r.state.Joining != nil && (!m.Paired() || m.Paper) {
		return // That was dealt with before this device came.
	}
	f := Finding{Kind: Equivocation, Devices: []format.DeviceID{n.Author}}
	known := r.about(Equivocation, n.Author)
	if known == nil || known.Proof == nil {
		f.Proof = r.proveBranch(twin, n)
	}
	if known != nil && known.Proof == nil {
		known.Proof = f.Proof
	}
	r.Report(f)
}

// addsToAlarm reports whether a revision that a base leaves out is the first sign of a second branch, or its first proof.
func (r *Replica) addsToAlarm(n *history.Node) bool {
	known := r.about(Equivocation, n.Author)
	return known == nil || known.Proof == nil && r.proveBranch(nil, n) != nil
}

// proveBranch returns nil if only another device's checkpoint remains of the other branch.
func (r *Replica) proveBranch(twin, n *history.Node) []byte {
	var other format.Signed
	if twin != nil {
		other = r.header(twin)
	} else if i := slices.IndexFunc(r.checkpoints, func(k *act) bool { return k.Disowns(n.Ref) }); i >= 0 {
		other = format.Signed{Header: r.checkpoints[i].Raw.Header, Sig: r.checkpoints[i].Raw.Sig}
	} else {
		return nil
	}
	proof := format.Proof{Vault: r.self.Vault, Author: r.roster.Get(n.Author).Identity, Revisions: []format.Signed{other, r.header(n)}}
	return proof.Marshal()
}

// ShowsBranch reports whether a peer's statement has a branch of its own chain that has not arrived.
// Its word counts against nobody else, and not for numbers that a false checkpoint may have put there.
func (r *Replica) ShowsBranch(p *Peer) bool {
	bases, floor := r.basesOf(p), r.graph.Floor(p.ID)
	if len(bases) < len(p.Stated.Bases) {
		return false
	}
	for _, k := range bases {
		floor = max(floor, history.TopOf(k.Parents, p.ID))
	}
	tips := slices.DeleteFunc(history.Of(p.Frontier, p.ID), func(t format.Ref) bool { return t.Seq <= floor })
	return slices.ContainsFunc(tips, func(t format.Ref) bool { return !r.graph.Holds(t) && (len(tips) > 1 || t.Seq <= r.graph.Top(p.ID)) }) &&
		!r.forkExplained(p.ID, tips)
}

// UnreportedBranch reports whether a peer's statement shows a second branch for which no alarm stands.
func (r *Replica) UnreportedBranch(p *Peer) bool {
	return r.compare(p).lacks && !r.Raised(Equivocation, p.ID) && r.ShowsBranch(p)
}

// ReportBranch raises the alarm if a peer's statement still shows a second branch.
func (r *Replica) ReportBranch(p *Peer) {
	if r.ShowsBranch(p) {
		r.Report(Finding{Kind: Equivocation, Devices: []format.DeviceID{p.ID}, Confessed: true})
	}
}
