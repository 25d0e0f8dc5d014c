package schedule

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
)

// source is a way to get what one peer holds: from the peer itself, or from its deposit.
type source struct {
	contact
	peer      *peer
	deposit   bool
	heard     bool          // the peer itself has been heard here
	counter   uint64        // of its latest statement at that time
	outlived  bool          // its next process has since been heard elsewhere, and may not be back here
	refusedAt time.Duration // when the peer was last refused a range that it asked for here
	gaveUpOn  time.Duration // when the range was asked for that it was last given up on
	pace      gauge.Pace
	fails     [lanes]int
	retry     [lanes]retry
	// carriedAt is when this way last brought the peer's latest statement, and written is the peer's last revision in that.
	carriedAt time.Duration
	written   uint64
	// lacked is the chunks that were missing at its last pull, once it has answered with none.
	lacked map[format.Hash]bool
}

func (p *peer) source(l *link, deposit bool) *source {
	for _, src := range p.sources {
		if src.link == l && src.deposit == deposit {
			return src
		}
	}
	src := &source{contact: contact{link: l}, peer: p, deposit: deposit}
	p.sources = append(p.sources, src)
	return src
}

// metQueue reports whether a transfer from the peer itself has lately had to wait, or failed.
func (p *peer) metQueue() bool {
	return p.hasFailed() || slices.ContainsFunc(p.sources, func(src *source) bool { return !src.deposit && src.pace.Queued() })
}

// rate returns how many bytes a second have lately come from the peer itself, or 0.
func (p *peer) rate() int {
	var latest gauge.Pace
	for _, src := range p.sources {
		if !src.deposit && src.pace.MeasuredAt() > latest.MeasuredAt() {
			latest = src.pace
		}
	}
	return latest.Rate()
}

func (src *source) offer(kind int) *exchange.Offer {
	if !src.deposit {
		return src.peer.offers[kind]
	}
	if src.link.box == nil {
		return nil
	}
	return src.link.box.Offer(src.peer.known)
}

// revive gives a source that was given up one more try. It keeps its wait, so that a liar cannot go first
// again by repeating itself. A pull is no reason: two devices that each lack what the other cannot give
// would ask each other for ever.
func (src *source) revive(purpose format.Purpose) {
	for kind := range lanes {
		if purpose == format.Tell || purpose == format.Ask {
			src.fails[kind] = min(src.fails[kind], tuning.maxFails-1)
		}
	}
}

// awaitsTurn reports whether an author has just told this device to wait.
func (dn *downloader) awaitsTurn() bool {
	return dn.s.anyPeer(func(p *peer) bool { return p.busyUntil > dn.s.now })
}

// candidates returns the sources that a lane may use now, best first.
func (dn *downloader) candidates(kind int) (sources []*source) {
	s := dn.s
	unlikely := map[*peer]int{}
	for _, p := range s.peers {
		if !dn.hasMore(p, kind) {
			continue
		}
		if kind == chunkLane && !s.replica.Stock.HasChunksFor(p.known) {
			if dn.awaitsTurn() {
				continue
			}
			unlikely[p] = 2
		} else if s.within(p.busyUntil, tuning.holderWait) {
			unlikely[p] = 1
		}
		for _, l := range s.links {
			if l.open && l.Role == wire.Relay && !l.standby && p.presence == here {
				p.source(l, false)
			}
		}
		for _, src := range p.sources {
			src.pace.Expire(s.now)
			if kind == chunkLane && unlikely[p] < 2 {
				dn.excuse(src)
			}
			reachable := src.deposit || (src.heard || p.presence == here) && p.busyUntil <= s.now
			if reachable && src.fails[kind] < tuning.maxFails && src.retry[kind].at <= s.now {
				sources = append(sources, src)
			}
		}
	}
	gone := func(src *source) int { return dn.doubt(src) / 2 }
	slices.SortStableFunc(sources, func(a, b *source) int {
		return cmp.Or(
			gone(a)-gone(b), unlikely[a.peer]-unlikely[b.peer], dn.mayBeSilent(a.peer)-dn.mayBeSilent(b.peer),
			dn.doubt(a)-dn.doubt(b), dn.mayHaveLeft(a)-dn.mayHaveLeft(b),
			cmp.Compare(a.link.failedAt[kind], b.link.failedAt[kind]),
			a.fails[kind]-b.fails[kind], a.cost()-b.cost(),
		)
	})
	return sources
}

// probablyGone reports whether a source is a peer that is not expected to answer.
func (dn *downloader) probablyGone(src *source) bool {
	s := dn.s
	p := src.peer
	switch {
	case src.deposit:
		return false
	case p.presence == away:
		return true
	case p.hasFailed() && p.fullUntil <= s.now:
		return !s.within(p.spokeAt, tuning.maxStall)
	}
	return p.presence == unsure && !s.within(p.spokeAt, tuning.partnerFor)
}

