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
	"keystead.example/keystead/internal/vault/content/chunks"
)

// A device fetches from one source at a time, so that it pays for each missing byte once. Pages and chunks
// have a lane each, and chunks wait while pages move, so that an attachment never delays a password.
const (
	pageLane = iota
	chunkLane
	lanes
)

var errChunk = errors.New("a chunk that is not the one offered")

// downloader fetches what this device lacks.
type downloader struct {
	s *Scheduler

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
func (dn *downloader) tardyAt(l *lane) time.Duration {
	wait := max(tuning.maxStall/2, 3*dn.s.own.PeerDistance())
	if l.pull != 0 {
		return l.pulledAt + wait
	}
	if len(l.Spans) > 0 {
		return l.MovedAt + wait
	}
	return 0
}

func (dn *downloader) fetching() bool {
	return dn.lanes[pageLane].source != nil || dn.lanes[chunkLane].source != nil
}

func (dn *downloader) fetchingFrom(p *peer) bool {
	return slices.ContainsFunc(dn.lanes[:], func(l lane) bool { return l.source != nil && l.source.peer == p })
}

func (dn *downloader) stallAt(l *lane) time.Duration {
	s := dn.s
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
func (dn *downloader) stalled(l *lane) bool {
	s := dn.s
	if l.source == nil || !s.passed(dn.stallAt(l)) {
		return false
	}
	p := l.source.peer
	overtaken := l.pull != 0 && s.now-s.replica.Since(p.known.Heard) > l.pulledAt+tuning.liveFor
	return overtaken || s.timedOutWith(p, dn.stallAt(l))
}

// download keeps each lane busy while anything is missing.
func (dn *downloader) download() {
	s := dn.s
	behind := s.anyPeer(s.mustFetchFrom)
	if !behind {
		s.replica.Contact.DropHints()
		dn.chunksHeldAt = 0
	}
	for kind := range lanes {
		l := &dn.lanes[kind]
		if l.source != nil && l.source.offer(kind) == nil {
			l.Spans = nil // Its offer has been withdrawn, so no answer would be taken.
		}
		if dn.stalled(l) {
			l.source.pace.Stalled(s.transferPatience())
			dn.preferLiveLinks(kind)
			if l.pull == 0 || !s.within(l.pulledAt, tuning.liveFor) {
				dn.racePaths(l.source)
			}
			dn.giveUp(kind)
		}
		if dn.awaitsAbsent(kind) && slices.ContainsFunc(dn.candidates(kind), func(src *source) bool { return !src.deposit && !dn.probablyGone(src) }) {
			dn.giveUp(kind)
		}
		sure := func(src *source) bool { return src.link != l.source.link && dn.doubt(src) == 0 }
		if l.source != nil && (dn.drips(l.source) || s.passed(dn.tardyAt(l)) && !s.full()) {
			if slices.ContainsFunc(dn.candidates(kind), sure) {
				dn.failLane(kind)
			} else {
				dn.racePaths(l.source)
			}
		}
		if l.source != nil && (s.replica.Self().Standing() == removed || !dn.hasMore(l.source.peer, kind)) {
			l.release()
		}
		if s.replica.Self().Standing() != removed && (kind == pageLane && behind || kind == chunkLane && len(s.replica.Stock.MissingChunks()) > 0) {
			dn.fill(kind)
		}
	}
	if dn.fetching() {
		dn.reviewDue = true // A refusal can release a lane before the next call.
		return
	}
	dn.trials = retry{}
	if len(dn.arrived) > 0 {
		s.sooner(&dn.keepAt, 0)
	} else if dn.partials != nil && !behind && len(s.replica.Stock.MissingChunks()) == 0 {
		dn.partials.Clear()
	}
	if dn.reviewDue {
		dn.reviewDue = false
		s.boxes.reviewBoxes(0)
	}
}

// awaitsAbsent reports whether a lane only waits for a peer that is probably gone. That must hold up nothing else.
func (dn *downloader) awaitsAbsent(kind int) bool {
	l := &dn.lanes[kind]
	return l.pull != 0 && dn.probablyGone(l.source) && dn.s.anyPeer(isHere)
}

// askAgain follows a peer's first greeting on a path. Ranges that were asked for there before it came are lost.
func (dn *downloader) askAgain(src *source) {
	for kind := range lanes {
		if l := &dn.lanes[kind]; l.source == src && l.pull == 0 {
			l.release()
		}
	}
}

// chunksWait reports whether chunks must leave the link to pages. In a busy vault a far device is always a few
// revisions behind, so after a while only a real backlog holds them up.
func (dn *downloader) chunksWait() bool {
	if !dn.pagesMove() {
		return false
	}
	if dn.chunksHeldAt == 0 {
		dn.chunksHeldAt = dn.s.now
	}
	size := 0
	for _, item := range dn.needed(dn.lanes[pageLane].source, pageLane) {
		size += int(item.Size)
	}
	return dn.s.within(dn.chunksHeldAt, tuning.holderWait) || size > tuning.briefTransfer
}

// pagesMove reports whether pages are being fetched. A pull to a peer that has already failed may never be answered.
func (dn *downloader) pagesMove() bool {
	l := &dn.lanes[pageLane]
	if l.source == nil || dn.awaitsAbsent(pageLane) {
		return false
	}
	failed := func(src *source) bool { return src.fails[pageLane] > 0 }
	return l.pull == 0 || l.gave || !slices.ContainsFunc(l.source.peer.sources, failed)
}

// giveUp ends a lane's requests for lack of progress, and notes them in case their answers still come.
func (dn *downloader) giveUp(kind int) {
	l := &dn.lanes[kind]
	dn.stalledSince = max(l.pulledAt, l.MovedAt)
	if p := l.source.peer; l.pull != 0 && !dn.s.within(p.pulls[kind].at, 2*tuning.maxPatience) {
		p.pulls[kind] = latePull{l.pull, l.pulledAt}
	} else if l.pull == 0 {
		l.source.gaveUpOn = l.Spans[0].At
	}
	dn.failLane(kind)
}

// hasMore reports whether a peer may have something for a lane.
func (dn *downloader) hasMore(p *peer, kind int) bool {
	s := dn.s
	if kind == chunkLane {
		return s.replica.Stock.MayHaveChunks(p.known)
	}
	awaitsSnapshot := (dn.lanes[chunkLane].source != nil || len(dn.arrived) > 0) && s.replica.Basis.AwaitsSnapshotOf(p.known)
	return s.mustFetchFrom(p) && !awaitsSnapshot
}

// fill asks the lane's source for more, or else the best that has anything.
func (dn *downloader) fill(kind int) {
	s := dn.s
	l := &dn.lanes[kind]
	if l.source != nil {
		dn.considerOthers(kind)
		if l.next != nil && l.pull == 0 && (dn.drips(l.source) || len(l.Spans) == 0 && dn.halfPage(kind) == nil) {
			// The link is the same, so the new source starts at the old one's pace.
			next := l.next
			dn.beforeTrial[kind] = l.source
			next.pace.Follow(&l.source.pace)
			*l = lane{source: next, trialAt: s.now + tuning.trialFor + s.transferPatience()}
		}
		if dn.ask(kind) {
			return
		}
		if l.pulled {
			dn.failPeer(kind)
		}
		l.release()
	}
	if kind == pageLane && s.boxes.awaitsBacklog() {
		return
	}
	sources := dn.candidates(kind)
	if i := slices.Index(sources, dn.beforeTrial[kind]); i > 0 && !dn.drips(sources[i]) {
		sources = slices.Concat(sources[i:i+1], sources[:i], sources[i+1:])
	}
	dn.beforeTrial[kind] = nil
	for _, src := range sources {
		*l = lane{source: src, trialAt: s.now + max(tuning.firstTrial, dn.trials.gap, 4*s.own.PeerDistance())}
		if dn.ask(kind) {
			return
		}
	}
	l.release()
}

// ask fills the window of a lane's source, and reports whether anything is then outstanding or waits its turn.
func (dn *downloader) ask(kind int) bool {
	l := &dn.lanes[kind]
	src := l.source
	if l.pull != 0 {
		return true
	}
	items := dn.needed(src, kind)
	urgentOnly := kind == chunkLane && dn.urgentChunksCanCome(src)
	if urgentOnly {
		items = dn.neededChunks(src.offer(kind), true)
		l.pulled = false // Having nothing urgent is no failure.
	}
	if l.next != nil {
		if items = dn.halfPage(kind); items == nil {
			return true
		}
	}
	if kind == chunkLane && len(items) > 0 && dn.chunksWait() {
		return true
	}
	for _, item := range items {
		for {
			next, room := l.Next(&src.pace, item, dn.partial().Size(item.ID), dn.s.now)
			if next.End <= next.Offset {
				break
			} else if !room {
				return true
			}
			l.Add(next)
			dn.askRange(src, kind, next)
		}
	}
	if len(l.Spans) > 0 {
		return true
	}
	if src.deposit || l.pulled || urgentOnly && !dn.mayGiveUrgent(src) || kind == chunkLane && len(dn.arrived) > 0 || kind == pageLane && dn.pullAt > dn.s.now {
		return false
	}
	dn.pull(kind)
	return true
}

// urgentChunksCanCome reports whether chunks that nobody waits for must make way for
// others. Those that no source has, as with a lost attachment, hold up nothing.
func (dn *downloader) urgentChunksCanCome(current *source) bool {
	return slices.ContainsFunc(dn.s.replica.Stock.MissingChunks(), dn.s.replica.Chunks().Deferred) &&
		(dn.mayGiveUrgent(current) || slices.ContainsFunc(dn.candidates(chunkLane), dn.mayGiveUrgent))
}

// mayGiveUrgent reports whether a source offers chunks that the owner waits for, or has yet to be asked for some.
func (dn *downloader) mayGiveUrgent(src *source) bool {
	s := dn.s
	p := src.peer
	unasked := func(h format.Hash) bool { return !s.replica.Chunks().Deferred(h) && !p.askedFor[h] }
	return !dn.probablyGone(src) && (len(dn.neededChunks(src.offer(chunkLane), true)) > 0 ||
		!src.deposit && s.replica.Stock.HasChunksFor(p.known) && slices.ContainsFunc(s.replica.Stock.MissingChunks(), unasked))
}

// drips reports whether a source is slower than any link, although this device's has room.
func (dn *downloader) drips(src *source) bool {
	return src.pace.Rate() != 0 && src.pace.Rate() < tuning.dripRate/2 && !src.pace.Rising(dn.s.now) && !dn.s.full()
}

// halfPage returns the page to finish before another source gets the lane. Unless that one has the same offer,
// it may cut its pages otherwise, and what has come of this one would then be wasted.
func (dn *downloader) halfPage(kind int) []format.Item {
	src, next := dn.lanes[kind].source, dn.lanes[kind].next
	if kind != pageLane || next.offer(kind) == src.offer(kind) {
		return nil
	}
	items := dn.needed(src, kind)
	if len(items) == 0 || dn.partial().Size(items[0].ID) == 0 || items[0].Size > format.PageSize/2 {
		return nil
	}
	return items[:1]
}

func (dn *downloader) needed(src *source, kind int) []format.Item {
	offer := src.offer(kind)
	switch {
	case offer == nil:
		return nil
	case kind == pageLane:
		return dn.s.x.NeededPages(offer)
	}
	return dn.neededChunks(offer, false)
}

func (dn *downloader) neededChunks(offer *exchange.Offer, urgent bool) []format.Item {
	if offer == nil {
		return nil
	}
	return slices.DeleteFunc(dn.s.x.NeededChunks(offer, urgent), func(item format.Item) bool {
		return slices.ContainsFunc(dn.arrived, func(a arrival) bool { return a.item.ID == item.ID })
	})
}

func (dn *downloader) partial() *chunks.Partials {
	if dn.partials == nil {
		dn.partials = dn.s.replica.LoadPartials()
	}
	return dn.partials
}

// pull asks a peer for what this device lacks. It answers with that if it is little, and otherwise with an offer.
func (dn *downloader) pull(kind int) {
	s := dn.s
	l, purpose := &dn.lanes[kind], format.Pull
	if kind == chunkLane {
		purpose = format.PullChunks
		l.source.peer.askedFor, l.source.lacked = map[format.Hash]bool{}, nil
		for _, h := range s.replica.Stock.MissingChunks() {
			l.source.peer.askedFor[h] = true
		}
	}
	p := l.source.peer
	letter := s.replica.Enclose(s.x.Letter(purpose), s.speaker.urgentActs(inReply, p), nil)
	l.pull, l.pulledAt, l.pulled, p.owedAck = letter.Serial, s.now, true, false
	p.offers[kind] = nil
	s.sendTo(dn.address(l.source, kind), s.seal(letter, nil, p.known))
}

// address returns where to send a request. After a failure the peer may be on another connection.
func (dn *downloader) address(src *source, kind int) contact {
	if src.fails[kind] > 0 || dn.s.copied(src.peer) {
		return contact{link: src.link}
	}
	return src.contact
}

func (dn *downloader) askRange(src *source, kind int, r gauge.Span) {
	s := dn.s
	if src.deposit {
		src.pace.Reached(src.link.rtt)
		s.send(src.link, src.offer(kind).Fetch(r.ID, r.Offset, r.End-r.Offset))
		return
	}
	src.pace.Reached(cmp.Or(src.peer.trip.Least(s.now), s.peerTrip.Least(s.now)))
	request := format.Range{ID: r.ID, Offset: uint32(r.Offset), Length: uint32(r.End - r.Offset), Rate: uint32(min(src.peer.rate(), math.MaxInt32))}
	request.Brief = !src.peer.metQueue()
	request.Idle = s.within(src.peer.idleAt, tuning.liveFor)
	s.sendTo(dn.address(src, kind), s.x.RangeRequest(src.peer.known, request))
}

// takeOffer takes the answer to a pull, or an offer that came with the answer to a greeting.
func (dn *downloader) takeOffer(p *peer, m mail) {
	s := dn.s
	kind := slices.IndexFunc(dn.lanes[:], func(l lane) bool { return l.pull != 0 && l.pull == m.Serial && l.source.peer == p })
	if m.Purpose != format.Answer {
		if dn.lanes[pageLane].source == nil && m.Stated != nil && m.Stated.Counter == p.known.Stated.Counter {
			p.offers[pageLane] = exchange.NewOffer(m.Mail)
		}
		return
	}
	if kind < 0 {
		dn.takeLateOffer(p, m)
		return
	}
	l := &dn.lanes[kind]
	progress := s.replica.Contact.NoteRepeats(m.Mail) || m.Progress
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
		dn.succeed(l.source, kind)
	}
}

// takeLateOffer keeps the answer to a pull that was given up. Otherwise a device whose answers are all late would never get on.
func (dn *downloader) takeLateOffer(p *peer, m mail) {
	s := dn.s
	for kind, pull := range p.pulls {
		if m.Serial < pull.serial || pull.at == 0 || len(m.Offer) > 0 && laneOf(m.Offer[0]) != kind {
			continue
		}
		s.answeredLate(pull.at)
		s.noteFull(p, m)
		s.replica.Contact.NoteRepeats(m.Mail)
		if p.pulls[kind].at = 0; m.Offer != nil && p.offers[kind] == nil {
			p.offers[kind] = exchange.NewOffer(m.Mail)
			s.heardOn(p, m.contact).retry[kind].at = 0
			if l := &dn.lanes[kind]; l.source != nil && l.source.peer == p {
				l.pull = 0 // The second request need not be waited for.
			}
		}
	}
}

// takePiece takes a range of an item. A small piece overtakes larger ones on its way, so pieces wait here for
// those that were asked for before them. It reports whether the piece was of use, and so no replay.
func (dn *downloader) takePiece(src *source, piece *format.Piece) (used bool) {
	s := dn.s
	for kind := range lanes {
		item, offered := src.offer(kind).Item(piece.ID)
		if !offered || laneOf(item) != kind {
			continue
		}
		l, offset := &dn.lanes[kind], int(piece.Offset)
		asked := slices.IndexFunc(l.Spans, func(r gauge.Span) bool { return r.ID == piece.ID && r.Offset == offset })
		if asked >= 0 && l.source == src && offset+len(piece.Data) == l.Spans[asked].End {
			l.Spans[asked].Data, used = piece.Data, true
		} else {
			if src.gaveUpOn != 0 && len(piece.Data) > 0 {
				src.link.failedAt[kind] = s.now // A path that is still late goes after those that failed longer ago.
			}
			// One that is short, or comes after its source was given up, is still of use.
			if used = dn.addPiece(src, kind, item, offset, piece.Data); used && src.gaveUpOn != 0 {
				s.answeredLate(src.gaveUpOn)
				src.pace.Late(s.now-src.gaveUpOn, s.now)
				src.gaveUpOn, src.fails[kind] = 0, min(src.fails[kind], 1)
			}
			if asked >= 0 && l.source == src {
				dn.takeRefusal(src, kind, piece)
			}
		}
		dn.takeInOrder(kind)
	}
	return used
}

func (dn *downloader) takeInOrder(kind int) {
	s := dn.s
	for l := &dn.lanes[kind]; len(l.Spans) > 0 && l.Spans[0].Data != nil; {
		src, oldest := l.source, l.Spans[0]
		src.pace.SetCrowded(s.narrow() && s.full() || !src.deposit && src.peer.fullUntil > s.now)
		l.Answered(&src.pace, s.ArrivedAt())
		l.gave = true
		if !src.deposit {
			s.spoke(src.peer, src.contact)
		}
		if item, offered := src.offer(kind).Item(oldest.ID); offered {
			dn.addPiece(src, kind, item, oldest.Offset, oldest.Data)
		}
	}
}

// addPiece reports whether bytes continue an item that is needed, and takes the item in once it is whole.
func (dn *downloader) addPiece(src *source, kind int, item format.Item, offset int, data []byte) bool {
	end := offset + len(data)
	aligned := end == int(item.Size) || end < int(item.Size) && end%exchange.Segment == 0
	needed := slices.ContainsFunc(dn.needed(src, kind), func(o format.Item) bool { return o.ID == item.ID })
	if !aligned || !needed || !dn.partial().Add(item.ID, offset, data) {
		return false
	}
	dn.s.sooner(&dn.keepAt, tuning.keepWithin)
	if end == int(item.Size) {
		dn.takeItem(src, kind, item, dn.partial().Remove(item.ID))
	}
	return true
}

// takeRefusal follows a piece that is short or empty.
func (dn *downloader) takeRefusal(src *source, kind int, piece *format.Piece) {
	s := dn.s
	l, p := &dn.lanes[kind], src.peer
	switch {
	case piece.Busy:
		s.spoke(p, src.contact)
		p.busyUntil = s.now + tuning.liveFor
		s.timePath(src.link, s.now-l.Spans[0].At)
		// If a server has been slow, the peer may have taken that for a queue of its own.
		idle := s.within(l.Spans[0].At, gauge.LateAfter/2) && slices.ContainsFunc(p.sources, dn.drips)
		if idle && src.offer(kind).Size() <= tuning.briefTransfer && s.throttle(&p.idleAt, 2*tuning.liveFor) {
			p.busyUntil, src.fails[kind], l.Spans = 0, 0, nil
			return
		}
		l.release()
	case src.deposit && kind == chunkLane:
		src.offer(kind).Pass(piece.ID)
		l.Drop(piece.ID)
	case src.deposit:
		dn.failLane(kind)
	case !s.copied(p): // Another copy may have it.
		p.offers[kind] = nil
		dn.failPeer(kind)
	}
}

func (dn *downloader) takeItem(src *source, kind int, item format.Item, data []byte) {
	s := dn.s
	if l := &dn.lanes[kind]; l.source != src {
		l.Drop(item.ID)
	}
	if kind == chunkLane {
		dn.arrived = append(dn.arrived, arrival{item, data, src})
		if item.Kind == format.PackItem {
			src.offer(kind).Pass(item.ID) // Whatever of it is not stored would not be the next time.
		}
		dn.lanes[kind].pulled = false
		return
	}
	offer := src.offer(kind)
	page, err := s.x.ReadPage(src.peer.known, item.ID, data)
	if err != nil {
		dn.rejectItem(src, err)
		return
	}
	m := mail{page, src.contact}
	if !s.vet(m) || s.read(m) == nil {
		offer.Pass(item.ID)
		return
	}
	offer.Read(item.ID, page)
	if s.replica.Contact.NoteRepeats(page) || page.Progress {
		dn.succeed(src, kind)
	}
	if page.Progress {
		s.speaker.announce = s.speaker.announce || !src.deposit // Peers that wait for their turn can get it from here.
		// Other peers made their offers for what this device held before.
		for _, p := range s.peersThat(func(p *peer) bool { return p != src.peer || src.deposit }) {
			p.offers[pageLane] = nil
		}
	}
	if page.Skipped && !src.deposit && dn.lanes[kind].source == src {
		src.peer.offers[kind], dn.lanes[kind].Spans = nil, nil // The later pages build on this one.
	}
}

// rejectItem follows a whole item that is bad. Peers have sealed each of its pieces, so no server is to blame,
// and the source that finished it may not have sent them all.
func (dn *downloader) rejectItem(src *source, err error) {
	dn.s.reject(nil, fmt.Errorf("%w, whose last piece came from %q", err, src.peer.known.Name))
	dn.failSource(src)
}

// keepArrivals stores the chunks that have come, and what has come of other items.
func (dn *downloader) keepArrivals() {
	s := dn.s
	size := 0
	for _, a := range dn.arrived {
		size += len(a.data)
	}
	drained := len(dn.arrived) > 0 && len(dn.lanes[chunkLane].Spans) == 0
	if !s.passed(dn.keepAt) && size < tuning.keepBytes && !drained {
		return
	}
	for _, a := range dn.arrived {
		if taken, bad := s.x.TakeItem(a.item, a.data); taken {
			dn.succeed(a.from, chunkLane)
			dn.progressed(a.from.peer)
		} else if bad {
			dn.rejectItem(a.from, errChunk)
		}
	}
	dn.arrived = nil
	if s.passed(dn.keepAt) {
		dn.keepAt = 0
		dn.partial().Save()
	}
}

// progressed notes that something new has come from a peer.
func (dn *downloader) progressed(p *peer) {
	dn.retrySources()
	dn.reviewDue, p.owedAck = true, true
	if p.presence != here {
		dn.s.boxes.waitsForNews(p)
	}
}
