package fetch

import (
	"cmp"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A path is judged by what it delivers. A greeting or a head shows only that small messages pass, and a lane's timeouts grow
// with every late answer. So a lane that has failed and gets nothing sends one probe by each open path in turn, at a pace that
// lateness does not change. The first path to deliver gets the lane. See journal/paths-are-judged-by-delivery.md.

const (
	// A search begins once a lane has had nothing for searchAfter. Without proof that answers are lost, it has searchLateAfter.
	searchAfter, searchLateAfter = 2 * time.Second, 8 * time.Second
	// probeGap parts two probes. With eleven servers, a search is then over in a few seconds.
	// Without that proof, each probe has the time that it would take on the slowest link.
	probeGap = 250 * time.Millisecond
	// starveAfter is how long the open paths then have, before further servers are opened.
	starveAfter = 3 * time.Second
)

// search is a lane's drought. The zero search is none.
type search struct {
	since    time.Duration // when the first request left that has brought nothing
	lastAt   time.Duration // when the lane last failed, or had something
	deniedBy []*link.Link  // the mailboxes that have said that they lack a part, which is not lateness
	nextAt   time.Duration // of the next probe
	starved  bool          // every open path has had its turn
	idle     bool          // a peer has said `busy` in vain, so later probes say `idle`
	wonAt    time.Duration // when a probe was last delivered
	lost     bool          // there is proof that no queue holds the answer
	raced    bool          // a peer has been greeted, to get that proof
	// A pass asks each path once. The present one began at passAt, and once it has asked all, it lasts until passEnds.
	passAt, passEnds time.Duration
	passes           int
}

// noteDry follows a request that has brought nothing.
func (dn *Downloader) noteDry(kind int, askedAt time.Duration) {
	s := &dn.searches[kind]
	s.since, s.lastAt = cmp.Or(s.since, askedAt), dn.clock.Now
}

// noteDenied follows a mailbox's word that it lacks a part which a head there lists.
func (dn *Downloader) noteDenied(kind int) {
	l, s := &dn.lanes[kind], &dn.searches[kind]
	if !slices.Contains(s.deniedBy, l.source.Link) {
		s.deniedBy = append(s.deniedBy, l.source.Link)
	}
	// An attachment is listed before it is uploaded, but in one mailbox at a time.
	if kind == link.PageLane || len(s.deniedBy) > 1 {
		dn.noteDry(kind, l.Spans[0].At)
		s.lost = s.lost || dn.clock.Within(l.Spans[0].At, dn.promptWithin())
	}
}

// noteFed ends a drought. The further servers stay in use until nothing is missing, since one of them may be what delivers.
func (dn *Downloader) noteFed(kind int) {
	s := &dn.searches[kind]
	*s = search{starved: s.starved, wonAt: s.wonAt, lastAt: dn.clock.Now}
}

// Starved reports whether every open path has been asked for something that this device lacks, and none has delivered it.
func (dn *Downloader) Starved() bool {
	return slices.ContainsFunc(dn.searches[:], func(s search) bool { return s.starved })
}

// slow reports whether the link at either end explains a late answer.
func (dn *Downloader) slow() bool {
	return dn.links.Narrow() && dn.links.Full() || dn.peers.Any(func(p *peer.Peer) bool { return p.FullUntil > dn.clock.Now })
}

// noteLoss looks for proof that what a lane waits for is lost, and not late: a peer has promptly echoed a statement
// that was made after the request. That echo would have waited in any queue, on either link or for either processor.
func (dn *Downloader) noteLoss(kind int) {
	s := &dn.searches[kind]
	s.lost = s.lost || dn.peers.Any(func(p *peer.Peer) bool {
		statedAt := dn.clock.Now - dn.replica.Since(p.Known.Heard)
		return dn.hasMore(p, kind) && statedAt > s.since && p.EchoedAt-statedAt < dn.promptWithin() && p.EchoedAt > s.since
	})
}

func (dn *Downloader) promptWithin() time.Duration {
	return gauge.LateAfter/2 + dn.links.Own.PeerDistance()
}

// searchAt returns when a lane's probes begin.
func (dn *Downloader) searchAt(kind int) time.Duration {
	s := &dn.searches[kind]
	if !s.lost {
		return s.since + searchLateAfter
	}
	return s.since + max(searchAfter, 4*dn.links.Own.PeerDistance())
}

// SearchDeadlines returns when a lane's search must be looked at again.
func (dn *Downloader) SearchDeadlines(kind int) []time.Duration {
	s := &dn.searches[kind]
	if s.since == 0 {
		return nil
	}
	from := dn.searchAt(kind)
	return []time.Duration{s.since + searchAfter, from, from + starveAfter, s.nextAt, s.passEnds}
}

// searchPaths sends the probes that are due. A timer that runs late sends several, so that the search ends in time.
func (dn *Downloader) searchPaths(kind int) {
	s := &dn.searches[kind]
	if s.lastAt != 0 && !dn.clock.Within(s.lastAt, tuning.CallSilent) {
		*s = search{} // Every source has been given up. The peer's next word begins another search.
	}
	if s.since == 0 {
		return
	}
	if dn.links.Narrow() && dn.links.Full() {
		s.since = dn.clock.Now // Something is coming, and a probe would only queue behind it.
	}
	dn.noteLoss(kind)
	if l := &dn.lanes[kind]; !s.lost && !s.raced && l.source != nil && !dn.clock.Within(s.since, searchAfter) {
		s.raced = true
		dn.racePaths(l)
	}
	ways := dn.ways(kind)
	// A short visit does not outlast the wait, and has to tell the author now.
	s.starved = s.starved || s.deniedBy != nil && !slices.ContainsFunc(ways, func(src *peer.Source) bool { return src.Fails[kind] == 0 })
	from := dn.searchAt(kind)
	if !dn.clock.Passed(from) {
		return
	}
	s.starved = s.starved || dn.clock.Passed(from+starveAfter) && len(ways) > 0
	if s.nextAt = max(s.nextAt, from, dn.clock.Now-dn.clock.Lag()); dn.clock.Passed(s.passEnds) {
		s.passAt, s.passEnds, s.passes = dn.clock.Now, 0, s.passes+1
		ways = dn.ways(kind)
	}
	unasked := func(src *peer.Source) bool { return src.Probes[kind].At < max(s.since, s.passAt) }
	// A probe that only drew an offer or a refusal has not tried its path.
	untried := func(src *peer.Source) bool {
		return src.Probes[kind].Refused || src.Probes[kind].Serial != 0 && len(dn.needed(src, kind)) > 0
	}
	for _, due := range []func(*peer.Source) bool{unasked, untried} {
		for _, src := range ways {
			if !due(src) || src == dn.lanes[kind].source {
				continue
			}
			if s.nextAt > dn.clock.Now {
				return
			}
			dn.probe(src, kind)
			if s.nextAt += probeGap; !s.lost {
				s.nextAt = dn.clock.Now + gauge.SlowestTime(scoutSize)
			}
		}
	}
	// Passes come ever more rarely, and soon enough for the 30 seconds if a path has healed.
	s.passEnds = cmp.Or(s.passEnds, dn.clock.Now+min(max((dn.clock.Now-from)/2, tuning.LiveFor), tuning.AwayGap/2))
}

// ways returns the open paths to what a lane needs: a deposit in each mailbox, and each link to one peer that has lately spoken.
// Each pass takes another such peer. The paths that have not failed come first.
func (dn *Downloader) ways(kind int) (ways []*peer.Source) {
	var holders []*peer.Peer
	for _, p := range dn.peers.All {
		if !dn.hasMore(p, kind) || kind == link.ChunkLane && !dn.replica.Wanted.HasChunksFor(p.Known) {
			continue
		}
		for _, src := range p.Sources {
			sameMailbox := func(o *peer.Source) bool { return o.Link == src.Link }
			if src.Deposit && !slices.ContainsFunc(ways, sameMailbox) && len(dn.needed(src, kind)) > 0 {
				ways = append(ways, src)
			}
		}
		// A peer that has said nothing since the request has probably gone, and the paths are not at fault.
		if p.SpokeAt > dn.searches[kind].since+dn.links.Own.PeerDistance() && dn.clock.Within(p.SpokeAt, tuning.BriefFor) && p.BusyUntil <= dn.clock.Now {
			holders = append(holders, p)
		}
	}
	for _, l := range dn.links.All {
		if len(holders) == 0 || !l.Open || l.Outer {
			continue
		}
		if p := holders[dn.searches[kind].passes%len(holders)]; l.Role != wire.Direct || p.HeardBy(l) {
			ways = append(ways, p.Source(l, false))
		}
	}
	slices.SortStableFunc(ways, func(a, b *peer.Source) int {
		return cmp.Or(cmp.Compare(dn.failedAt(a.Link, kind), dn.failedAt(b.Link, kind)), a.Link.Dearness()-b.Link.Dearness())
	})
	return ways
}

// probe asks a source for one range, or if it has offered nothing, for an offer.
func (dn *Downloader) probe(src *peer.Source, kind int) {
	src.Probes[kind] = peer.Probe{At: dn.clock.Now}
	items, everyone := dn.needed(src, kind), link.Contact{Link: src.Link}
	if len(items) == 0 {
		src.Probes[kind].Serial = dn.sendPull(src.Peer, everyone, kind)
		return
	}
	held := dn.partial().Size(items[0].ID)
	span := gauge.Span{ID: items[0].ID, Offset: held, End: min(held+scoutSize, int(items[0].Size))}
	if src.Probes[kind].Span = span; src.Deposit {
		dn.askRange(src, kind, span)
		return
	}
	if dn.searches[kind].idle {
		src.Peer.IdleAt, src.Probes[kind].Idle = dn.clock.Now, true
	}
	dn.askPeer(src, everyone, span)
}

// takeProbedOffer reports whether a letter answers a probe.
func (dn *Downloader) takeProbedOffer(p *peer.Peer, m peer.Delivery) bool {
	src := p.Source(m.Link, false)
	kind := slices.IndexFunc(src.Probes[:], func(probe peer.Probe) bool { return probe.Serial != 0 && probe.Serial == m.Serial })
	if kind < 0 {
		return false
	}
	if dn.replica.Branches.NoteRepeats(m.Mail) || m.Progress {
		dn.succeed(src, kind)
	}
	if m.Offer != nil && len(dn.needed(src, kind)) == 0 {
		p.Offers[kind] = exchange.NewOffer(m.Mail)
		if l := &dn.lanes[kind]; l.source == nil || l.pull != 0 {
			*l = lane{source: src, trialAt: dn.clock.Now + tuning.FirstTrial}
		}
	}
	return true
}

// takeProbedPiece gives the lane to the first source that brings all of its probe.
func (dn *Downloader) takeProbedPiece(src *peer.Source, kind int, piece *format.Piece) {
	asked := src.Probes[kind].Span
	if dn.searches[kind].since == 0 || asked.ID != piece.ID || asked.Offset != int(piece.Offset) {
		return
	}
	if piece.Busy && dn.refusedInVain(kind, src.Probes[kind].At) {
		src.Probes[kind].Refused, dn.searches[kind].idle = !src.Probes[kind].Idle, true
	}
	if asked.End != asked.Offset+len(piece.Data) {
		return
	}
	if dn.lanes[kind].source != src {
		dn.lanes[kind] = lane{source: src, trialAt: dn.clock.Now + tuning.FirstTrial}
	}
	dn.searches[kind].wonAt = dn.clock.Now
	dn.succeed(src, kind)
}

// refusedInVain reports whether a peer that says `busy` only takes what a server has dropped for a queue on its own link.
// The refusal would have waited in that queue.
func (dn *Downloader) refusedInVain(kind int, askedAt time.Duration) bool {
	s := &dn.searches[kind]
	return (s.since != 0 || dn.clock.Within(s.wonAt, tuning.LiveFor)) && dn.clock.Within(askedAt, dn.promptWithin()) && !dn.slow()
}
