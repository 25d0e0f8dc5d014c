package core

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
)

// This file raises the alarm for a device whose key has signed two histories.

// equivocated raises the alarm for a revision on a second branch of its author's chain. twin is
// the other with its number, or nil if that has been erased.
func (c *Core) equivocated(twin, n *history.Node) {
	if m := c.roster.Get(n.Author); c.state.Joining != nil && (!m.Paired() || m.Paper) {
		return // That was dealt with before this device came.
	}
	f := Finding{Kind: Equivocation, Devices: []format.DeviceID{n.Author}}
	known := c.about(Equivocation, n.Author)
	if known == nil || known.Proof == nil {
		f.Proof = c.proveBranch(twin, n)
	}
	if known != nil && known.Proof == nil {
		known.Proof = f.Proof
	}
	c.find(f)
}

// addsToAlarm reports whether a revision that a base leaves out is the first sign of a second branch, or its first proof.
func (c *Core) addsToAlarm(n *history.Node) bool {
	known := c.about(Equivocation, n.Author)
	return known == nil || known.Proof == nil && c.proveBranch(nil, n) != nil
}

// proveBranch returns nil if only another device's checkpoint remains of the other branch.
func (c *Core) proveBranch(twin, n *history.Node) []byte {
	var other format.Signed
	if twin != nil {
		other = c.header(twin)
	} else if i := slices.IndexFunc(c.checkpoints, func(k *act) bool { return k.Disowns(n.Ref) }); i >= 0 {
		other = format.Signed{Header: c.checkpoints[i].Raw.Header, Sig: c.checkpoints[i].Raw.Sig}
	} else {
		return nil
	}
	proof := format.Proof{Vault: c.self.Vault, Author: c.roster.Get(n.Author).Identity, Revisions: []format.Signed{other, c.header(n)}}
	return proof.Marshal()
}

// confesses reports whether a peer's statement has a branch of its own chain that has not arrived.
// Its word counts against nobody else, and not for numbers that a false checkpoint may have put there.
func (c *Core) confesses(p *peer) bool {
	bases, floor := c.basesOf(p), c.graph.Floor(p.ID)
	if len(bases) < len(p.stmt.Bases) {
		return false
	}
	for _, k := range bases {
		floor = max(floor, history.TopOf(k.Parents, p.ID))
	}
	tips := slices.DeleteFunc(history.Of(p.frontier, p.ID), func(t format.Ref) bool { return t.Seq <= floor })
	return slices.ContainsFunc(tips, func(t format.Ref) bool { return !c.graph.Holds(t) && (len(tips) > 1 || t.Seq <= c.graph.Top(p.ID)) })
}

// hearConfessions raises the alarm without waiting longer for the revisions that would prove it,
// since a server can withhold those.
func (c *Core) hearConfessions() {
	for _, p := range c.peers {
		// The statement may have come before the first branch did, or before a restart.
		if c.compare(p).lacks && !c.raised(Equivocation, p.ID) && c.confesses(p) {
			c.sooner(&p.confessedAt, proofWait)
		}
		if !c.due(p.confessedAt) {
			continue
		}
		if p.confessedAt = 0; c.confesses(p) {
			c.find(Finding{Kind: Equivocation, Devices: []format.DeviceID{p.ID}, Confessed: true})
		}
	}
}
