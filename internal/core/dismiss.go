package core

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/wire"
)

const removed = membership.Removed

// dismissal tells the holder of a link key why this device does not listen to it.
// It holds the removals that concern it, without their new addresses, and what is
// needed to check them.
func (c *Core) dismissal(key format.PublicKey, removals []*format.Revision) []byte {
	acts := c.roster.Chain(c.me())
	for _, a := range removals {
		bare := *a
		bare.Raw.Body = nil
		acts = append(append(acts, c.roster.Chain(c.roster.Get(a.Author))...), &bare)
	}
	seen := map[format.Hash]bool{}
	acts = slices.DeleteFunc(acts, func(a *format.Revision) bool {
		defer func() { seen[a.Hash] = true }()
		return seen[a.Hash]
	})
	return c.seal(c.enclose(&format.Letter{Purpose: format.Dismissal}, page(acts, actSize, urgentLimit), nil), key)
}

// dismiss answers a letter from a device that is not paired, now and then.
func (c *Core) dismiss(m *mail) {
	// A stranger's key is proved only by a letter that we could open.
	if m.sender == nil && m.Letter == nil {
		return
	}
	// Strangers can make up keys, so they share one allowance.
	var who format.PublicKey
	gap, concerned := time.Second, []*membership.Member{m.sender}
	if m.sender != nil {
		who, gap = m.key, 5*time.Second
	} else {
		concerned = nil
		for _, a := range m.acts[:min(len(m.acts), maxTrial)] {
			if sponsor := c.roster.Get(a.Author); (a.Kind == format.Admit || a.Kind == format.Approve) && sponsor != nil && !slices.Contains(concerned, sponsor) {
				concerned = append(concerned, sponsor)
			}
		}
	}
	last := c.dismissed[who]
	if !c.throttle(&last, gap) {
		return
	}
	c.dismissed[who] = last
	var removals []*format.Revision
	for _, member := range concerned {
		removals = append(removals, c.roster.Against(member)...)
	}
	c.send(m.link, &wire.Packet{Peer: m.conn, Data: c.dismissal(m.key, removals)})
}

func (c *Core) dismissalID(l *link, target format.DeviceID) wire.PartID {
	id := c.secret.Derive("dismissal", l.Channel[:], target[:])
	return wire.PartID(id[:8])
}

// dismissalParts leaves word at home, the one place where they still look, for
// devices that this one has lately removed, or that will not listen to their remover, having removed it.
func (c *Core) dismissalParts(l *link) (parts []*part) {
	if l.secret != c.secret {
		return nil
	}
	for _, m := range c.roster.Members {
		lately := func(a *format.Revision) bool {
			return (a.Author == c.id || a.Author == c.roster.Paper.ID || c.roster.Get(a.Author).RemovedBy(m.ID)) && c.since(c.acts[a.Hash].stored) < dismissFor
		}
		if slices.ContainsFunc(m.Removals, lately) {
			parts = append(parts, &part{id: c.dismissalID(l, m.ID), size: urgentLimit, idle: true, target: m})
		}
	}
	return parts
}

// takeDismissal reads a dismissal from a peer. Its removals lack their bodies, so
// they are stored only if they do end this device's membership.
func (c *Core) takeDismissal(m *mail) {
	acts, roster := c.trial(m, func(r *format.Revision) bool {
		return (r.Whole() || r.Kind == format.Remove && len(r.Raw.Body) == 0) && (r.Author == m.sender.ID || m.pinned(c.self.Vault))
	})
	if !roster.Get(c.id).Paired() {
		c.enact(acts...)
	} else if p := c.peer(m.sender.ID); p != nil {
		c.introduceSelf(p)
	}
}

// contest looks in a letter from a removed device for a removal that contradicts
// ours. Such a removal is reported and not stored.
func (c *Core) contest(m *mail) {
	if m.sender == nil || m.sender.Standing() != removed {
		return
	}
	offered := slices.Concat(m.acts, m.revisions)
	for _, r := range offered[:min(len(offered), maxTrial)] {
		if r.Kind != format.Remove || r.Author != m.sender.ID || c.acts[r.Hash] != nil {
			continue
		}
		strikes := func(cut format.Cut) bool { return cut.Device == c.id || m.sender.RemovedBy(cut.Device) }
		i := slices.IndexFunc(r.Op.Cuts, strikes)
		if i < 0 {
			continue
		}
		f := Finding{Kind: Contested, Devices: []format.DeviceID{m.sender.ID, r.Op.Cuts[i].Device}}
		if c.finding(f.id()) == nil && r.SignedBy(m.sender.Identity) {
			c.find(f)
		}
	}
}
