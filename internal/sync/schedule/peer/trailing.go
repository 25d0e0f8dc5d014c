package peer

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// A relay that delivers everything late seems to reach every peer. If the other usual one fails too, the peers meet on a
// third path. They must then keep to that, and not be drawn back by what the slow relay brings afterwards.

// TimeCopy follows a link's copy of what first came at some time. A queue at this end is not the link's fault.
func (t *Table) TimeCopy(l *link.Link, first time.Duration) {
	if t.clock.ArrivedAt()-first > t.SameMoment() && t.clock.Lag() < tuning.MinPatience && !t.links.Narrow() {
		l.TrailedAt = t.clock.Now
	}
}

// SameMoment is how far apart two honest paths may bring one letter.
func (t *Table) SameMoment() time.Duration { return tuning.MinPatience + t.links.RoundTrip() }

// TimePush follows a letter from a peer whose latest statement had some counter before it.
func (t *Table) TimePush(p *Peer, m Delivery, before uint64) {
	switch {
	case m.Purpose != format.Tell || len(m.Revisions) == 0:
	case m.Progress && t.HoldsBack(m.Link, p):
		p.Via = p.Source(m.Link, false) // The quicker path has not brought it, and may not carry the acknowledgement.
	case !m.Progress && p.Known.Stated.Counter == before:
		t.TimeCopy(m.Link, t.clock.Now-t.replica.Since(p.Known.Arrived)) // Its repeat or its deposit has overtaken it.
	}
}

// Trails reports whether a link has lately been far behind another.
func (t *Table) Trails(l *link.Link) bool { return t.clock.Within(l.TrailedAt, tuning.TrailFor) }

// HoldsBack reports whether a relay is slower than the path that a peer is on. To move the peer
// there would end that path's connection, and each edit would then wait to be repeated.
func (t *Table) HoldsBack(l *link.Link, p *Peer) bool {
	return l.Role == wire.Relay && t.Trails(l) && IsHere(p) && p.Via != nil && !t.Trails(p.Via.Link)
}
