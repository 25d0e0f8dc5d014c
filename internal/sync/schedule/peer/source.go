package peer

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// Source is a way to get what one peer holds: from the peer itself, or from its deposit.
type Source struct {
	link.Contact
	Peer      *Peer
	Deposit   bool
	Heard     bool          // the peer itself has been heard here
	Counter   uint64        // of its latest statement at that time
	Outlived  bool          // its next process has since been heard elsewhere, and may not be back here
	RefusedAt time.Duration // when the peer was last refused a range that it asked for here
	GaveUpOn  time.Duration // when the range was asked for that it was last given up on
	PromptAt  time.Duration // when the peer last echoed a statement promptly here
	Pace      gauge.Pace
	Fails     [link.Lanes]int
	Retry     [link.Lanes]clock.Retry
	Probes    [link.Lanes]Probe
	// CarriedAt is when this way last brought the peer's latest statement, and Written is the peer's last revision in that.
	CarriedAt time.Duration
	Written   uint64
	// Lacked is the chunks that were missing at its last pull, once it has answered with none.
	Lacked map[format.Hash]bool
}

// Probe is the latest request by which a search has tried a source: a pull with a Serial, or else a Span.
type Probe struct {
	At     time.Duration
	Serial uint64
	Span   gauge.Span
	// Idle says that the request could not be refused, and Refused that it is to be sent again so.
	Idle, Refused bool
}

// LatePull is a request for an offer that was given up.
type LatePull struct {
	Serial uint64
	At     time.Duration
}

// Source returns the way to a peer, or to its deposit, by a link. It adds one that is new.
func (p *Peer) Source(l *link.Link, deposit bool) *Source {
	for _, src := range p.Sources {
		if src.Link == l && src.Deposit == deposit {
			return src
		}
	}
	src := &Source{Contact: link.Contact{Link: l}, Peer: p, Deposit: deposit}
	p.Sources = append(p.Sources, src)
	return src
}

// MetQueue reports whether a transfer from the peer itself has lately had to wait, or failed.
func (p *Peer) MetQueue() bool {
	return p.HasFailed() || slices.ContainsFunc(p.Sources, func(src *Source) bool { return !src.Deposit && src.Pace.Queued() })
}

// Rate returns how many bytes a second have lately come from the peer itself, or 0.
func (p *Peer) Rate() int {
	var latest gauge.Pace
	for _, src := range p.Sources {
		if !src.Deposit && src.Pace.MeasuredAt() > latest.MeasuredAt() {
			latest = src.Pace
		}
	}
	return latest.Rate()
}

// HasFailed reports whether any request to the peer itself has failed, with no success by that path since.
func (p *Peer) HasFailed() bool {
	return slices.ContainsFunc(p.Sources, func(src *Source) bool { return !src.Deposit && src.Fails != [link.Lanes]int{} })
}

// Suspect reports whether a source's failures count against it. A single one is forgiven once the peer has answered
// promptly there. More are not, or a server that passes only small letters would win the transfer back each time.
func (src *Source) Suspect() bool {
	fails := slices.Max(src.Fails[:])
	return fails > 1 || fails == 1 && src.PromptAt <= slices.Max(src.Link.FailedAt[:])
}

// Offer returns what a source has offered for a lane, or nil.
func (src *Source) Offer(kind int) *exchange.Offer {
	if !src.Deposit {
		return src.Peer.Offers[kind]
	}
	if src.Link.Box == nil {
		return nil
	}
	return src.Link.Box.Offer(src.Peer.Known)
}

// Revive gives a source that was given up one more try. It keeps its wait, so that a liar cannot go first
// again by repeating itself. A pull is no reason: two devices that each lack what the other cannot give
// would ask each other for ever.
func (src *Source) Revive(purpose format.Purpose) {
	for kind := range link.Lanes {
		if purpose == format.Tell || purpose == format.Ask {
			src.Fails[kind] = min(src.Fails[kind], tuning.MaxFails-1)
		}
	}
}

// Cost orders sources that are otherwise as good. The lowest goes first.
func (src *Source) Cost() int {
	switch present := src.Peer.Presence == Here; {
	case src.Deposit:
		return 3
	case present && src.Link.Role == wire.Direct:
		return 0
	case present && src.Link.Spare && src == src.Peer.Via:
		return 4 // A usual relay on which the peer has never been heard may be why it has come here.
	case present && src.Link.Spare:
		return 6 // Its peer may be about to leave it.
	case present && src == src.Peer.Via:
		return 1
	case present && src.Heard:
		return 2
	case present:
		return 5
	}
	return 7
}
