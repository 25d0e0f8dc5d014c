package core

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/wire"
)

// request is a peer's letter that awaits an answer.
type request struct {
	*mail
	peer *peer
}

func (c *Core) send(l *link, message wire.Message) {
	c.out.Sends = append(c.out.Sends, Send{l.Path, message})
}

// broadcast sends one envelope on every relay and direct link, so that a dead or
// lying one costs no time.
func (c *Core) broadcast(envelope func() []byte) {
	var data []byte
	for _, l := range c.links {
		if l.up && l.Role != wire.Mailbox {
			if data == nil {
				data = envelope()
			}
			c.send(l, &wire.Packet{Data: data})
		}
	}
}

// takePacket takes in what another device has sent through a channel or a direct link.
func (c *Core) takePacket(l *link, packet *wire.Packet) {
	if len(packet.Data) > 0 && packet.Data[0] == pokeTag {
		c.takePoke(l, packet.Data)
		return
	}
	m := c.open(l, packet.Peer, packet.Data)
	if m == nil {
		return
	}
	var p *peer
	if slices.Contains(c.seen[:], m.nonce) {
		// A copy by a second path only shows that the path works.
		if m.Letter != nil && m.sender != nil {
			c.addSource(m, c.peer(m.sender.ID), &source{link: l, conn: m.conn})
		}
		return
	}
	c.seen[c.seenNext], c.seenNext = m.nonce, (c.seenNext+1)%len(c.seen)
	var before uint64
	if m.sender != nil {
		if known := c.peer(m.sender.ID); known != nil {
			before = known.stmt.Counter
		}
	}
	if c.vet(m) {
		p = c.read(m)
	} else if !m.sender.Paired() && (m.Letter == nil || m.Purpose != format.Dismissal) {
		c.dismiss(m)
	}
	if p == nil {
		return
	}
	if p.stmt.Counter > before || m.progress {
		p.liveAt = c.now
	}
	c.addSource(m, p, &source{link: l, conn: m.conn})
	switch m.Purpose {
	case format.Ask, format.Pull, format.PullChunks:
		c.takeRequest(p, m)
	case format.Page, format.Answer:
		c.takeAnswer(p, m)
	default:
	}
}

// takeRequest queues an answer. An old request may be a replay, or come from a
// device that was rolled back and must be told so; it is answered sparingly.
func (c *Core) takeRequest(p *peer, m *mail) {
	if m.stmt == nil {
		return
	}
	if at := [2]uint64{m.stmt.Counter, m.Serial}; slices.Compare(at[:], p.request[:]) > 0 && at[0] == p.stmt.Counter {
		p.request, p.liveAt = at, c.now
	} else if !c.throttle(&p.indulged, time.Second) {
		return
	}
	if c.said == nil || c.said.Row(p.ID) == nil || c.said.Row(p.ID).Echo != p.stmt.Counter {
		c.restate = c.restate || m.Purpose == format.Ask
	}
	c.owed = append(c.owed, request{m, p})
}

// planGreeting greets everyone on the first path that opens, and on the others only
// those who have not answered by then.
func (c *Core) planGreeting(l *link) {
	patience := c.patience()
	switch {
	case l.Role == wire.Mailbox && c.anyLink(func(o *link) bool { return o.wanted && o.Role == wire.Relay && !o.failing }):
		// Check-ins do the job, and pokes reach a peer that only a mailbox joins us to.
	case l.Role == wire.Direct || c.greeted == 0 || c.now-c.greeted >= patience:
		l.greetAt, l.greetAll, c.greeted = c.now, true, c.now
	default:
		l.greetAt, l.greetAll = c.greeted+patience, false
	}
}

func (c *Core) greet(l *link) {
	readers := c.peersThat(func(p *peer) bool { return l.greetAll || p.liveAt < c.greeted || !c.answered(p) })
	l.greetAt = 0
	if len(readers) == 0 && !l.greetAll {
		return
	}
	c.restate = c.restate || c.now-c.saidAt > liveFor
	letter := c.enclose(c.ask(format.Ask), c.urgentActs(readers), c.unsent())
	c.send(l, &wire.Packet{Data: c.seal(letter, linkKeys(readers)...)})
}

func (c *Core) ask(purpose format.Purpose) *format.Letter {
	letter := c.letter(purpose)
	c.serial++
	letter.Serial = c.serial
	return letter
}

// speak sends what is owed on relays and direct links, edits first.
func (c *Core) speak() {
	if c.announce && len(c.peers) > 0 {
		c.broadcast(func() []byte {
			return c.seal(c.enclose(c.letter(format.Tell), nil, whole(c.fresh, format.PageSize)), linkKeys(c.peers)...)
		})
	}
	if c.announce {
		c.planCheckIns(c.fresh)
	}
	c.announce, c.fresh = false, nil
	for _, l := range c.links {
		if c.due(l.greetAt) {
			c.greet(l)
		}
	}
	for _, r := range c.owed {
		if r.link.up && c.peer(r.peer.ID) == r.peer {
			c.answer(r)
		}
	}
	c.owed = nil
}

func (c *Core) answer(r request) {
	p := r.peer
	reply := func(letter *format.Letter, last bool) {
		letter.Purpose, letter.Serial = format.Page, r.Serial
		if last {
			letter.Purpose = format.Answer
		}
		c.send(r.link, &wire.Packet{Peer: r.conn, Data: c.seal(letter, p.LinkDH)})
	}
	switch {
	case r.Purpose == format.Ask || !c.me().Paired():
		letter := c.enclose(c.letter(format.Tell), c.urgentActs([]*peer{p}), nil)
		letter.Gossip = c.gossip(p)
		if c.ahead(p) {
			letter.Receipts = c.receipts()
		}
		c.send(r.link, &wire.Packet{Peer: r.conn, Data: c.seal(letter, p.LinkDH)})
	case r.Purpose == format.Pull:
		stale := r.stmt.Row(c.id) == nil || r.stmt.Row(c.id).Echo != c.statement().Counter
		c.pages(revisionsOf(c.actsFor(p)), c.lacking(p), pagesPerPull, func(letter *format.Letter, last bool) {
			if stale {
				letter.Statement, letter.Want, letter.Marks, stale = c.statement().Raw, c.wantedChunks(), c.marks, false
			}
			reply(letter, last)
		})
	default:
		c.answerChunks(r.Want, reply)
	}
}

func (c *Core) answerChunks(want []format.Hash, reply func(*format.Letter, bool)) {
	held := slices.DeleteFunc(slices.Clone(want), func(h format.Hash) bool { return !c.holdsChunk(h) })
	for pages := 1; ; pages++ {
		letter := new(format.Letter)
		for _, h := range page(held, func(h format.Hash) int { return c.chunks[h] }, format.MaxChunk) {
			c.encloseChunk(letter, h)
			held = held[1:]
		}
		last := len(held) == 0 || pages == pagesPerPull
		reply(letter, last)
		if last {
			return
		}
	}
}