// mayBeSilent is 0 for a peer that went on speaking while another's answer failed to come, and
// otherwise 1. Peers often lose their network together, and each would cost a timeout.
func (dn *downloader) mayBeSilent(p *peer) int {
	if dn.s.within(dn.stalledSince, tuning.partnerFor) && p.spokeAt > dn.stalledSince+dn.s.own.PeerDistance() && !p.hasFailed() {
		return 0
	}
	return 1
}

// hasFailed reports whether any request to the peer itself has failed, with no success by that path since.
func (p *peer) hasFailed() bool {
	return slices.ContainsFunc(p.sources, func(src *source) bool { return !src.deposit && src.fails != [lanes]int{} })
}

// doubt ranks sources by how likely they are to cost a timeout.
func (dn *downloader) doubt(src *source) int {
	switch {
	case dn.probablyGone(src):
		return 2
	case !src.deposit && src.heard && !src.outlived && src.fails == [lanes]int{} && (dn.s.prompt(src.link) || src.link.Role == wire.Direct):
		return 0
	}
	return 1
}

// mayHaveLeft is 1 for a path that a peer may have closed to spare its link, or not be back on yet, and otherwise 0. It keeps the one by which it last spoke.
func (dn *downloader) mayHaveLeft(src *source) int {
	if p := src.peer; !src.deposit && (src.outlived || src != p.via && dn.s.within(p.saidFullAt, tuning.focusFor)) {
		return 1
	}
	return 0
}

func (src *source) cost() int {
	switch present := src.peer.presence == here; {
	case src.deposit:
		return 3
	case present && src.link.Role == wire.Direct:
		return 0
	case present && src.link.spare:
		return 5 // Its peer may be about to leave it.
	case present && src == src.peer.via:
		return 1
	case present && src.heard:
		return 2
	case present:
		return 4
	}
	return 6
}

func (dn *downloader) succeed(src *source, kind int) {
	src.fails[kind], src.retry[kind], src.link.failedAt[kind] = 0, retry{}, 0
	if l := &dn.lanes[kind]; l.source == src {
		l.pulled, l.gave = false, true
	}
}

// promising reports whether a lane is worth waiting for. One that only tries again a peer which has
// failed, and fallen silent, is not: that peer may be gone for good.
func (dn *downloader) promising(kind int) bool {
	l := &dn.lanes[kind]
	failed := func(src *source) bool { return src.fails[kind] > 0 && !dn.s.within(src.peer.spokeAt, tuning.maxStall) }
	return l.source != nil && (l.gave || !slices.ContainsFunc(l.source.peer.sources, failed))
}

// preferLiveLinks follows a lane's stall. If its link has carried nothing at all meanwhile, others may be as dead,
// and each would cost another wait. So those that have carried something get the next turn.
func (dn *downloader) preferLiveLinks(kind int) {
	lane := &dn.lanes[kind]
	since := max(lane.pulledAt, lane.MovedAt)
	if lane.source.link.heardAt > since {
		return
	}
	for _, l := range dn.s.links {
		if l.heardAt > since {
			l.failedAt[kind] = 0
		}
	}
}

// racePaths greets a source's peer by every path at once, when a transfer from it stalls or drips. It answers the
// first copy only, so the answer shows the quickest path.
func (dn *downloader) racePaths(src *source) {
	s := dn.s
	p := src.peer
	busy := s.jammed() || s.own.FilledUntil(s.now) > s.now+tuning.liveFor || p.fullUntil > s.now
	if !s.within(p.spokeAt, tuning.paceLife) || busy || !s.throttle(&p.racedAt, tuning.maxStall) {
		return
	}
	s.replica.Outdate()
	letter, _ := s.x.Greeting(nil, false)
	s.broadcast(slices.DeleteFunc(slices.Clone(s.links), func(l *link) bool { return !l.open }), s.seal(letter, nil, p.known))
	s.calls.expect(p)
}

// failLane ends a lane's requests. Its source waits its turn, and what it has given is kept.
func (dn *downloader) failLane(kind int) {
	src := dn.lanes[kind].source
	dn.lanes[kind].release()
	dn.penalise(src, kind)
	if kind == chunkLane {
		dn.s.replica.Chunks().RotateWants()
	}
}

// failPeer is failLane for a peer that has answered that it has nothing, which says nothing against the link.
func (dn *downloader) failPeer(kind int) {
	src := dn.lanes[kind].source
	failedAt := src.link.failedAt[kind]
	dn.failLane(kind)
	src.link.failedAt[kind] = failedAt
	if kind == chunkLane {
		src.lacked = src.peer.askedFor
	}
}

// excuse ends the wait of a source that had none of the chunks it was asked for, once others are missing. A newcomer
// asks while pages still come, and the early ones may name only chunks that have been erased since.
func (dn *downloader) excuse(src *source) {
	if src.lacked != nil && slices.ContainsFunc(dn.s.replica.Stock.MissingChunks(), func(h format.Hash) bool { return !src.lacked[h] }) {
		src.fails[chunkLane], src.retry[chunkLane], src.lacked = 0, retry{}, nil
	}
}

