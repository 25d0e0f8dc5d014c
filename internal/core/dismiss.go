package core

import (
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// dismiss answers a letter from a device that is not paired, now and then.
func (c *Core) dismiss(m *mail) {
	// A stranger's key is proved only by a letter that we could open.
	if m.Sender == nil && m.Letter == nil {
		return
	}
	// Strangers can make up keys, so they share one allowance.
	var who format.PublicKey
	gap := time.Second
	if m.Sender != nil {
		who, gap = m.Key, 5*time.Second
	}
	last := c.dismissed[who]
	if !c.throttle(&last, gap) {
		return
	}
	c.dismissed[who] = last
	c.send(m.link, &wire.Packet{Peer: m.conn, Data: c.Dismissal(m.Key, c.RemovalsAgainst(m.Mail))})
}

func (c *Core) dismissalID(l *link, target format.DeviceID) wire.PartID {
	id := c.HomeSecret().Derive("dismissal", l.Channel[:], target[:])
	return wire.PartID(id[:8])
}

// dismissalParts leaves word at home, the one place where they still look, for
// devices that this one has lately removed, or that will not listen to their remover, having removed it.
func (c *Core) dismissalParts(l *link) (parts []*part) {
	if l.secret != c.HomeSecret() {
		return nil
	}
	for _, m := range c.Dismissed() {
		parts = append(parts, &part{id: c.dismissalID(l, m.ID), size: replica.UrgentLimit, idle: true, target: m})
	}
	return parts
}

// Remove removes another device for good, and tells it so.
func (c *Core) Remove(id format.DeviceID) error {
	if err := c.Replica.Remove(id); err != nil {
		return err
	}
	m := c.Roster().Get(id)
	c.broadcast(c.carriers(), c.Dismissal(m.LinkDH, m.Removals))
	return nil
}
