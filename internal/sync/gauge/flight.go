package gauge

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
)

// MaxRanges is the most that a transfer has in flight.
const MaxRanges = 32

// Span is a range that has been asked for, or sent.
type Span struct {
	ID          format.Hash
	Offset, End int
	At          time.Duration
	Data        []byte // if it has come out of turn
	ahead       int    // the bytes in flight when it left, itself included
}

func (s Span) size() int { return s.End - s.Offset }

// Flight is the ranges of a transfer that have yet to be answered, oldest first.
type Flight struct {
	Spans   []Span
	MovedAt time.Duration // when one was last answered, or the first left
}

// Next returns the range of an item to send or ask for after those in flight, if the window has room for it.
// It is empty if all of the item is in flight.
func (f *Flight) Next(p *Pace, item format.Item, held int, now time.Duration) (next Span, room bool) {
	next = Span{ID: item.ID, Offset: held, At: now}
	for _, s := range f.Spans {
		if next.ahead += s.size(); s.ID == item.ID {
			next.Offset = max(next.Offset, s.End)
		}
	}
	piece := min((p.piece()+exchange.Segment-1)/exchange.Segment*exchange.Segment, exchange.MaxPiece)
	if p.least == 0 && len(f.Spans) == 0 {
		piece = exchange.Segment // It measures the round trip.
	}
	next.End = min(next.Offset+piece, int(item.Size))
	next.ahead += next.size()
	return next, next.ahead <= p.room(piece) && len(f.Spans) < MaxRanges
}

// Add puts in flight what Next has returned.
func (f *Flight) Add(s Span) {
	if len(f.Spans) == 0 {
		f.MovedAt = s.At
	}
	f.Spans = append(f.Spans, s)
}

// Answered takes the oldest range out of flight, and measures it.
func (f *Flight) Answered(p *Pace, now time.Duration) {
	p.measure(f.Spans[0], now-f.MovedAt, now)
	f.Spans, f.MovedAt = slices.Delete(f.Spans, 0, 1), now
}

// Drop takes an item's ranges out of flight.
func (f *Flight) Drop(id format.Hash) {
	f.Spans = slices.DeleteFunc(f.Spans, func(s Span) bool { return s.ID == id })
}

// StallAt returns when a transfer has failed for lack of progress: nothing has come for a while, or
// what was asked for at one pace is coming at a small part of it.
func (f *Flight) StallAt(p *Pace, patience time.Duration) time.Duration {
	if len(f.Spans) == 0 {
		return 0
	}
	wait := p.Wait(patience)
	return min(f.MovedAt+wait, f.Spans[0].At+max(wait, MaxStall, 4*p.target()))
}
