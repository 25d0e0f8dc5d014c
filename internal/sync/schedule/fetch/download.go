// Package fetch gets what a device lacks. It chooses a source for pages and one for chunks, keeps their windows full,
// and turns to another when one stalls or drips. Its requests go to the link table, and whole pages to a PageReader.
package fetch

import (
	"cmp"
	"math"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/replica"
)

// Downloader fetches what this device lacks.
type Downloader struct {
	clock   *clock.Clock
	links   *link.Table
	peers   *peer.Table
	replica *replica.Replica
	x       *exchange.Exchange

	// Paused says that what is missing is on its way by other means.
	Paused bool

	lanes    [link.Lanes]lane
	partials *local.PartialChunks // nil until needed
	// Whole chunks gather in memory, so that an attachment costs few writes. They and partials are stored at KeepAt.
	arrived      []arrival
	KeepAt       time.Duration
	trials       clock.Retry
	scouting     scouting
	searches     [link.Lanes]search
	stalledSince time.Duration // when the request left that was last given up
	// beforeTrial is the source that gave way to a trial, and goes on if that fails.
	beforeTrial [link.Lanes]*peer.Source
	PullAt      time.Duration // before which no peer is asked for pages, since the answers to a greeting may bring them
	// chunksHeldAt is when chunks first waited for pages, since this device was last level with its peers.
	chunksHeldAt time.Duration
	reviewDue    bool // something has come, or a fetch has held up deposits, since the mailboxes were last considered
}

// New returns a downloader with both lanes free.
func New(c *clock.Clock, links *link.Table, peers *peer.Table, r *replica.Replica, x *exchange.Exchange) *Downloader {
	return &Downloader{clock: c, links: links, peers: peers, replica: r, x: x}
}

type lane struct {
	source *peer.Source
	gauge.Flight
	// pull is the serial of the request for an offer, while that is outstanding.
	pull     uint64
	pulledAt time.Duration
	pulled   bool // the source has been asked for an offer since it last gave anything
	gave     bool // it has given something since it got the lane
	// At trialAt another source may be tried. It is next, once all that is in flight has come.
	trialAt time.Duration
	next    *peer.Source
}

func laneOf(item format.Item) int {
	if item.HoldsChunks() {
		return link.ChunkLane
	}
	return link.PageLane
}

func (l *lane) release() { *l = lane{} }

// tardyAt returns when a lane has waited so long for an answer that a prompt path is worth looking for.
// Slow servers stretch every other wait, though one of them may be prompt again.
func (dn *Downloader) tardyAt(l *lane) time.Duration {
	wait := max(tuning.MaxStall/2, 3*dn.links.Own.PeerDistance())
	if l.pull != 0 {
		return l.pulledAt + wait
	}
	if len(l.Spans) > 0 {
		return l.MovedAt + wait
	}
	return 0
}

// Deadlines returns when a lane must be looked at again.
func (dn *Downloader) Deadlines(kind int) (stall, trial, tardy time.Duration) {
	l := &dn.lanes[kind]
	return dn.stallAt(l), l.trialAt, dn.tardyAt(l)
}

// LoseLink ends the transfers by a link that has closed.
func (dn *Downloader) LoseLink(l *link.Link) {
	for i := range dn.lanes {
		if lane := &dn.lanes[i]; lane.source != nil && lane.source.Link == l {
			lane.release()
		}
	}
}

// KeepOnly ends the transfers from devices that are no longer peers.
func (dn *Downloader) KeepOnly(peers []*peer.Peer) {
	for i := range dn.lanes {
		if l := &dn.lanes[i]; l.source != nil && !slices.Contains(peers, l.source.Peer) {
			l.release()
		}
	}
}

// Uses reports whether a lane has a source.
func (dn *Downloader) Uses(kind int) bool { return dn.lanes[kind].source != nil }

// Fetching reports whether either lane has a source.
func (dn *Downloader) Fetching() bool {
	return dn.lanes[link.PageLane].source != nil || dn.lanes[link.ChunkLane].source != nil
}

