package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/vault/chunks"
)

// A device fetches from one source at a time, so that it pays for each missing byte once. Pages and chunks
// have a lane each, and chunks wait while pages move, so that an attachment never delays a password.
const (
	pageLane = iota
	chunkLane
	lanes
)

var errChunk = errors.New("a chunk that is not the one offered")

type downloading struct {
	lanes    [lanes]lane
	partials *chunks.Partials // nil until needed
	// Whole chunks gather in memory, so that an attachment costs few writes. They and partials are stored at keepAt.
	arrived      []arrival
	keepAt       time.Duration
	trials       retry
	stalledSince time.Duration // when the request left that was last given up
	// beforeTrial is the source that gave way to a trial, and goes on if that fails.
	beforeTrial [lanes]*source
	pullAt      time.Duration // before which no peer is asked for pages, since the answers to a greeting may bring them
	// chunksHeldAt is when chunks first waited for pages, since this device was last level with its peers.
	chunksHeldAt time.Duration
	reviewDue    bool // something has come, or a fetch has held up deposits, since the mailboxes were last considered
}

type arrival struct {
	item format.Item
	data []byte
	from *source
}

// latePull is a request for an offer that was given up.
type latePull struct {
	serial uint64
	at     time.Duration
}

type lane struct {
	source *source
	gauge.Flight
	// pull is the serial of the request for an offer, while that is outstanding.
	pull     uint64
	pulledAt time.Duration
	pulled   bool // the source has been asked for an offer since it last gave anything
	gave     bool // it has given something since it got the lane
	// At trialAt another source may be tried. It is next, once all that is in flight has come.
	trialAt time.Duration
	next    *source
}

func laneOf(item format.Item) int {
	if item.HoldsChunks() {
		return chunkLane
	}
	return pageLane
}

func (l *lane) release() { *l = lane{} }

// tardyAt returns when a lane has waited so long for an answer that a prompt path is worth looking for.
// Slow servers stretch every other wait, though one of them may be prompt again.
func (s *Scheduler) tardyAt(l *lane) time.Duration {
	wait := max(tuning.maxStall/2, 3*s.own.PeerDistance())
	if l.pull != 0 {
		return l.pulledAt + wait
	}
	if len(l.Spans) > 0 {
		return l.MovedAt + wait
	}
	return 0
}

func (s *Scheduler) fetching() bool {
	return s.lanes[pageLane].source != nil || s.lanes[chunkLane].source != nil
}

func (s *Scheduler) fetchingFrom(p *peer) bool {
	return slices.ContainsFunc(s.lanes[:], func(l lane) bool { return l.source != nil && l.source.peer == p })
}

func (s *Scheduler) stallAt(l *lane) time.Duration {
	switch {
	case l.source == nil:
		return 0
	case l.pull != 0 && (!l.source.heard || l.source.outlived) && s.within(l.source.peer.spokeAt, tuning.presentGap) && !s.narrow():
		// It has lately spoken, and never here, so this path is only a guess.
		return l.pulledAt + min(l.source.pace.Wait(s.patience()), tuning.liveFor/2)
	case l.pull != 0 && l.source.link.heardAt <= l.pulledAt && l.source.peer.spokeAt > l.pulledAt:
		// The peer is speaking elsewhere, so it is not the one that is slow.
		// A silent mailbox stretches patience, and a late answer is still of use.
		return l.pulledAt + l.source.pace.Wait(min(s.patience(), tuning.liveFor))
	case l.pull != 0:
		// The answer may carry a few revisions, behind a window of chunks.
		return l.pulledAt + l.source.pace.Wait(max(s.transferPatience(), min(l.source.peer.replyTime, tuning.maxStall/2)))
	}
	patience := s.transferPatience()
	if !l.source.deposit {
		patience = max(patience, tuning.liveFor/2, 2*min(s.peerTrip.Least(s.now), tuning.maxStall/4)) // The peer's own link may have a second's worth queued.
	}
	return l.StallAt(&l.source.pace, patience)
}

// stalled reports whether a lane has waited in vain. A full link at either end excuses
// that, unless the peer has answered something that was sent well after the request.
func (s *Scheduler) stalled(l *lane) bool {
	if l.source == nil || !s.passed(s.stallAt(l)) {
		return false
	}
	p := l.source.peer
	overtaken := l.pull != 0 && s.now-s.replica.Since(p.known.Heard) > l.pulledAt+tuning.liveFor
	return overtaken || s.timedOutWith(p, s.stallAt(l))
}

