package core

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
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

// carries reports whether a link is used for what all peers should hear. Mailboxes
// pass packets too, and stand in while no relay is up.
func (c *Core) carries(l *link) bool {
	return l.up && l.visitAt == 0 && (l.Role != wire.Mailbox || !c.relayUp())
}

// carriers returns the links for what all peers should hear. Using each of them means that a
// dead or lying one costs no time.
func (c *Core) carriers() []*link {
	return slices.DeleteFunc(slices.Clone(c.links), func(l *link) bool { return !c.carries(l) })
}

func (c *Core) broadcast(links []*link, envelope []byte) {
	for _, l := range links {
		c.send(l, &wire.Packet{Data: envelope})
	}
}

// leisure is how long news waits that no one is waiting for. Every device tells every
// other, so it grows with their number.
func (c *Core) leisure() time.Duration {
	// When all servers are slow, fewer messages help more than earlier ones.
	return max(debounce*time.Duration(max(1, len(c.peers)/3)), c.patience()*2/3)
}

// owe notes that a peer is waiting for this device's next statement.
func (c *Core) owe(id format.DeviceID, l *link) {
	if p := c.peer(id); p != nil {
		p.waiting = true
		if l != nil && !slices.Contains(p.waitingOn, l) {
			p.waitingOn = append(p.waitingOn, l)
		}
	}
}

// acknowledge sends this device's statement to a peer that is waiting for it.
func (c *Core) acknowledge(p *peer) {
	var data []byte
	for _, l := range c.links {
		if !c.carries(l) && (!l.up || !slices.Contains(p.waitingOn, l)) {
			continue
		}
		packet := new(wire.Packet)
		if i := slices.IndexFunc(p.sources, func(s *source) bool { return s.link == l && s.deposit == nil }); i >= 0 {
			packet.Peer = p.sources[i].conn
		} else if l.Role == wire.Direct || l.box != nil && !slices.Contains(p.waitingOn, l) {
			continue
		}
		if data == nil {
			data = c.Seal(c.letter(format.Tell), p.LinkDH)
		}
		packet.Data = data
		c.send(l, packet)
	}
}

// takePacket takes in what another device has sent through a channel or a direct link.
func (c *Core) takePacket(l *link, packet *wire.Packet) {
	if len(packet.Data) > 0 && (packet.Data[0] == pokeTag || packet.Data[0] == nodTag) {
		c.takePoke(l, packet)
		return
	}
	m := c.open(l, packet.Peer, packet.Data)
	if m == nil {
		return
	}
	var p *peer
	if slices.Contains(c.seen[:], m.Nonce) {
		// A copy by a second path only shows that the path works.
		if m.Letter != nil && m.Sender != nil {
			c.addSource(m.Purpose, c.peer(m.Sender.ID), &source{link: l, conn: m.conn})
			c.noteBroadcast(l, c.peer(m.Sender.ID), m)
		}
		return
	}
	c.seen[c.seenNext], c.seenNext = m.Nonce, (c.seenNext+1)%len(c.seen)
	var before uint64
	if m.Sender != nil {
		if known := c.peer(m.Sender.ID); known != nil {
			before = known.Stated.Counter
		}
	}
	if c.vet(m) {
		p = c.read(m)
	} else if !m.Sender.Paired() && (m.Letter == nil || m.Purpose != format.Dismissal) {
		c.dismiss(m)
	} else if m.Unaddressed && m.Sender != nil && c.peer(m.Sender.ID) != nil {
		c.introduceSelf(c.peer(m.Sender.ID))
	} else if m.Sender != nil && m.Sender.ID == c.ID() && c.throttle(&c.hintAt, recheckEvery) {
		c.poke(c.peers) // It is a replay, or a copy's, and the peers know which.
	}
	if p == nil {
		return
	}
	if p.Stated.Counter > before || m.Progress {
		p.liveAt = c.now
		c.putOffPoke(p)
	}
	c.addSource(m.Purpose, p, &source{link: l, conn: m.conn})
	c.noteBroadcast(l, p, m)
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
	if m.Stated == nil {
		return
	}
	// On a slow path a request is often overtaken by its sender's next statement.
	at, last := [2]uint64{m.Stated.Counter, m.Serial}, &p.requests[m.Purpose-format.Ask]
	if slices.Compare(at[:], last[:]) > 0 {
		*last, p.liveAt = at, c.now
	} else if !c.throttle(&p.indulged, time.Second) {
		return
	} else {
		m.Purpose = format.Ask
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
	case l.Role == wire.Direct || c.greeted == 0 || c.now-c.greeted >= patience && !c.anyLink(func(o *link) bool { return o != l && c.carries(o) }):
		l.greetAt, l.greetAll, c.greeted = c.now, true, c.now
	default:
		l.greetAt, l.greetAll = max(c.now, c.greeted+patience), false
	}
}