// FetchingFrom reports whether a lane's source is a peer, or its deposit.
func (dn *Downloader) FetchingFrom(p *peer.Peer) bool {
	return slices.ContainsFunc(dn.lanes[:], func(l lane) bool { return l.source != nil && l.source.Peer == p })
}

// FetchingBy reports whether a lane's source is on a link.
func (dn *Downloader) FetchingBy(by *link.Link) bool {
	return slices.ContainsFunc(dn.lanes[:], func(l lane) bool { return l.source != nil && l.source.Link == by })
}

func (dn *Downloader) stallAt(l *lane) time.Duration {
	switch {
	case l.source == nil:
		return 0
	case l.pull != 0 && (!l.source.Heard || l.source.Outlived) && dn.clock.Within(l.source.Peer.SpokeAt, tuning.PresentGap) && !dn.links.Narrow():
		// It has lately spoken, and never here, so this path is only a guess.
		return l.pulledAt + min(l.source.Pace.Wait(dn.links.Patience()), tuning.LiveFor/2)
	case l.pull != 0 && l.source.Link.HeardAt <= l.pulledAt && l.source.Peer.SpokeAt > l.pulledAt:
		// The peer is speaking elsewhere, so it is not the one that is slow.
		// A silent mailbox stretches patience, and a late answer is still of use.
		return l.pulledAt + l.source.Pace.Wait(min(dn.links.Patience(), tuning.LiveFor))
	case l.pull != 0:
		// The answer may carry a few revisions, behind a window of chunks.
		return l.pulledAt + l.source.Pace.Wait(max(dn.links.TransferPatience(), min(l.source.Peer.ReplyTime, tuning.MaxStall/2)))
	}
	patience := dn.links.TransferPatience()
	if !l.source.Deposit {
		patience = max(patience, tuning.LiveFor/2, 2*min(dn.links.PeerTrip.Least(dn.clock.Now), tuning.MaxStall/4)) // The peer's own link may have a second's worth queued.
	}
	return l.StallAt(&l.source.Pace, patience)
}

// stalled reports whether a lane has waited in vain. A full link at either end excuses
// that, unless the peer has answered something that was sent well after the request.
func (dn *Downloader) stalled(l *lane) bool {
	if l.source == nil || !dn.clock.Passed(dn.stallAt(l)) {
		return false
	}
	p := l.source.Peer
	overtaken := l.pull != 0 && dn.clock.Now-dn.replica.Since(p.Known.Heard) > l.pulledAt+tuning.LiveFor
	return overtaken || dn.peers.TimedOutWith(p, dn.stallAt(l))
}

// Download keeps each lane busy while anything is missing.
func (dn *Downloader) Download() {
	if dn.Paused {
		return
	}
	behind := dn.peers.Any(dn.peers.MustFetchFrom)
	if !behind {
		dn.replica.Branches.DropHints()
		dn.chunksHeldAt = 0
	}
	for kind := range link.Lanes {
		l := &dn.lanes[kind]
		if l.source != nil && l.source.Offer(kind) == nil {
			l.Spans = nil // Its offer has been withdrawn, so no answer would be taken.
		}
		if dn.stalled(l) {
			l.source.Pace.Stalled(dn.links.TransferPatience())
			dn.preferLiveLinks(kind)
			dn.noteDry(kind, max(l.pulledAt, l.MovedAt))
			if l.pull == 0 || !dn.clock.Within(l.pulledAt, tuning.LiveFor) {
				dn.racePaths(l)
			}
			dn.giveUp(kind)
		}
		if dn.awaitsAbsent(kind) && slices.ContainsFunc(dn.candidates(kind), func(src *peer.Source) bool { return !src.Deposit && !dn.probablyGone(src) }) {
			dn.giveUp(kind)
		}
		sure := func(src *peer.Source) bool { return src.Link != l.source.Link && dn.doubt(src) == 0 }
		if l.source != nil && (dn.drips(l.source) || dn.clock.Passed(dn.tardyAt(l)) && !dn.links.Full()) {
			dn.noteDry(kind, max(l.pulledAt, l.MovedAt))
			if slices.ContainsFunc(dn.candidates(kind), sure) {
				dn.failLane(kind)
			} else {
				dn.racePaths(l)
			}
		}
		if l.source != nil && (dn.replica.Self().Standing() == membership.Removed || !dn.hasMore(l.source.Peer, kind)) {
			l.release()
		}
		if dn.replica.Self().Standing() != membership.Removed && (kind == link.PageLane && behind || kind == link.ChunkLane && len(dn.replica.Wanted.MissingChunks()) > 0) {
			dn.fill(kind)
			dn.searchPaths(kind)
		} else {
			dn.searches[kind] = search{}
		}
	}
	if dn.Fetching() {
		dn.reviewDue = true // A refusal can release a lane before the next call.
		return
	}
	dn.trials, dn.scouting = clock.Retry{}, scouting{}
	if len(dn.arrived) > 0 {
		dn.clock.Sooner(&dn.KeepAt, 0)
	} else if dn.partials != nil && !behind && len(dn.replica.Wanted.MissingChunks()) == 0 {
		dn.partials.Clear()
	}
	if dn.reviewDue {
		dn.reviewDue = false
		dn.links.ReviewBoxes(0)
	}
}