// download keeps each lane busy while anything is missing.
func (s *Scheduler) download() {
	behind := s.anyPeer(s.mustFetchFrom)
	if !behind {
		s.replica.DropHints()
		s.chunksHeldAt = 0
	}
	for kind := range lanes {
		l := &s.lanes[kind]
		if l.source != nil && l.source.offer(kind) == nil {
			l.Spans = nil // Its offer has been withdrawn, so no answer would be taken.
		}
		if s.stalled(l) {
			l.source.pace.Stalled(s.transferPatience())
			s.preferLiveLinks(kind)
			if l.pull == 0 || !s.within(l.pulledAt, tuning.liveFor) {
				s.racePaths(l.source)
			}
			s.giveUp(kind)
		}
		if s.awaitsAbsent(kind) && slices.ContainsFunc(s.candidates(kind), func(src *source) bool { return !src.deposit && !s.probablyGone(src) }) {
			s.giveUp(kind)
		}
		sure := func(src *source) bool { return src.link != l.source.link && s.doubt(src) == 0 }
		if l.source != nil && (s.drips(l.source) || s.passed(s.tardyAt(l)) && !s.full()) {
			if slices.ContainsFunc(s.candidates(kind), sure) {
				s.failLane(kind)
			} else {
				s.racePaths(l.source)
			}
		}
		if l.source != nil && (s.replica.Self().Standing() == removed || !s.hasMore(l.source.peer, kind)) {
			l.release()
		}
		if s.replica.Self().Standing() != removed && (kind == pageLane && behind || kind == chunkLane && len(s.replica.MissingChunks()) > 0) {
			s.fill(kind)
		}
	}
	if s.fetching() {
		s.reviewDue = true // A refusal can release a lane before the next call.
		return
	}
	s.trials = retry{}
	if len(s.arrived) > 0 {
		s.sooner(&s.keepAt, 0)
	} else if s.partials != nil && !behind && len(s.replica.MissingChunks()) == 0 {
		s.partials.Clear()
	}
	if s.reviewDue {
		s.reviewDue = false
		s.reviewBoxes(0)
	}
}

// awaitsAbsent reports whether a lane only waits for a peer that is probably gone. That must hold up nothing else.
func (s *Scheduler) awaitsAbsent(kind int) bool {
	l := &s.lanes[kind]
	return l.pull != 0 && s.probablyGone(l.source) && s.anyPeer(isHere)
}

// askAgain follows a peer's first greeting on a path. Ranges that were asked for there before it came are lost.
func (s *Scheduler) askAgain(src *source) {
	for kind := range lanes {
		if l := &s.lanes[kind]; l.source == src && l.pull == 0 {
			l.release()
		}
	}
}

// chunksWait reports whether chunks must leave the link to pages. In a busy vault a far device is always a few
// revisions behind, so after a while only a real backlog holds them up.
func (s *Scheduler) chunksWait() bool {
	if !s.pagesMove() {
		return false
	}
	if s.chunksHeldAt == 0 {
		s.chunksHeldAt = s.now
	}
	size := 0
	for _, item := range s.needed(s.lanes[pageLane].source, pageLane) {
		size += int(item.Size)
	}
	return s.within(s.chunksHeldAt, tuning.holderWait) || size > tuning.briefTransfer
}

// pagesMove reports whether pages are being fetched. A pull to a peer that has already failed may never be answered.
func (s *Scheduler) pagesMove() bool {
	l := &s.lanes[pageLane]
	if l.source == nil || s.awaitsAbsent(pageLane) {
		return false
	}
	failed := func(src *source) bool { return src.fails[pageLane] > 0 }
	return l.pull == 0 || l.gave || !slices.ContainsFunc(l.source.peer.sources, failed)
}

// giveUp ends a lane's requests for lack of progress, and notes them in case their answers still come.
func (s *Scheduler) giveUp(kind int) {
	l := &s.lanes[kind]
	s.stalledSince = max(l.pulledAt, l.MovedAt)
	if p := l.source.peer; l.pull != 0 && !s.within(p.pulls[kind].at, 2*tuning.maxPatience) {
		p.pulls[kind] = latePull{l.pull, l.pulledAt}
	} else if l.pull == 0 {
		l.source.gaveUpOn = l.Spans[0].At
	}
	s.failLane(kind)
}

