package core

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/membership"
	"keystead.example/keystead/internal/wire"
)

// A device fetches from one source at a time, so that it pays for each missing
// byte once. Revisions and chunks are fetched apart, so that an attachment never
// delays a password.
const (
	revisionLane = iota
	chunkLane
)

// source is a way to get what one peer holds: from the peer itself, or from its deposit.
type source struct {
	link    *link
	conn    uint32
	deposit *deposit
	fails   [2]int
	retryAt [2]time.Duration
}

// maxFails is when a source is given up, until its peer is heard there again.
const maxFails = 4

type fetch struct {
	source   *source
	peer     *peer
	serial   uint64
	first    wire.PartID
	sent     time.Duration
	deadline time.Duration
	progress bool
}

// addSource notes a way to a peer. A request is no reason to try it again: two devices
// that each lack what the other cannot give would ask each other for ever.
func (c *Core) addSource(purpose format.Purpose, p *peer, s *source) {
	if p == nil {
		return
	}
	for _, o := range p.sources {
		if o.link == s.link && (o.deposit == nil) == (s.deposit == nil) {
			// It keeps its wait, so that a liar cannot go first again by repeating itself.
			o.conn, o.deposit = s.conn, s.deposit
			if purpose == format.Tell || purpose == format.Ask {
				o.fails = [2]int{min(o.fails[0], maxFails-1), min(o.fails[1], maxFails-1)}
			}
			return
		}
	}
	p.sources = append(p.sources, s)
}

func (c *Core) fetching() bool {
	return c.fetches[revisionLane].source != nil || c.fetches[chunkLane].source != nil
}

// fetch keeps one request in flight in each lane while anything is missing.
func (c *Core) fetch() {
	if !slices.ContainsFunc(c.peers, c.behind) {
		c.DropHints()
		c.fetches[revisionLane] = fetch{}
	}
	if len(c.MissingChunks()) == 0 {
		c.fetches[chunkLane] = fetch{}
	}
	for lane := range c.fetches {
		if f := c.fetches[lane]; c.due(f.deadline) {
			l := f.source.link
			l.slowest = min(2*c.answerTime(l), maxPatience)
			c.slowest = min(max(2*c.slowest, c.patience()), maxPatience)
			c.finish(lane, f.progress)
		}
		if c.fetches[lane].source == nil && c.Self().Standing() != membership.Removed {
			c.startFetch(lane)
		}
	}
}

// answerTime is how long to wait for an answer on a path. Other paths' slowness counts
// only so far, or a few liars could use up the promised 30 seconds between them.
func (c *Core) answerTime(l *link) time.Duration {
	return max(c.patience(), min(c.slowest, liveFor), l.slowest)
}

func (c *Core) startFetch(lane int) {
	var choices []fetch
	for _, p := range c.peers {
		if lane == revisionLane && (!c.behind(p) || c.fetches[chunkLane].source != nil && c.AwaitsSnapshotOf(p.Peer)) || lane == chunkLane && !c.MayHaveChunks(p.Peer) {
			continue
		}
		for _, s := range p.sources {
			if s.fails[lane] < maxFails && (s.retryAt[lane] == 0 || c.due(s.retryAt[lane])) {
				choices = append(choices, fetch{source: s, peer: p})
			}
		}
	}
	cost := func(f fetch) int {
		switch live := c.live(f.peer); {
		case f.source.deposit != nil:
			return 3
		case live && f.source.link.Role == wire.Direct:
			return 1
		case live:
			return 2
		}
		return 4
	}
	unlikely := map[*peer]int{}
	for _, p := range c.peers {
		if lane == chunkLane && len(choices) > 0 && !c.HasChunksFor(p.Peer) {
			unlikely[p] = 1
		}
	}
	slices.SortStableFunc(choices, func(a, b fetch) int {
		return cmp.Or(unlikely[a.peer]-unlikely[b.peer], cmp.Compare(a.source.link.failedAt[lane], b.source.link.failedAt[lane]),
			a.source.fails[lane]-b.source.fails[lane], cmp.Compare(a.source.link.slowest/time.Second, b.source.link.slowest/time.Second), cost(a)-cost(b))
	})
	for _, f := range choices {
		if c.request(lane, &f) {
			f.sent, f.deadline = c.now, c.now+c.answerTime(f.source.link)
			c.fetches[lane] = f
			c.due(f.deadline)
			return
		}
	}
}