// awaitsAbsent reports whether a lane only waits for a peer that is probably gone. That must hold up nothing else.
func (dn *Downloader) awaitsAbsent(kind int) bool {
	l := &dn.lanes[kind]
	return l.pull != 0 && dn.probablyGone(l.source) && dn.peers.Any(peer.IsHere)
}

// AskAgain follows a peer's first greeting on a path. Ranges that were asked for there before it came are lost.
func (dn *Downloader) AskAgain(src *peer.Source) {
	for kind := range link.Lanes {
		if l := &dn.lanes[kind]; l.source == src && l.pull == 0 {
			l.release()
		}
	}
}

// chunksWait reports whether chunks must leave the link to pages. In a busy vault a far device is always a few
// revisions behind, so after a while only a real backlog holds them up.
func (dn *Downloader) chunksWait() bool {
	if !dn.pagesMove() {
		return false
	}
	if dn.chunksHeldAt == 0 {
		dn.chunksHeldAt = dn.clock.Now
	}
	size := 0
	for _, item := range dn.needed(dn.lanes[link.PageLane].source, link.PageLane) {
		size += int(item.Size)
	}
	return dn.clock.Within(dn.chunksHeldAt, tuning.HolderWait) || size > tuning.BriefTransfer
}

// pagesMove reports whether pages are being fetched. A pull to a peer that has already failed may never be answered.
func (dn *Downloader) pagesMove() bool {
	l := &dn.lanes[link.PageLane]
	if l.source == nil || dn.awaitsAbsent(link.PageLane) {
		return false
	}
	failed := func(src *peer.Source) bool { return src.Fails[link.PageLane] > 0 }
	return l.pull == 0 || l.gave || !slices.ContainsFunc(l.source.Peer.Sources, failed)
}

// giveUp ends a lane's requests for lack of progress, and notes them in case their answers still come.
func (dn *Downloader) giveUp(kind int) {
	l := &dn.lanes[kind]
	dn.stalledSince = max(l.pulledAt, l.MovedAt)
	if p := l.source.Peer; l.pull != 0 && !dn.clock.Within(p.Pulls[kind].At, 2*tuning.MaxPatience) {
		p.Pulls[kind] = peer.LatePull{Serial: l.pull, At: l.pulledAt}
	} else if l.pull == 0 {
		l.source.GaveUpOn = l.Spans[0].At
	}
	dn.failLane(kind)
}

// hasMore reports whether a peer may have something for a lane.
func (dn *Downloader) hasMore(p *peer.Peer, kind int) bool {
	if kind == link.ChunkLane {
		return dn.replica.Wanted.MayHaveChunks(p.Known)
	}
	awaitsSnapshot := (dn.lanes[link.ChunkLane].source != nil || len(dn.arrived) > 0) && dn.replica.Basis.AwaitsSnapshotOf(p.Known)
	return dn.peers.MustFetchFrom(p) && !awaitsSnapshot
}