// hasMore reports whether a peer may have something for a lane.
func (s *Scheduler) hasMore(p *peer, kind int) bool {
	if kind == chunkLane {
		return s.replica.MayHaveChunks(p.known)
	}
	awaitsSnapshot := (s.lanes[chunkLane].source != nil || len(s.arrived) > 0) && s.replica.AwaitsSnapshotOf(p.known)
	return s.mustFetchFrom(p) && !awaitsSnapshot
}

// fill asks the lane's source for more, or else the best that has anything.
func (s *Scheduler) fill(kind int) {
	l := &s.lanes[kind]
	if l.source != nil {
		s.considerOthers(kind)
		if l.next != nil && l.pull == 0 && (s.drips(l.source) || len(l.Spans) == 0 && s.halfPage(kind) == nil) {
			// The link is the same, so the new source starts at the old one's pace.
			next := l.next
			s.beforeTrial[kind] = l.source
			next.pace.Follow(&l.source.pace)
			*l = lane{source: next, trialAt: s.now + tuning.trialFor + s.transferPatience()}
		}
		if s.ask(kind) {
			return
		}
		if l.pulled {
			s.failPeer(kind)
		}
		l.release()
	}
	if kind == pageLane && s.awaitsBacklog() {
		return
	}
	sources := s.candidates(kind)
	if i := slices.Index(sources, s.beforeTrial[kind]); i > 0 && !s.drips(sources[i]) {
		sources = slices.Concat(sources[i:i+1], sources[:i], sources[i+1:])
	}
	s.beforeTrial[kind] = nil
	for _, src := range sources {
		*l = lane{source: src, trialAt: s.now + max(tuning.firstTrial, s.trials.gap, 4*s.own.PeerDistance())}
		if s.ask(kind) {
			return
		}
	}
	l.release()
}

// ask fills the window of a lane's source, and reports whether anything is then outstanding or waits its turn.
func (s *Scheduler) ask(kind int) bool {
	l := &s.lanes[kind]
	src := l.source
	if l.pull != 0 {
		return true
	}
	items := s.needed(src, kind)
	urgentOnly := kind == chunkLane && s.urgentChunksCanCome(src)
	if urgentOnly {
		items = s.neededChunks(src.offer(kind), true)
		l.pulled = false // Having nothing urgent is no failure.
	}
	if l.next != nil {
		if items = s.halfPage(kind); items == nil {
			return true
		}
	}
	if kind == chunkLane && len(items) > 0 && s.chunksWait() {
		return true
	}
	for _, item := range items {
		for {
			next, room := l.Next(&src.pace, item, s.partial().Size(item.ID), s.now)
			if next.End <= next.Offset {
				break
			} else if !room {
				return true
			}
			l.Add(next)
			s.askRange(src, kind, next)
		}
	}
	if len(l.Spans) > 0 {
		return true
	}
	if src.deposit || l.pulled || urgentOnly && !s.mayGiveUrgent(src) || kind == chunkLane && len(s.arrived) > 0 || kind == pageLane && s.pullAt > s.now {
		return false
	}
	s.pull(kind)
	return true
}

// urgentChunksCanCome reports whether chunks that nobody waits for must make way for
// others. Those that no source has, as with a lost attachment, hold up nothing.
func (s *Scheduler) urgentChunksCanCome(current *source) bool {
	return slices.ContainsFunc(s.replica.MissingChunks(), s.replica.Chunks().Deferred) &&
		(s.mayGiveUrgent(current) || slices.ContainsFunc(s.candidates(chunkLane), s.mayGiveUrgent))
}

// mayGiveUrgent reports whether a source offers chunks that the owner waits for, or has yet to be asked for some.
func (s *Scheduler) mayGiveUrgent(src *source) bool {
	p := src.peer
	unasked := func(h format.Hash) bool { return !s.replica.Chunks().Deferred(h) && !p.askedFor[h] }
	return !s.probablyGone(src) && (len(s.neededChunks(src.offer(chunkLane), true)) > 0 ||
		!src.deposit && s.replica.HasChunksFor(p.known) && slices.ContainsFunc(s.replica.MissingChunks(), unasked))
}

