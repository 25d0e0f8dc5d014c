package peer

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica"
)

// Request is a peer's letter that awaits an answer.
type Request struct {
	Delivery
	Peer *Peer
	// Superseded says that a later statement had come before it. That may be a copy's, which holds something else.
	Superseded bool
	// Crossed says that it came so soon after this device's own greeting that its sender has probably had that.
	Crossed bool
}

// Asker stands for whoever made the request.
func (r Request) Asker() *replica.Peer {
	if !r.Superseded {
		return r.Peer.Known
	}
	return r.Peer.Known.AsAsker(r.Stated, r.Marks)
}

// Answerable reports whether a request's link is still open, and its sender still a peer.
func (t *Table) Answerable(r Request) bool {
	return r.Link.Open && t.Get(r.Peer.Known.ID) == r.Peer
}

// A peer on a quick link soon asks again by another path. It is not answered again while the first answer may
// still be on its way.

// repeats is what a peer has been answered, and what it has asked again too soon.
type repeats struct {
	Answered   [format.PullRange]answer // by purpose
	RemindedAt time.Duration            // when it was last sent the receipts
	// When an answer last brought it a long backlog, and with which statement.
	EnclosedAt   time.Duration
	EnclosedWith uint64
	Held         [format.PullRange]*Request
	ranges       []gauge.Span
}

// HoldRepeat reports whether a request is put off or dropped. Otherwise it counts as answered.
func (t *Table) HoldRepeat(r Request) bool {
	p := r.Peer
	switch {
	case r.Purpose == format.PullRange:
		return false
	case r.Superseded && t.links.Narrow() && t.links.Full() && !t.Copied(p):
		return true // It has lain in a queue, and its sender has moved on.
	case p.Answered[r.Purpose].request == r.Mail:
		return false // It is waiting for others, to be answered together.
	case t.MustWait(r):
		p.Held[r.Purpose] = &r
		return true
	}
	last := &p.Answered[r.Purpose]
	if !t.repeats(r) || !t.clock.Within(last.at, tuning.HolderWait) {
		last.Again = clock.Retry{}
	}
	last.at, last.request, last.changes = t.clock.Now, r.Mail, t.replica.Changes()
	last.Again.BackOff(t.clock.Now, tuning.RepeatGap, tuning.MaxStall)
	return false
}

// MustWait reports whether the answer to an earlier request may be queued, on this device's link or on the peer's.
func (t *Table) MustWait(r Request) bool {
	last := &r.Peer.Answered[r.Purpose]
	if t.links.Jammed() && !t.links.Own.HasLeft(last.at) {
		return true
	}
	return last.Again.At > t.clock.Now && t.repeats(r) && t.replica.Offers.HasRevisionsFor(r.Asker()) && !t.links.Leaving && !t.MayBeCopied(r.Peer)
}

// answer is the latest of one purpose that a peer was given.
type answer struct {
	at      time.Duration
	request *replica.Mail
	changes uint64      // to what this device held by then
	Again   clock.Retry // before which the same request waits
}

// repeats reports whether nothing has changed on either side since the same request was answered.
func (t *Table) repeats(r Request) bool {
	last := &r.Peer.Answered[r.Purpose]
	m := last.request
	if m == nil || last.changes != t.replica.Changes() || !slices.Equal(m.Want, r.Want) || !slices.Equal(m.Marks, r.Marks) {
		return false
	}
	return slices.Equal(m.Stated.Frontier(), r.Stated.Frontier()) && slices.Equal(m.Stated.Bases, r.Stated.Bases)
}

// RepeatsRange reports whether a peer has asked for a range before, and its piece may still be in the queue.
func (t *Table) RepeatsRange(p *Peer, r *format.Range) bool {
	p.ranges = slices.DeleteFunc(p.ranges, func(o gauge.Span) bool { return t.links.Own.HasLeft(o.At) })
	offset := int(r.Offset)
	if slices.ContainsFunc(p.ranges, func(o gauge.Span) bool { return o.ID == r.ID && o.Offset <= offset && offset < o.End }) {
		return true
	}
	p.ranges = append(p.ranges[max(len(p.ranges)-gauge.MaxRanges, 0):], gauge.Span{ID: r.ID, Offset: offset, End: offset + int(r.Length), At: t.clock.Now})
	t.links.Own.ReaderGets(r.Rate, t.clock.Now)
	return false
}