// fill asks the lane's source for more, or else the best that has anything.
func (dn *Downloader) fill(kind int) {
	l := &dn.lanes[kind]
	if l.source != nil {
		dn.considerOthers(kind)
		if l.next != nil && l.pull == 0 && (dn.drips(l.source) || len(l.Spans) == 0 && dn.halfPage(kind) == nil) {
			// The link is the same, so the new source starts at the old one's pace.
			next := l.next
			dn.beforeTrial[kind] = l.source
			next.Pace.Follow(&l.source.Pace)
			*l = lane{source: next, trialAt: dn.clock.Now + tuning.TrialFor + dn.links.TransferPatience()}
		}
		if dn.ask(kind) {
			return
		}
		if l.pulled {
			dn.failPeer(kind)
		}
		l.release()
	}
	if kind == link.PageLane && dn.links.AwaitsBacklog() {
		return
	}
	sources := dn.candidates(kind)
	if i := slices.Index(sources, dn.beforeTrial[kind]); i > 0 && !dn.drips(sources[i]) {
		sources = slices.Concat(sources[i:i+1], sources[:i], sources[i+1:])
	}
	dn.beforeTrial[kind] = nil
	for _, src := range sources {
		*l = lane{source: src, trialAt: dn.clock.Now + max(tuning.FirstTrial, dn.trials.Gap, 4*dn.links.Own.PeerDistance())}
		if dn.ask(kind) {
			return
		}
	}
	l.release()
}

