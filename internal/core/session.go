package core

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/replica"
	"keystead.example/keystead/internal/wire"
)

// session is all that a device forgets when it stops.
type session struct {
	online bool
	links  []*link
	byPath map[wire.Path]*link
	places []*place // nil when they must be worked out again
	meet   [][32]byte

	// A round begins on connecting, waking or a beacon, and asks every path afresh.
	newRound, roundOver, hurry, leaving bool
	round, greeted                      time.Duration
	roundCounter                        uint64

	gist     format.Hash // of the latest statement, and of each statement from gistFrom on
	gistFrom uint64
	saidAt   time.Duration
	fresh    []*history.Node // written here and not sent yet
	owed     []request
	seen     [16]crypt.Nonce
	seenNext int
	upkeepAt time.Duration

	checkpointAt time.Duration

	fetches [2]fetch
	serial  uint64
	slowest time.Duration // a fading memory of how long answers take

	advancedAt      time.Duration // when what this device holds last changed
	pokeTurn        int
	reportAt        time.Duration // when the mailboxes hear of what has arrived
	depositAt       time.Duration // when the relays' head start ends
	shareAt, shared time.Duration // when to pass on receipts, and when that was last done
	dismissed       map[format.PublicKey]time.Duration

	sweepUntil time.Duration

	announcing
	pacing
	rivalry
}

// link is one path, whether or not it is open.
type link struct {
	wire.Path
	secret crypt.Secret // of its place

	wanted, up   bool
	failing      bool // it could not be reached, or stopped doing its job
	rank         int
	spare        bool // it is not one of the usual servers
	released     bool // its turn after an outage has come
	visitAt      time.Duration
	since        time.Duration
	rtt, slowest time.Duration
	failedAt     [2]time.Duration // per lane, so that paths which brought nothing take turns

	untold bool  // this device has news that has not gone out here
	pusher *peer // whose revisions have come here since it last did

	greetAt        time.Duration
	poked          map[format.DeviceID]time.Duration
	greetAll       bool
	strangersAfter time.Duration

	box       *box     // of an open mailbox
	spent     uint64   // the last counter deposited there
	deposited [32]byte // and that deposit's digest
	reported  uint64   // the changes that it told of
	unshared  bool     // this device has written something since it last had a receipt there
	rechecked map[format.DeviceID]time.Duration
	resetSeen time.Duration // when a peer's receipt last showed a reset
}

// SetOnline says whether the driver keeps paths open. Going offline closes all of them.
func (c *Core) SetOnline(online bool) {
	c.Tick()
	if online == c.online {
		return
	}
	if !online && !c.busy() {
		c.sweepUntil = 0 // Every rank has been asked.
	}
	c.pacing = pacing{}
	c.online, c.newRound, c.hurry, c.leaving, c.out.Moved = online, online, c.hurry && online, false, true
	for _, l := range slices.Clone(c.links) {
		c.lose(l)
		l.failing = false
	}
}

// Leave makes the next Flush send the acknowledgements that were being put off,
// because the paths are about to close.
func (c *Core) Leave() { c.hurry, c.leaving = true, true }

// hurried reports whether news should go at once. It waits for more that is on its way, unless it is now or never.
func (c *Core) hurried() bool { return c.hurry && (c.leaving || !c.fetching()) }

// Refresh starts a new round. With hurry, nothing is put off until the round is over.
func (c *Core) Refresh(hurry bool) { c.newRound, c.hurry = true, c.hurry || hurry }

func (c *Core) startRound() {
	c.newRound, c.roundOver = false, false
	c.Outdate()
	c.RequestUpkeep()
	c.round, c.roundCounter, c.greeted = c.now, c.Counter()+1, 0
	for _, p := range c.peers {
		p.pokeAt, p.askedBack = 0, false
	}
	for _, l := range c.links {
		if l.up {
			c.visit(l)
		}
	}
}

// Up says that a path has opened. A direct link has no welcome.
func (c *Core) Up(path wire.Path, welcome *wire.Welcome) {
	c.Tick()
	l := c.byPath[path]
	if path.Role == wire.Direct && l == nil && c.online {
		l = c.addLink(path, c.HomeSecret())
	} else if l == nil || !l.wanted {
		return
	}
	first := l.failing && !c.anyLink(func(o *link) bool { return o.up && o.Role == l.Role })
	alone := !c.anyLink(func(o *link) bool { return o.up && o.Role != wire.Direct })
	if l.up {
		c.lose(l)
	} else if !l.failing && path.Role != wire.Direct {
		l.rtt = (c.now - l.since) / 3
	}
	l.up, c.out.StatusChanged = true, true
	if path.Role == wire.Mailbox {
		l.box = c.newBox(l, welcome)
	} else {
		l.failing = false
	}
	if first && c.throttle(&c.retrusted[l.Role], pokeSilent) {
		c.endOutage(l.Role, alone)
	}
	if !c.newRound {
		c.visit(l)
	}
}

// visit asks an open path for news.
func (c *Core) visit(l *link) {
	if l.visitAt = 0; c.rampAt != 0 && !l.released {
		at := c.turn()
		if l.spare {
			at += spareWait
		}
		if l.visitAt = max(at, c.returned+minPatience); !c.due(l.visitAt) {
			return
		}
		l.visitAt = 0
	}
	c.planGreeting(l)
	if l.box != nil {
		c.planFirstCheckIn(l)
	}
}

// Down says that a path has closed, or could not be opened.
func (c *Core) Down(path wire.Path) {
	c.Tick()
	if l := c.byPath[path]; l != nil {
		l.failing = l.wanted
		c.lose(l)
	}
}