// nextChunkPull returns when a peer that holds missing chunks is next asked for them, or 0 if it is given up.
func (dn *downloader) nextChunkPull(p *peer) (at time.Duration) {
	s := dn.s
	for _, src := range p.sources {
		if retry := src.retry[chunkLane].at; !src.deposit && src.fails[chunkLane] < tuning.maxFails && retry > s.now && (at == 0 || retry < at) {
			at = retry
		}
	}
	if at == 0 || len(s.replica.Stock.MissingChunks()) == 0 || !dn.hasMore(p, chunkLane) || !s.replica.Stock.HasChunksFor(p.known) {
		return 0
	}
	return at
}

// failSource follows bad data.
func (dn *downloader) failSource(src *source) {
	for kind := range lanes {
		if dn.lanes[kind].source == src {
			dn.lanes[kind].release()
		}
		if src.retry[kind].at <= dn.s.now {
			dn.penalise(src, kind)
		}
	}
}

func (dn *downloader) penalise(src *source, kind int) {
	s := dn.s
	src.fails[kind]++
	src.link.failedAt[kind] = s.now
	src.retry[kind].backOff(s.now, 2*tuning.gather, tuning.presentGap)
	if !src.deposit && (s.copied(src.peer) || src.fails[kind] >= tuning.maxFails) {
		src.peer.offers[kind] = nil
	}
}

// retrySources notes that revisions which lacked their parents may have them now.
func (dn *downloader) retrySources() {
	for _, p := range dn.s.peers {
		for _, src := range p.sources {
			if offer := src.offer(pageLane); src.deposit && offer != nil {
				offer.RetryPages()
			}
			if src.fails[pageLane] == 1 {
				src.retry[pageLane].at = 0
			}
		}
	}
}

// triesNext reports whether a lane is about to turn to a deposit by a link. A dial made meanwhile leaves no gap in the transfer.
func (dn *downloader) triesNext(by *link) bool {
	return slices.ContainsFunc(dn.lanes[:], func(l lane) bool { return l.next != nil && l.next.deposit && l.next.link == by })
}

// considerOthers now and then tries a source that has not been measured, and otherwise keeps the quickest.
// A liar that drips thus loses the transfer.
func (dn *downloader) considerOthers(kind int) {
	s := dn.s
	l := &dn.lanes[kind]
	if !s.passed(l.trialAt) {
		return
	}
	current := l.source
	if current.pace.Rising(s.now) {
		return // Another connection would have to start as slowly as this one did.
	}
	if !current.deposit && current.peer.fullUntil > s.now && current.pace.Rate() >= tuning.dripRate {
		return // The peer's own link is the limit.
	}
	left := 0
	for _, item := range dn.needed(current, kind) {
		left += int(item.Size) - dn.partial().Size(item.ID)
	}
	if current.pace.EndsSoon(left, s.peerTrip.Least(s.now)) {
		return
	}
	if s.narrow() && !dn.drips(current) && gauge.SlowestTime(left) < tuning.maxStall {
		return // On a narrow link a trial takes about as long as the rest.
	}
	// That start takes several round trips, which a quick transfer over a long distance would seldom win back.
	worth := min(time.Duration(tuning.trialTrips)*current.pace.Trip(), tuning.rarestTrial)
	if wait := worth - max(dn.trials.gap, tuning.firstTrial); wait > 0 && current.pace.Rate() > tuning.quickRate {
		dn.trials.gap, l.trialAt = worth, s.now+wait
		return
	}
	// A trial leaves the link idle for a moment, so they come ever more rarely unless the transfer only drips.
	if current.pace.Rate() < tuning.dripRate {
		dn.trials.gap = 0
	}
	dn.trials.backOff(s.now, tuning.firstTrial, tuning.rarestTrial)
	l.trialAt = dn.trials.at
	others := slices.DeleteFunc(dn.candidates(kind), func(src *source) bool {
		unlikely := s.within(src.peer.busyUntil, tuning.holderWait) || kind == chunkLane && !s.replica.Stock.HasChunksFor(src.peer.known)
		return src == current || unlikely || src.deposit && len(dn.needed(src, kind)) == 0 || !src.deposit && src.peer.presence != here
	})
	if len(others) == 0 {
		return
	}
	quickest := slices.MaxFunc(others, func(a, b *source) int { return cmp.Compare(a.pace.Rate(), b.pace.Rate()) })
	// It is a server that drips, so other servers come first.
	measured := func(l *link) bool {
		return s.anyPeer(func(p *peer) bool {
			return slices.ContainsFunc(p.sources, func(src *source) bool { return src.link == l && src.pace.Rate() != 0 })
		})
	}
	untried := slices.IndexFunc(others, func(src *source) bool { return !measured(src.link) })
	if untried < 0 {
		untried = slices.IndexFunc(others, func(src *source) bool { return src.pace.Rate() == 0 })
	}
	if quickest.pace.Rate() > current.pace.Rate()*3/2 {
		l.next = quickest
	} else if untried >= 0 {
		l.next = others[untried]
	}
}
