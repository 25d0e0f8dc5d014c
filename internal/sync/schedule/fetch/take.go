package fetch

import (
	"errors"
	"fmt"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

var errChunk = errors.New("a chunk that is not the one offered")

// PageReader takes in a whole page, as it would any letter, and reports whether its sender was listened to and is still a peer.
type PageReader func(page peer.Delivery, deposited bool) bool

type arrival struct {
	item format.Item
	data []byte
	from *peer.Source
}

// TakeOffer takes the answer to a pull, or an offer that came with the answer to a greeting.
func (dn *Downloader) TakeOffer(p *peer.Peer, m peer.Delivery) {
	kind := slices.IndexFunc(dn.lanes[:], func(l lane) bool { return l.pull != 0 && l.pull == m.Serial && l.source.Peer == p })
	if m.Purpose != format.Answer {
		if dn.lanes[link.PageLane].source == nil && m.Stated != nil && m.Stated.Counter == p.Known.Stated.Counter {
			p.Offers[link.PageLane] = exchange.NewOffer(m.Mail)
		}
		return
	}
	if kind < 0 {
		if !dn.takeProbedOffer(p, m) {
			dn.takeLateOffer(p, m)
		}
		return
	}
	l := &dn.lanes[kind]
	progress := dn.replica.Branches.NoteRepeats(m.Mail) || m.Progress
	// Every copy of a device answers, and only one may have anything.
	if !progress && m.Offer == nil && dn.peers.Copied(p) {
		return
	}
	l.source = p.Source(m.Link, false) // The path that has brought the offer works, and the one that was asked may not.
	dn.links.TimePath(m.Link, dn.clock.Now-l.pulledAt)
	p.Trip.Note(dn.clock.OnNetwork(dn.clock.Now-l.pulledAt), dn.clock.Now)
	l.source.Pace.Reached(dn.clock.OnNetwork(dn.clock.Now - l.pulledAt))
	dn.Spoke(p, m.Contact)
	dn.peers.NoteFull(p, m)
	l.pull, p.Offers[kind] = 0, exchange.NewOffer(m.Mail)
	if progress {
		dn.succeed(l.source, kind)
	}
}

// takeLateOffer keeps the answer to a pull that was given up. Otherwise a device whose answers are all late would never get on.
func (dn *Downloader) takeLateOffer(p *peer.Peer, m peer.Delivery) {
	for kind, pull := range p.Pulls {
		if m.Serial < pull.Serial || pull.At == 0 || len(m.Offer) > 0 && laneOf(m.Offer[0]) != kind {
			continue
		}
		dn.links.AnsweredLate(pull.At)
		dn.peers.NoteFull(p, m)
		dn.replica.Branches.NoteRepeats(m.Mail)
		if p.Pulls[kind].At = 0; m.Offer != nil && p.Offers[kind] == nil {
			p.Offers[kind] = exchange.NewOffer(m.Mail)
			dn.HeardOn(p, m.Contact).Retry[kind].At = 0
			if l := &dn.lanes[kind]; l.pull != 0 && l.source.Peer == p {
				l.source, l.pull = p.Source(m.Link, false), 0 // The second request need not be waited for.
			}
		}
	}
}

// TakePiece takes a range of an item. A small piece overtakes larger ones on its way, so pieces wait here for
// those that were asked for before them. It reports whether the piece was of use, and so no replay.
func (dn *Downloader) TakePiece(src *peer.Source, piece *format.Piece, read PageReader) (used bool) {
	if dn.takeScout(src, piece) {
		return false
	}
	for kind := range link.Lanes {
		item, offered := src.Offer(kind).Item(piece.ID)
		if !offered || laneOf(item) != kind {
			continue
		}
		dn.takeProbedPiece(src, kind, piece)
		l, offset := &dn.lanes[kind], int(piece.Offset)
		asked := slices.IndexFunc(l.Spans, func(r gauge.Span) bool { return r.ID == piece.ID && r.Offset == offset })
		if asked >= 0 && l.source == src && offset+len(piece.Data) == l.Spans[asked].End {
			l.Spans[asked].Data, used = piece.Data, true
		} else {
			if src.GaveUpOn != 0 && len(piece.Data) > 0 {
				src.Link.FailedAt[kind] = dn.clock.Now // A path that is still late goes after those that failed longer ago.
			}
			// One that is short, or comes after its source was given up, is still of use.
			if used = dn.addPiece(src, kind, item, offset, piece.Data, read); used && src.GaveUpOn != 0 {
				dn.links.AnsweredLate(src.GaveUpOn)
				src.Pace.Late(dn.clock.Now-src.GaveUpOn, dn.clock.Now)
				src.GaveUpOn, src.Fails[kind] = 0, min(src.Fails[kind], 1)
			}
			if asked >= 0 && l.source == src {
				dn.takeRefusal(src, kind, piece)
			}
		}
		dn.takeInOrder(kind, read)
	}
	return used
}

func (dn *Downloader) takeInOrder(kind int, read PageReader) {
	for l := &dn.lanes[kind]; len(l.Spans) > 0 && l.Spans[0].Data != nil; {
		src, oldest := l.source, l.Spans[0]
		src.Pace.SetCrowded(dn.links.Narrow() && dn.links.Full() || !src.Deposit && src.Peer.FullUntil > dn.clock.Now)
		l.Answered(&src.Pace, dn.clock.ArrivedAt())
		l.gave = true
		if !src.Deposit {
			dn.Spoke(src.Peer, src.Contact)
		}
		if item, offered := src.Offer(kind).Item(oldest.ID); offered {
			dn.addPiece(src, kind, item, oldest.Offset, oldest.Data, read)
		}
	}
}

// addPiece reports whether bytes continue an item that is needed, and takes the item in once it is whole.
func (dn *Downloader) addPiece(src *peer.Source, kind int, item format.Item, offset int, data []byte, read PageReader) bool {
	end := offset + len(data)
	aligned := end == int(item.Size) || end < int(item.Size) && end%exchange.Segment == 0
	needed := slices.ContainsFunc(dn.needed(src, kind), func(o format.Item) bool { return o.ID == item.ID })
	if !aligned || !needed || !dn.partial().Add(item.ID, offset, data) {
		return false
	}
	dn.clock.Sooner(&dn.KeepAt, tuning.KeepWithin)
	if len(data) >= scoutSize || !dn.searches[kind].lost || dn.slow() {
		dn.noteFed(kind)
	}
	if end == int(item.Size) {
		dn.takeItem(src, kind, item, dn.partial().Remove(item.ID), read)
	}
	return true
}

// takeRefusal follows a piece that is short or empty.
func (dn *Downloader) takeRefusal(src *peer.Source, kind int, piece *format.Piece) {
	l, p := &dn.lanes[kind], src.Peer
	switch {
	case piece.Busy:
		dn.Spoke(p, src.Contact)
		p.BusyUntil = dn.clock.Now + tuning.LiveFor
		dn.links.TimePath(src.Link, dn.clock.Now-l.Spans[0].At)
		// If a server has been slow, the peer may have taken that for a queue of its own.
		idle := dn.clock.Within(l.Spans[0].At, gauge.LateAfter/2) && slices.ContainsFunc(p.Sources, dn.drips)
		if idle && src.Offer(kind).Size() <= tuning.BriefTransfer && dn.clock.Throttle(&p.IdleAt, 2*tuning.LiveFor) {
			p.BusyUntil, src.Fails[kind], l.Spans = 0, 0, nil
			return
		}
		if dn.refusedInVain(kind, l.Spans[0].At) {
			p.BusyUntil, p.IdleAt, l.Spans = 0, dn.clock.Now, nil
			return
		}
		l.release()
	case src.Deposit && kind == link.ChunkLane:
		dn.noteDenied(kind)
		src.Offer(kind).Pass(piece.ID)
		l.Drop(piece.ID)
	case src.Deposit:
		dn.noteDenied(kind)
		dn.failLane(kind)
	case !dn.peers.Copied(p): // Another copy may have it.
		p.Offers[kind] = nil
		dn.failPeer(kind)
	}
}

func (dn *Downloader) takeItem(src *peer.Source, kind int, item format.Item, data []byte, read PageReader) {
	if l := &dn.lanes[kind]; l.source != src {
		l.Drop(item.ID)
	}
	if kind == link.ChunkLane {
		dn.arrived = append(dn.arrived, arrival{item, data, src})
		if item.Kind == format.PackItem {
			src.Offer(kind).Pass(item.ID) // Whatever of it is not stored would not be the next time.
		}
		dn.lanes[kind].pulled = false
		return
	}
	offer := src.Offer(kind)
	page, err := dn.x.ReadPage(src.Peer.Known, item.ID, data)
	if err != nil {
		dn.rejectItem(src, err)
		return
	}
	if !read(peer.Delivery{Mail: page, Contact: src.Contact}, src.Deposit) {
		offer.Pass(item.ID)
		return
	}
	offer.Read(item.ID, page)
	if dn.replica.Branches.NoteRepeats(page) || page.Progress {
		dn.succeed(src, kind)
	}
	if page.Progress {
		// Other peers made their offers for what this device held before.
		for _, p := range dn.peers.That(func(p *peer.Peer) bool { return p != src.Peer || src.Deposit }) {
			p.Offers[link.PageLane] = nil
		}
	}
	if page.Skipped && !src.Deposit && dn.lanes[kind].source == src {
		src.Peer.Offers[kind], dn.lanes[kind].Spans = nil, nil // The later pages build on this one.
	}
}

// rejectItem follows a whole item that is bad. Peers have sealed each of its pieces, so no server is to blame,
// and the source that finished it may not have sent them all.
func (dn *Downloader) rejectItem(src *peer.Source, err error) {
	dn.links.Reject(nil, fmt.Errorf("%w, whose last piece came from %q", err, src.Peer.Known.Name))
	dn.FailSource(src)
}

// KeepArrivals stores the chunks that have come, and what has come of other items.
func (dn *Downloader) KeepArrivals() {
	size := 0
	for _, a := range dn.arrived {
		size += len(a.data)
	}
	drained := len(dn.arrived) > 0 && len(dn.lanes[link.ChunkLane].Spans) == 0
	if !dn.clock.Passed(dn.KeepAt) && size < tuning.KeepBytes && !drained {
		return
	}
	for _, a := range dn.arrived {
		if taken, bad := dn.x.TakeItem(a.item, a.data); taken {
			dn.succeed(a.from, link.ChunkLane)
			dn.Progressed(a.from.Peer)
		} else if bad {
			dn.rejectItem(a.from, errChunk)
		}
	}
	dn.arrived = nil
	if dn.clock.Passed(dn.KeepAt) {
		dn.KeepAt = 0
		dn.partial().Save()
	}
}

// Progressed notes that something new has come from a peer.
func (dn *Downloader) Progressed(p *peer.Peer) {
	if dn.ProgressedLive(p); p.Presence != peer.Here {
		dn.peers.WaitsForNews(p)
	}
}

// ProgressedLive is Progressed for a letter that shows its sender to be here. That peer needs no word by mailbox.
func (dn *Downloader) ProgressedLive(p *peer.Peer) {
	dn.RetrySources()
	dn.noteFed(link.PageLane)
	dn.reviewDue, p.OwedAck = true, true
}