// drips reports whether a source is slower than any link, although this device's has room.
func (s *Scheduler) drips(src *source) bool {
	return src.pace.Rate() != 0 && src.pace.Rate() < tuning.dripRate/2 && !src.pace.Rising(s.now) && !s.full()
}

// halfPage returns the page to finish before another source gets the lane. Unless that one has the same offer,
// it may cut its pages otherwise, and what has come of this one would then be wasted.
func (s *Scheduler) halfPage(kind int) []format.Item {
	src, next := s.lanes[kind].source, s.lanes[kind].next
	if kind != pageLane || next.offer(kind) == src.offer(kind) {
		return nil
	}
	items := s.needed(src, kind)
	if len(items) == 0 || s.partial().Size(items[0].ID) == 0 || items[0].Size > format.PageSize/2 {
		return nil
	}
	return items[:1]
}

func (s *Scheduler) needed(src *source, kind int) []format.Item {
	offer := src.offer(kind)
	switch {
	case offer == nil:
		return nil
	case kind == pageLane:
		return s.x.NeededPages(offer)
	}
	return s.neededChunks(offer, false)
}

func (s *Scheduler) neededChunks(offer *exchange.Offer, urgent bool) []format.Item {
	if offer == nil {
		return nil
	}
	return slices.DeleteFunc(s.x.NeededChunks(offer, urgent), func(item format.Item) bool {
		return slices.ContainsFunc(s.arrived, func(a arrival) bool { return a.item.ID == item.ID })
	})
}

func (s *Scheduler) partial() *chunks.Partials {
	if s.partials == nil {
		s.partials = s.replica.LoadPartials()
	}
	return s.partials
}

// pull asks a peer for what this device lacks. It answers with that if it is little, and otherwise with an offer.
func (s *Scheduler) pull(kind int) {
	l, purpose := &s.lanes[kind], format.Pull
	if kind == chunkLane {
		purpose = format.PullChunks
		l.source.peer.askedFor, l.source.lacked = map[format.Hash]bool{}, nil
		for _, h := range s.replica.MissingChunks() {
			l.source.peer.askedFor[h] = true
		}
	}
	p := l.source.peer
	letter := s.replica.Enclose(s.x.Letter(purpose), s.urgentActs(inReply, p), nil)
	l.pull, l.pulledAt, l.pulled, p.owedAck = letter.Serial, s.now, true, false
	p.offers[kind] = nil
	s.sendTo(s.address(l.source, kind), s.seal(letter, nil, p.known))
}

// address returns where to send a request. After a failure the peer may be on another connection.
func (s *Scheduler) address(src *source, kind int) contact {
	if src.fails[kind] > 0 || s.copied(src.peer) {
		return contact{link: src.link}
	}
	return src.contact
}

func (s *Scheduler) askRange(src *source, kind int, r gauge.Span) {
	if src.deposit {
		src.pace.Reached(src.link.rtt)
		s.send(src.link, src.offer(kind).Fetch(r.ID, r.Offset, r.End-r.Offset))
		return
	}
	src.pace.Reached(cmp.Or(src.peer.trip.Least(s.now), s.peerTrip.Least(s.now)))
	request := format.Range{ID: r.ID, Offset: uint32(r.Offset), Length: uint32(r.End - r.Offset), Rate: uint32(min(src.peer.rate(), math.MaxInt32))}
	request.Brief = !src.peer.metQueue()
	request.Idle = s.within(src.peer.idleAt, tuning.liveFor)
	s.sendTo(s.address(src, kind), s.x.RangeRequest(src.peer.known, request))
}

