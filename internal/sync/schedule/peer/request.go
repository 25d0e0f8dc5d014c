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

// NoteRequest follows the latest request of a purpose, which is named by its statement's counter and its serial.
func (p *Peer) NoteRequest(purpose format.Purpose, at [2]uint64) {
	last, skipped := &p.Requests[purpose], &p.skipped[purpose]
	if step := at[1] - last[1]; at[0] == last[0] {
		*skipped = *skipped<<step | (1<<step-1)&^1
	} else {
		*skipped = ^uint64(1)
	}
	*last = at
}

// TakeOvertaken reports, once for each, whether a request is one that a later request has overtaken by a quicker path.
// The quicker path may be the one that drops the answers.
func (p *Peer) TakeOvertaken(purpose format.Purpose, at [2]uint64) bool {
	last := p.Requests[purpose]
	bit := uint64(1) << (last[1] - at[1])
	if at[0] != last[0] || p.skipped[purpose]&bit == 0 {
		return false
	}
	p.skipped[purpose] &^= bit
	return true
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
	case p.Answered[r.Purpose].request.Mail == r.Mail:
		return false // It is waiting for others, to be answered together.
	case t.MustWait(r):
		p.Held[r.Purpose] = &r
		return true
	}
	last := &p.Answered[r.Purpose]
	if !t.repeats(r) || !t.clock.Within(last.at, tuning.HolderWait) {
		last.Again = clock.Retry{}
	}
	last.at, last.request, last.changes = t.clock.Now, r.Delivery, t.replica.Changes()
	last.Again.BackOff(t.clock.Now, tuning.RepeatGap, tuning.MaxStall)
	return false
}

// Repeated reports whether the request that is being answered has been answered before.
func (t *Table) Repeated(r Request) bool {
	return r.Peer.Answered[r.Purpose].Again.Gap > tuning.RepeatGap
}

// MustWait reports whether the answer to an earlier request may be queued, on this device's link or on the peer's.
func (t *Table) MustWait(r Request) bool {
	last := &r.Peer.Answered[r.Purpose]
	if t.links.Jammed() && !t.links.Own.HasLeft(last.at) {
		return true
	}
	// After two answers, a pull by yet another link is a search for a path. It gets only an offer, which is no longer than itself.
	if r.Purpose != format.Ask && t.Repeated(r) && last.request.Link != r.Link {
		return false
	}
	return last.Again.At > t.clock.Now && t.repeats(r) && t.replica.Offers.HasRevisionsFor(r.Asker()) && !t.links.Leaving && !t.MayBeCopied(r.Peer)
}

// answer is the latest of one purpose that a peer was given.
type answer struct {
	at      time.Duration
	request Delivery
	changes uint64      // to what this device held by then
	Again   clock.Retry // before which the same request waits
}

// repeats reports whether nothing has changed on either side since the same request was answered.
func (t *Table) repeats(r Request) bool {
	last := &r.Peer.Answered[r.Purpose]
	m := last.request.Mail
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
