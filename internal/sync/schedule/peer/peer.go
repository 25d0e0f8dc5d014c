package peer

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// Presence is whether a peer can be reached by a live path.
type Presence uint8

const (
	Unsure Presence = iota // it has yet to answer in this round, or has lost its path
	Here
	Away // it has left something unanswered
)

// Peer is another paired device, with this device's timers for it.
type Peer struct {
	Known *replica.Peer

	Presence Presence
	SpokeAt  time.Duration
	Sources  []*Source
	Via      *Source // by which it last spoke

	// AskedAt is when it was sent something that it has yet to answer, and ReplyTime how long that has lately taken.
	AskedAt, ReplyTime time.Duration
	Calls              clock.Retry
	CalledAt           time.Duration
	ReachCheck         clock.Retry // when it is asked whether it still needs further servers
	// StalledAt is when it will have lacked something for too long, unless it makes progress.
	StalledAt time.Duration
	// UnconfirmedAt is when an acknowledgement that it has not confirmed goes to the mailboxes.
	UnconfirmedAt time.Duration
	Overdue       bool // one of those two has passed

	// StaleAt is when it is warned of, if it stays overdue. New rounds do not put that off, or a clock that keeps jumping would.
	StaleAt time.Duration

	OwedAck     bool // it waits for this device's statement
	AskedBack   bool // its greeting has been answered with one in this round
	OwedReceipt bool // something was deposited for it, and it has not had the receipts by a live path
	// AskedEdition says that a request for its edition of the server list has been left to the mailboxes.
	AskedEdition bool
	// When it was last sent this device's statement, and last echoed one.
	ToldAt, EchoedAt time.Duration
	// CalledOn holds the paths by which its calls have come. The next is answered at RecallAt, unless it has echoed by then.
	CalledOn                         []link.Contact
	RecallAt, RecallGap, CalledSince time.Duration
	// Unread is the counter of its last statement that could not be expanded, and SpellAskedAt when it was asked to spell one out.
	Unread       uint64
	SpellAskedAt time.Duration
	// Requests is the latest request served of each purpose, and IndulgedAt when an older one last was.
	Requests   [format.PullRange + 1][2]uint64
	IndulgedAt time.Duration
	// skipped has a bit for each serial just below that of the latest request, which has yet to come.
	skipped [format.PullRange + 1]uint64
	repeats
	briefing

	Pulls    [link.Lanes]LatePull
	Offers   [link.Lanes]*exchange.Offer // from the peer itself
	Trip     gauge.Trip                  // of a pull
	AskedFor map[format.Hash]bool        // the chunks that were missing at the last pull from it
	// Stretch is the one of their names to ask it for next, if they are too many for a letter.
	Stretch    uint32
	IdleAt     time.Duration // when its word of that last came so promptly that its link must be idle
	RacedAt    time.Duration // when it was last greeted by every path
	FullUntil  time.Duration // it has said that its link is full
	SaidFullAt time.Duration
	// EnclosedLast ends the last long backlog that rode in an answer to it. It outlasts the peer's restarts.
	EnclosedLast format.Ref
	// Inlined is the first of the revisions that last rode in an answer to it, at InlinedAt.
	Inlined   format.Ref
	InlinedAt time.Duration
	BusyUntil time.Duration // it is giving its attachments to another peer

	CopiedAt    time.Duration // when it last said that a copy of it is running
	RestoredAt  time.Duration // or that it was restored, as a copy does at first
	DoubtedAt   time.Duration // when news last came in its name that may be a copy's
	ElsewhereAt time.Duration // when it is told of that on its other paths
	ConfessedAt time.Duration // when a second branch in its statement raises the alarm
}

// Delivery is a letter and the way by which it came. The link is nil for a bundle.
type Delivery struct {
	*replica.Mail
	link.Contact
}

// Known returns the replica's records of some peers.
func Known(peers ...*Peer) []*replica.Peer {
	all := make([]*replica.Peer, len(peers))
	for i, p := range peers {
		all[i] = p.Known
	}
	return all
}

// IsHere reports whether a live path reaches a peer.
func IsHere(p *Peer) bool { return p.Presence == Here }

// IsAbsent reports whether a peer is to be served by mailbox. A device in a hurry cannot wait to be sure.
func (p *Peer) IsAbsent(hurry bool) bool { return p.Presence == Away || p.Presence == Unsure && hurry }

// ReachedBy returns the test of whether a peer is here, and last spoke by a link.
func ReachedBy(l *link.Link) func(*Peer) bool {
	return func(p *Peer) bool { return p.Presence == Here && p.Via != nil && p.Via.Link == l }
}

// HeardBy reports whether the peer itself has been heard on a link.
func (p *Peer) HeardBy(l *link.Link) bool {
	return slices.ContainsFunc(p.Sources, func(src *Source) bool { return src.Heard && src.Link == l })
}

// Written returns the number of a peer's latest revision, by its own word.
func (p *Peer) Written() uint64 { return history.TopOf(p.Known.Frontier, p.Known.ID) }

// ShowsRestart reports whether a letter is a greeting from a new process of a peer that has been heard.
// Serials start again with each process, and counters never do.
func (p *Peer) ShowsRestart(m Delivery) bool {
	if m.Purpose != format.Ask || m.Stated == nil || m.Stated.Counter != p.Known.Stated.Counter || p.SpokeAt == 0 {
		return false
	}
	last := slices.MaxFunc(p.Requests[:], func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
	return m.Stated.Counter > last[0] && m.Serial <= max(last[1], 1)
}

// ForgetAnswers forgets which answers and urgent acts a peer has been sent, so that it can have them again at once.
func (p *Peer) ForgetAnswers() { p.repeats, p.briefing = repeats{}, briefing{} }

// LoseSources forgets the ways to a peer that a link gave.
func (p *Peer) LoseSources(l *link.Link) {
	p.Sources = slices.DeleteFunc(p.Sources, func(src *Source) bool { return src.Link == l })
	if p.Via == nil || p.Via.Link != l {
		return
	}
	p.Via = nil
	if i := slices.IndexFunc(p.Sources, func(src *Source) bool { return src.Heard }); i >= 0 {
		p.Via = p.Sources[i]
	} else if p.Presence == Here {
		p.Presence = Unsure
	}
}