// takeOffer takes the answer to a pull, or an offer that came with the answer to a greeting.
func (s *Scheduler) takeOffer(p *peer, m mail) {
	kind := slices.IndexFunc(s.lanes[:], func(l lane) bool { return l.pull != 0 && l.pull == m.Serial && l.source.peer == p })
	if m.Purpose != format.Answer {
		if s.lanes[pageLane].source == nil && m.Stated != nil && m.Stated.Counter == p.known.Stated.Counter {
			p.offers[pageLane] = exchange.NewOffer(m.Mail)
		}
		return
	}
	if kind < 0 {
		s.takeLateOffer(p, m)
		return
	}
	l := &s.lanes[kind]
	progress := s.replica.NoteRepeats(m.Mail) || m.Progress
	// Every copy of a device answers, and only one may have anything.
	if !progress && m.Offer == nil && s.copied(p) {
		return
	}
	s.timePath(m.link, s.now-l.pulledAt)
	p.trip.Note(s.onNetwork(s.now-l.pulledAt), s.now)
	l.source.pace.Reached(s.onNetwork(s.now - l.pulledAt))
	s.spoke(p, m.contact)
	s.noteFull(p, m)
	l.pull, p.offers[kind] = 0, exchange.NewOffer(m.Mail)
	if progress {
		s.succeed(l.source, kind)
	}
}

// takeLateOffer keeps the answer to a pull that was given up. Otherwise a device whose answers are all late would never get on.
func (s *Scheduler) takeLateOffer(p *peer, m mail) {
	for kind, pull := range p.pulls {
		if m.Serial < pull.serial || pull.at == 0 || len(m.Offer) > 0 && laneOf(m.Offer[0]) != kind {
			continue
		}
		s.answeredLate(pull.at)
		s.noteFull(p, m)
		s.replica.NoteRepeats(m.Mail)
		if p.pulls[kind].at = 0; m.Offer != nil && p.offers[kind] == nil {
			p.offers[kind] = exchange.NewOffer(m.Mail)
			s.heardOn(p, m.contact).retry[kind].at = 0
			if l := &s.lanes[kind]; l.source != nil && l.source.peer == p {
				l.pull = 0 // The second request need not be waited for.
			}
		}
	}
}

// takePiece takes a range of an item. A small piece overtakes larger ones on its way, so pieces wait here for
// those that were asked for before them. It reports whether the piece was of use, and so no replay.
func (s *Scheduler) takePiece(src *source, piece *format.Piece) (used bool) {
	for kind := range lanes {
		item, offered := src.offer(kind).Item(piece.ID)
		if !offered || laneOf(item) != kind {
			continue
		}
		l, offset := &s.lanes[kind], int(piece.Offset)
		asked := slices.IndexFunc(l.Spans, func(r gauge.Span) bool { return r.ID == piece.ID && r.Offset == offset })
		if asked >= 0 && l.source == src && offset+len(piece.Data) == l.Spans[asked].End {
			l.Spans[asked].Data, used = piece.Data, true
		} else {
			if src.gaveUpOn != 0 && len(piece.Data) > 0 {
				src.link.failedAt[kind] = s.now // A path that is still late goes after those that failed longer ago.
			}
			// One that is short, or comes after its source was given up, is still of use.
			if used = s.addPiece(src, kind, item, offset, piece.Data); used && src.gaveUpOn != 0 {
				s.answeredLate(src.gaveUpOn)
				src.pace.Late(s.now-src.gaveUpOn, s.now)
				src.gaveUpOn, src.fails[kind] = 0, min(src.fails[kind], 1)
			}
			if asked >= 0 && l.source == src {
				s.takeRefusal(src, kind, piece)
			}
		}
		s.takeInOrder(kind)
	}
	return used
}

func (s *Scheduler) takeInOrder(kind int) {
	for l := &s.lanes[kind]; len(l.Spans) > 0 && l.Spans[0].Data != nil; {
		src, oldest := l.source, l.Spans[0]
		src.pace.SetCrowded(s.narrow() && s.full() || !src.deposit && src.peer.fullUntil > s.now)
		l.Answered(&src.pace, s.ArrivedAt())
		l.gave = true
		if !src.deposit {
			s.spoke(src.peer, src.contact)
		}
		if item, offered := src.offer(kind).Item(oldest.ID); offered {
			s.addPiece(src, kind, item, oldest.Offset, oldest.Data)
		}
	}
}

// addPiece reports whether bytes continue an item that is needed, and takes the item in once it is whole.
func (s *Scheduler) addPiece(src *source, kind int, item format.Item, offset int, data []byte) bool {
	end := offset + len(data)
	aligned := end == int(item.Size) || end < int(item.Size) && end%exchange.Segment == 0
	needed := slices.ContainsFunc(s.needed(src, kind), func(o format.Item) bool { return o.ID == item.ID })
	if !aligned || !needed || !s.partial().Add(item.ID, offset, data) {
		return false
	}
	s.sooner(&s.keepAt, tuning.keepWithin)
	if end == int(item.Size) {
		s.takeItem(src, kind, item, s.partial().Remove(item.ID))
	}
	return true
}