// ask fills the window of a lane's source, and reports whether anything is then outstanding or waits its turn.
func (dn *Downloader) ask(kind int) bool {
	l := &dn.lanes[kind]
	src := l.source
	if l.pull != 0 {
		return true
	}
	items := dn.needed(src, kind)
	urgentOnly := kind == link.ChunkLane && dn.urgentChunksCanCome(src)
	if urgentOnly {
		items = dn.neededChunks(src.Offer(kind), true)
		l.pulled = false // Having nothing urgent is no failure.
	}
	if l.next != nil {
		if items = dn.halfPage(kind); items == nil {
			return true
		}
	}
	if kind == link.ChunkLane && len(items) > 0 && dn.chunksWait() {
		return true
	}
	for _, item := range items {
		for {
			next, room := l.Next(&src.Pace, item, dn.partial().Size(item.ID), dn.clock.Now)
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
	if src.Deposit || l.pulled || urgentOnly && !dn.mayGiveUrgent(src) || kind == link.ChunkLane && len(dn.arrived) > 0 || kind == link.PageLane && dn.PullAt > dn.clock.Now {
		return false
	}
	dn.pull(kind)
	return true
}

// urgentChunksCanCome reports whether chunks that nobody waits for must make way for
// others. Those that no source has, as with a lost attachment, hold up nothing.
func (dn *Downloader) urgentChunksCanCome(current *peer.Source) bool {
	return slices.ContainsFunc(dn.replica.Wanted.MissingChunks(), dn.replica.Chunks.Deferred) &&
		(dn.mayGiveUrgent(current) || slices.ContainsFunc(dn.candidates(link.ChunkLane), dn.mayGiveUrgent))
}

// mayGiveUrgent reports whether a source offers chunks that the owner waits for, or has yet to be asked for some.
func (dn *Downloader) mayGiveUrgent(src *peer.Source) bool {
	p := src.Peer
	unasked := func(h format.Hash) bool { return !dn.replica.Chunks.Deferred(h) && !p.AskedFor[h] }
	return !dn.probablyGone(src) && (len(dn.neededChunks(src.Offer(link.ChunkLane), true)) > 0 ||
		!src.Deposit && dn.replica.Wanted.HasChunksFor(p.Known) && slices.ContainsFunc(dn.replica.Wanted.MissingChunks(), unasked))
}

// drips reports whether a source is slower than any link, although this device's has room.
func (dn *Downloader) drips(src *peer.Source) bool {
	return src.Pace.Rate() != 0 && src.Pace.Rate() < tuning.DripRate/2 && !src.Pace.Rising(dn.clock.Now) && !dn.links.Full()
}

// halfPage returns the page to finish before another source gets the lane. Unless that one has the same offer,
// it may cut its pages otherwise, and what has come of this one would then be wasted.
func (dn *Downloader) halfPage(kind int) []format.Item {
	src, next := dn.lanes[kind].source, dn.lanes[kind].next
	if kind != link.PageLane || next.Offer(kind) == src.Offer(kind) {
		return nil
	}
	items := dn.needed(src, kind)
	if len(items) == 0 || dn.partial().Size(items[0].ID) == 0 || items[0].Size > format.PageSize/2 {
		return nil
	}
	return items[:1]
}

func (dn *Downloader) needed(src *peer.Source, kind int) []format.Item {
	offer := src.Offer(kind)
	switch {
	case offer == nil:
		return nil
	case kind == link.PageLane:
		return dn.x.NeededPages(offer)
	}
	return dn.neededChunks(offer, false)
}

func (dn *Downloader) neededChunks(offer *exchange.Offer, urgent bool) []format.Item {
	if offer == nil {
		return nil
	}
	return slices.DeleteFunc(dn.x.NeededChunks(offer, urgent), func(item format.Item) bool {
		return slices.ContainsFunc(dn.arrived, func(a arrival) bool { return a.item.ID == item.ID })
	})
}

func (dn *Downloader) partial() *local.PartialChunks {
	if dn.partials == nil {
		dn.partials = dn.replica.Chunks.LoadPartials()
	}
	return dn.partials
}

// pull asks a peer for what this device lacks. It answers with that if it is little, and otherwise with an offer.
func (dn *Downloader) pull(kind int) {
	l := &dn.lanes[kind]
	if kind == link.ChunkLane {
		l.source.Lacked = nil
	}
	l.source.Peer.Offers[kind] = nil
	l.pull, l.pulledAt, l.pulled = dn.sendPull(l.source.Peer, dn.address(l.source, kind), kind), dn.clock.Now, true
}

// sendPull returns the serial of the request.
func (dn *Downloader) sendPull(p *peer.Peer, to link.Contact, kind int) uint64 {
	purpose := format.Pull
	if kind == link.ChunkLane {
		purpose, p.AskedFor = format.PullChunks, map[format.Hash]bool{}
		for _, h := range dn.replica.Wanted.MissingChunks() {
			p.AskedFor[h] = true
		}
	}
	letter := dn.replica.Enclose(dn.x.Letter(purpose), dn.peers.UrgentActs(peer.InReply, p), nil)
	if kind == link.ChunkLane {
		letter.Lacks = dn.replica.Offers.LacksIn(p.Stretch)
	}
	p.OwedAck = false
	dn.links.SendTo(to, dn.peers.Seal(letter, nil, p.Known))
	return letter.Serial
}

// address returns where to send a request. After a failure the peer may be on another connection.
func (dn *Downloader) address(src *peer.Source, kind int) link.Contact {
	if src.Fails[kind] > 0 || dn.peers.Copied(src.Peer) {
		return link.Contact{Link: src.Link}
	}
	return src.Contact
}

func (dn *Downloader) askRange(src *peer.Source, kind int, r gauge.Span) {
	if src.Deposit {
		src.Pace.Reached(src.Link.RTT)
		dn.links.Send(src.Link, src.Offer(kind).Fetch(r.ID, r.Offset, r.End-r.Offset))
		return
	}
	dn.askPeer(src, dn.address(src, kind), r)
}

func (dn *Downloader) askPeer(src *peer.Source, to link.Contact, r gauge.Span) {
	src.Pace.Reached(cmp.Or(src.Peer.Trip.Least(dn.clock.Now), dn.links.PeerTrip.Least(dn.clock.Now)))
	request := format.Range{ID: r.ID, Offset: uint32(r.Offset), Length: uint32(r.End - r.Offset), Rate: uint32(min(src.Peer.Rate(), math.MaxInt32))}
	request.Brief = !src.Peer.MetQueue()
	request.Idle = dn.clock.Within(src.Peer.IdleAt, tuning.LiveFor)
	dn.links.SendTo(to, dn.x.RangeRequest(src.Peer.Known, request))
}