// request asks a source, and reports whether there was anything to ask it for.
func (c *Core) request(lane int, f *fetch) bool {
	s := f.source
	if s.deposit != nil {
		parts := c.neededParts(s.link, s.deposit, lane)
		if len(parts) > 0 {
			f.first = parts[0]
			c.send(s.link, &wire.Fetch{Slot: s.deposit.slot, Parts: parts})
		}
		return len(parts) > 0
	}
	purpose := format.Pull
	if lane == chunkLane {
		purpose = format.PullChunks
	}
	letter := c.Enclose(c.ask(purpose), c.UrgentActs(facts([]*peer{f.peer})), nil)
	f.serial = letter.Serial
	packet := &wire.Packet{Data: c.Seal(letter, f.peer.LinkDH)}
	if s.fails[lane] == 0 && !c.copied(f.peer) {
		packet.Peer = s.conn // After a failure the peer may be on another connection.
	}
	c.send(s.link, packet)
	return true
}

// finish ends a lane's request. A source that brought nothing waits its turn.
func (c *Core) finish(lane int, progress bool) {
	s := c.fetches[lane].source
	c.fetches[lane] = fetch{}
	if progress {
		s.fails[lane], s.retryAt[lane], s.link.failedAt[lane] = 0, 0, 0
		return
	}
	s.fails[lane]++
	s.link.failedAt[lane] = c.now
	s.retryAt[lane] = c.now + min(debounce<<s.fails[lane], retryCap)
	if lane == chunkLane {
		c.RotateWants()
	}
}

// answerCame notes part or all of the answer to a lane's request.
func (c *Core) answerCame(lane int, progress, last bool) {
	f := &c.fetches[lane]
	f.progress = f.progress || progress
	c.slowest = min(max(c.slowest*3/4, 2*(c.now-f.sent)), maxPatience)
	l := f.source.link
	l.slowest = min(max(l.slowest*3/4, 2*(c.now-f.sent)), maxPatience)
	f.sent, f.deadline = c.now, c.now+c.answerTime(l)
	if last {
		c.finish(lane, f.progress)
	}
}

func (c *Core) takeAnswer(p *peer, m *mail) {
	for lane, f := range c.fetches {
		if f.peer == p && f.serial == m.Serial && f.source.deposit == nil {
			// Every copy of a device answers, and only one may have anything.
			progress := c.NoteRepeats(m.Mail) || m.Progress
			// A page with nothing new may be a replay, and buys its path no time.
			if last := m.Purpose == format.Answer && (progress || !c.copied(p)); last || progress {
				c.answerCame(lane, progress, last)
			}
		}
	}
}

// retryAll notes that revisions which lacked their parents may have them now.
func (c *Core) retryAll() {
	for _, p := range c.peers {
		for _, s := range p.sources {
			if s.deposit != nil {
				clear(s.deposit.tried)
			}
			if s.fails[revisionLane] == 1 {
				s.retryAt[revisionLane] = 0
			}
		}
	}
}

// progressed notes that a letter brought something new.
func (c *Core) progressed(m *mail) {
	c.retryAll()
	// Part-way through catching up, one acknowledgement at the end does for all.
	if m.Purpose == format.Answer && slices.ContainsFunc(c.peers, func(p *peer) bool { return p.ID != m.Sender.ID && c.live(p) && c.behind(p) }) {
		return
	}
	var hub *link
	if m.link != nil && m.link.box != nil {
		hub = m.link // The sender may have no other way to hear our acknowledgement.
	}
	c.owe(m.Sender.ID, hub)
}