// takeRefusal follows a piece that is short or empty.
func (s *Scheduler) takeRefusal(src *source, kind int, piece *format.Piece) {
	l, p := &s.lanes[kind], src.peer
	switch {
	case piece.Busy:
		s.spoke(p, src.contact)
		p.busyUntil = s.now + tuning.liveFor
		s.timePath(src.link, s.now-l.Spans[0].At)
		// If a server has been slow, the peer may have taken that for a queue of its own.
		idle := s.within(l.Spans[0].At, gauge.LateAfter/2) && slices.ContainsFunc(p.sources, s.drips)
		if idle && src.offer(kind).Size() <= tuning.briefTransfer && s.throttle(&p.idleAt, 2*tuning.liveFor) {
			p.busyUntil, src.fails[kind], l.Spans = 0, 0, nil
			return
		}
		l.release()
	case src.deposit && kind == chunkLane:
		src.offer(kind).Pass(piece.ID)
		l.Drop(piece.ID)
	case src.deposit:
		s.failLane(kind)
	case !s.copied(p): // Another copy may have it.
		p.offers[kind] = nil
		s.failPeer(kind)
	}
}

func (s *Scheduler) takeItem(src *source, kind int, item format.Item, data []byte) {
	if l := &s.lanes[kind]; l.source != src {
		l.Drop(item.ID)
	}
	if kind == chunkLane {
		s.arrived = append(s.arrived, arrival{item, data, src})
		if item.Kind == format.PackItem {
			src.offer(kind).Pass(item.ID) // Whatever of it is not stored would not be the next time.
		}
		s.lanes[kind].pulled = false
		return
	}
	offer := src.offer(kind)
	page, err := s.x.ReadPage(src.peer.known, item.ID, data)
	if err != nil {
		s.rejectItem(src, err)
		return
	}
	m := mail{page, src.contact}
	if !s.vet(m) || s.read(m) == nil {
		offer.Pass(item.ID)
		return
	}
	offer.Read(item.ID, page)
	if s.replica.NoteRepeats(page) || page.Progress {
		s.succeed(src, kind)
	}
	if page.Progress {
		s.announce = s.announce || !src.deposit // Peers that wait for their turn can get it from here.
		// Other peers made their offers for what this device held before.
		for _, p := range s.peersThat(func(p *peer) bool { return p != src.peer || src.deposit }) {
			p.offers[pageLane] = nil
		}
	}
	if page.Skipped && !src.deposit && s.lanes[kind].source == src {
		src.peer.offers[kind], s.lanes[kind].Spans = nil, nil // The later pages build on this one.
	}
}

// rejectItem follows a whole item that is bad. Peers have sealed each of its pieces, so no server is to blame,
// and the source that finished it may not have sent them all.
func (s *Scheduler) rejectItem(src *source, err error) {
	s.reject(nil, fmt.Errorf("%w, whose last piece came from %q", err, src.peer.known.Name))
	s.failSource(src)
}

// keepArrivals stores the chunks that have come, and what has come of other items.
func (s *Scheduler) keepArrivals() {
	size := 0
	for _, a := range s.arrived {
		size += len(a.data)
	}
	drained := len(s.arrived) > 0 && len(s.lanes[chunkLane].Spans) == 0
	if !s.passed(s.keepAt) && size < tuning.keepBytes && !drained {
		return
	}
	for _, a := range s.arrived {
		if taken, bad := s.x.TakeItem(a.item, a.data); taken {
			s.succeed(a.from, chunkLane)
			s.progressed(a.from.peer)
		} else if bad {
			s.rejectItem(a.from, errChunk)
		}
	}
	s.arrived = nil
	if s.passed(s.keepAt) {
		s.keepAt = 0
		s.partial().Save()
	}
}

// progressed notes that something new has come from a peer.
func (s *Scheduler) progressed(p *peer) {
	s.retrySources()
	s.reviewDue, p.owedAck = true, true
	if p.presence != here {
		s.waitsForNews(p)
	}
}