func (c *Core) addLink(path wire.Path, secret crypt.Secret) *link {
	l := &link{Path: path, secret: secret, spent: c.Counter()}
	c.links, c.byPath[path] = append(c.links, l), l
	return l
}

// lose forgets all that depended on a link being open.
func (c *Core) lose(l *link) {
	c.out.StatusChanged = c.out.StatusChanged || l.up
	l.up, l.box, l.greetAt, l.visitAt, l.rtt = false, nil, 0, 0, 0
	for _, p := range c.peers {
		p.sources = slices.DeleteFunc(p.sources, func(s *source) bool { return s.link == l })
	}
	for i, f := range c.fetches {
		if f.source != nil && f.source.link == l {
			c.fetches[i] = fetch{}
		}
	}
	if l.Role == wire.Direct {
		c.forget(l)
	}
}

func (c *Core) forget(l *link) {
	c.links = slices.DeleteFunc(c.links, func(o *link) bool { return o == l })
	delete(c.byPath, l.Path)
}

func (l *link) works() bool { return l.up && !l.failing }

func (c *Core) anyLink(pass func(*link) bool) bool { return slices.ContainsFunc(c.links, pass) }

func (c *Core) relayUp() bool {
	return c.anyLink(func(l *link) bool { return l.up && l.Role == wire.Relay })
}

// patience is how long to wait for an answer before also asking elsewhere. It goes by
// the quickest server, so that a slow one cannot set the pace. Only check-ins keep the
// measure fresh, so relays count while no mailbox does.
func (c *Core) patience() time.Duration {
	var quickest [2]time.Duration
	for _, l := range c.links {
		rtt, kind := l.rtt, 1
		if l.box != nil {
			if kind = 0; l.box.sent != nil && len(l.box.sent.Upload) == 0 {
				rtt = max(rtt, c.now-l.box.sentAt)
			}
		}
		if l.up && rtt > 0 && (quickest[kind] == 0 || rtt < quickest[kind]) {
			quickest[kind] = rtt
		}
	}
	return min(max(minPatience, 4*cmp.Or(quickest[0], quickest[1]), 4*c.lag()), maxPatience)
}

// changed is when what this device holds last changed, or the round began if that is later.
func (c *Core) changed() time.Duration { return max(c.advancedAt, c.round) }

// answered reports whether a peer has echoed a statement of this round.
func (c *Core) answered(p *peer) bool { return p.Echoed >= c.roundCounter }

func (c *Core) allAnswered() bool {
	return !slices.ContainsFunc(c.peers, func(p *peer) bool { return !c.answered(p) })
}

// Idle reports whether, as of the last Flush, the round is over and nothing more is
// expected from any path.
func (c *Core) Idle() bool {
	// The driver has armed its timer already, and an earlier one would look like lateness.
	defer func(wake time.Duration) { c.wake = wake }(c.wake)
	return c.roundOver && !c.newRound && !c.busy()
}

func (c *Core) busy() bool {
	anyUp := c.anyLink(func(l *link) bool { return l.up })
	grace := roundLimit
	if anyUp {
		grace = max(liveFor, 2*c.patience())
	}
	waiting := func(l *link) bool {
		if !l.up {
			return l.wanted && !l.failing && !c.due(l.since+grace)
		}
		return l.visitAt != 0 || l.greetAt != 0 && !c.allAnswered() || l.box != nil && !l.failing && !c.superfluous(l) && c.boxBusy(l.box, grace)
	}
	if c.anyLink(waiting) || c.fetching() || c.shareAt != 0 || c.announceAt != 0 || c.remindAt != 0 || c.reportAt != 0 && c.due(c.reportAt-4*c.leisure()) {
		return true
	}
	if slices.ContainsFunc(c.peers, func(p *peer) bool { return c.lagging(p) && c.live(p) }) {
		return true
	}
	wait := c.patience()
	if !anyUp {
		wait = liveFor // for discovery on the local network
	} else if c.LocalOnly() > 0 {
		wait *= 5 // for a peer that only a poke will reach
	}
	return !c.allAnswered() && !c.due(max(c.round, c.greeted)+wait)
}

// review ends the round, and starts the next one at the beacon.
func (c *Core) review() {
	if c.due(c.round + beacon) {
		c.newRound, c.wake = true, c.now
	}
	hurried := c.hurry
	if hurried && !c.busy() {
		c.hurry = false
	}
	if !c.roundOver && c.busy() && !c.due(c.round+roundLimit) {
		return
	}
	if c.roundOver = true; c.Self().Paired() {
		c.mindSilence(hurried)
	}
}

// mindSilence warns of overdue peers, and looks on every rank for those that have long been silent.
func (c *Core) mindSilence(hurried bool) {
	// Peers that woke at the same moment need time to answer, and when every server is
	// slow, asking more of them would only add to the load.
	settled := c.round
	for _, l := range c.links {
		if l.wanted && !l.spare {
			settled = max(settled, l.since)
		}
	}
	calm := hurried || c.due(c.round+pokeSilent) || c.due(settled+roundLimit) && c.patience() <= liveFor/2 && !c.starved() && c.rampAt == 0
	for _, p := range c.peers {
		if c.Overdue(p.Peer) && (calm || c.due(c.round+staleWait)) && !c.Raised(replica.Stale, p.ID) {
			c.Report(replica.Finding{Kind: replica.Stale, Devices: []format.DeviceID{p.ID}})
			c.SetSwept(0)
		}
		lately := time.Duration(c.wall-c.Swept()).Abs() <= beacon/time.Millisecond
		if calm && !lately && (c.Since(max(p.Heard, p.Known)) > beacon || c.Overdue(p.Peer)) && c.anyLink(func(l *link) bool { return l.up }) {
			c.sweep()
		}
	}
}
