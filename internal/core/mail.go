package core

import (
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// mail is a letter and the way by which it came.
type mail struct {
	*replica.Mail
	link *link // nil for a bundle
	conn uint32
}

// open returns nil, and logs it, if an envelope is not genuine.
func (c *Core) open(l *link, conn uint32, envelope []byte) *mail {
	m, err := c.Open(envelope)
	if err != nil {
		c.reject(l, err)
		return nil
	}
	m.Ignore = func(p *replica.Peer, s *format.SignedStatement) bool { return c.eclipses(c.peer(p.ID), s) }
	return &mail{m, l, conn}
}

func (c *Core) logRefused(m *mail) {
	for _, err := range m.Refused {
		c.reject(m.link, err)
	}
	m.Refused = nil
}

// vet decides whether to listen to the sender of a letter.
func (c *Core) vet(m *mail) bool {
	defer c.logRefused(m)
	heard := c.Vet(m.Mail, m.link == nil || c.now >= m.link.strangersAfter)
	// Anyone who was ever a member can make up keys, so after a costly failure a path must wait.
	const cheapTrial = 8
	if m.link != nil && m.Wasted > cheapTrial {
		m.link.strangersAfter = c.now + time.Duration(m.Wasted)*10*time.Millisecond
	}
	return heard
}

// read takes in a vetted letter, and returns its sender if that is still a peer.
func (c *Core) read(m *mail) *peer {
	defer c.logRefused(m)
	if m.Purpose == format.Dismissal {
		c.Take(m.Mail)
		if p := c.peer(m.Sender.ID); p != nil && c.Self().Paired() {
			c.introduceSelf(p) // It has only mistaken this device for a stranger.
		}
		return nil
	}
	p := c.peer(m.Sender.ID)
	if p != nil && m.Copied && m.Stated != nil && m.Stated.Counter > p.Stated.Counter {
		p.copiedAt = c.now
	}
	if c.Take(m.Mail) == nil {
		return nil
	}
	if m.Stated != nil && m.Stated.Counter == p.Stated.Counter {
		if c.TakeWants(p.Peer, m.Mail) {
			c.peerMoved(p)
		}
		c.heardOn(p, m.via())
	}
	for _, r := range m.Receipts {
		c.takeReceipt(p, m.link, r)
	}
	if m.Progress {
		c.progressed(m)
	}
	return c.peer(p.ID)
}

func (m *mail) via() string {
	if m.link == nil {
		return "bundle"
	}
	return m.link.Role.String()
}

func (c *Core) heardOn(p *peer, via string) {
	if !c.live(p) || p.Route == "" || via == wire.Direct.String() {
		p.Route = via
	}
}

// Receive takes in a message from a path.
func (c *Core) Receive(path wire.Path, message wire.Message) {
	c.Tick()
	l := c.byPath[path]
	if l == nil || !l.up {
		return
	}
	if packet, ok := message.(*wire.Packet); ok {
		c.takePacket(l, packet)
		return
	}
	if l.box == nil {
		c.reject(l, errUnasked)
		return
	}
	switch m := message.(type) {
	case *wire.Notice:
		c.takeNotice(l, &m.Slot)
	case *wire.CheckedIn:
		c.takeCheckedIn(l, m)
	case *wire.Fetched:
		c.takeParts(l, m)
	case *wire.Refusal:
		c.checkInFailed(l)
	default:
		c.reject(l, errUnasked)
	}
}

func linkKeys(peers []*peer) []format.PublicKey {
	keys := make([]format.PublicKey, len(peers))
	for i, p := range peers {
		keys[i] = p.LinkDH
	}
	return keys
}

// throttle reports whether at least gap has passed since *last, and if so resets it.
func (c *Core) throttle(last *time.Duration, gap time.Duration) bool {
	if *last != 0 && c.now-*last < gap {
		return false
	}
	*last = c.now
	return true
}