func (c *Core) greet(l *link) {
	readers := c.peersThat(func(p *peer) bool {
		return l.greetAll || p.liveAt < c.greeted || !c.answered(p) || !c.live(p) && (c.lagging(p) || c.behind(p))
	})
	l.greetAt = 0
	if len(readers) == 0 && !l.greetAll {
		return
	}
	c.askOn(l, 0, readers)
}

// askOn sends a fresh statement and asks for the readers' own.
func (c *Core) askOn(l *link, conn uint32, readers []*peer) {
	if c.now-c.saidAt > liveFor {
		c.Outdate()
	}
	letter := c.Enclose(c.ask(format.Ask), c.UrgentActs(facts(readers)), c.Unsent())
	c.send(l, &wire.Packet{Peer: conn, Data: c.Seal(letter, linkKeys(readers)...)})
}

func (c *Core) ask(purpose format.Purpose) *format.Letter {
	letter := c.letter(purpose)
	c.serial++
	letter.Serial = c.serial
	return letter
}

// speak sends what is owed on relays and direct links. This device's own revisions go
// to all at once. Other news goes at once only to those who wait for it.
func (c *Core) speak() {
	if c.announce {
		c.planCheckIns(c.fresh)
	}
	everyone := c.announceNews()
	for _, p := range c.peers {
		if p.waiting && (!everyone || p.waitingOn != nil) && !slices.ContainsFunc(c.owed, func(r request) bool { return r.peer == p && r.Purpose == format.Ask && c.crowded() }) {
			c.acknowledge(p)
		}
		p.waiting, p.waitingOn = false, nil
		c.answerPokes(p)
	}
	c.announce, c.fresh = false, nil
	for _, l := range c.links {
		if c.due(l.visitAt) {
			c.visit(l)
		}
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

// push returns the letter for new revisions, with their attachments if those are small.
func (c *Core) push(fresh []*history.Node) *format.Letter {
	fresh = replica.Whole(fresh, format.PageSize)
	letter, room := c.Enclose(c.letter(format.Tell), nil, fresh), pushedChunks
	for _, n := range fresh {
		for _, h := range n.Chunks {
			if size := c.ChunkSize(h); n.Kind == format.Edit && size > 0 && size <= room {
				c.EncloseChunk(letter, h)
				room -= size
			}
		}
	}
	return letter
}

func (c *Core) answer(r request) {
	p := r.peer
	reply := func(letter *format.Letter, last bool) {
		letter.Purpose, letter.Serial = format.Page, r.Serial
		if last {
			letter.Purpose = format.Answer
		}
		c.send(r.link, &wire.Packet{Peer: r.conn, Data: c.Seal(letter, p.LinkDH)})
	}
	switch {
	case r.Purpose == format.Ask && c.Self().Paired() && c.nod(r):
	case r.Purpose == format.Ask || !c.Self().Paired():
		if c.LastStatement() == nil || c.LastStatement().Row(p.ID) == nil || c.LastStatement().Row(p.ID).Echo != p.Stated.Counter {
			c.Outdate()
		}
		letter := c.Enclose(c.letter(format.Tell), c.UrgentActs(facts([]*peer{p})), nil)
		// A peer that has only just come has missed this device's own greeting.
		if !c.answered(p) && !p.askedBack {
			c.serial++
			letter.Purpose, letter.Serial, p.askedBack = format.Ask, c.serial, true
		}
		letter.Gossip = c.gossip(p, r.link)
		if c.ahead(p) {
			letter.Receipts = c.receipts()
		}
		c.send(r.link, &wire.Packet{Peer: r.conn, Data: c.Seal(letter, p.LinkDH)})
	case r.Purpose == format.Pull:
		stale := r.Stated.Row(c.ID()) == nil || r.Stated.Row(c.ID()).Echo != c.Statement().Counter
		asker := p.Peer
		if r.Stated.Hash != p.Stated.Hash {
			// The later statement may be that of a copy, which holds something else.
			asker = replica.Asker(r.Stated, r.Marks)
		}
		c.Paginate(c.ActsFor(asker), c.RevisionsFor(asker), pagesPerPull, func(letter *format.Letter, last bool) {
			if stale {
				letter.Statement, letter.Want, letter.Marks, stale = c.Statement().Raw, c.WantedChunks(), c.Hints(), false
			}
			reply(letter, last)
		})
	default:
		c.answerChunks(r.Want, reply)
	}
}

func (c *Core) answerChunks(want []format.Hash, reply func(*format.Letter, bool)) {
	held := slices.DeleteFunc(slices.Clone(want), func(h format.Hash) bool { return !c.HoldsChunk(h) })
	for pages := 1; ; pages++ {
		letter := new(format.Letter)
		for _, h := range replica.Page(held, func(h format.Hash) int { return c.ChunkSize(h) }, format.MaxChunk) {
			c.EncloseChunk(letter, h)
			held = held[1:]
		}
		last := len(held) == 0 || pages == pagesPerPull
		reply(letter, last)
		if last {
			return
		}
	}
}
