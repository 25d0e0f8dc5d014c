package schedule

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
)

// What was asked of a peer's old connection is lost. But a connection's number is only its server's word, so it
// ends a transfer on that server alone. It takes the peer's own word to end one elsewhere.

// showsRestart reports whether a letter is a greeting from a new process of a peer that has been heard.
// Serials start again with each process, and counters never do.
func (p *peer) showsRestart(m mail) bool {
	if m.Purpose != format.Ask || m.Stated == nil || m.Stated.Counter != p.known.Stated.Counter || p.spokeAt == 0 {
		return false
	}
	last := slices.MaxFunc(p.requests[:], func(a, b [2]uint64) int { return slices.Compare(a[:], b[:]) })
	return m.Stated.Counter > last[0] && m.Serial <= max(last[1], 1)
}

// restarted forgets all that a peer's last process was asked, or had offered.
func (s *Scheduler) restarted(p *peer) {
	p.repeats, p.briefing, p.offers = repeats{}, briefing{}, [lanes]*exchange.Offer{}
	for _, src := range p.sources {
		if !src.deposit {
			// It has probably connected again there too, and need not say so.
			src.conn, src.outlived, src.retry = 0, src.link.Role == wire.Relay, [lanes]retry{}
		}
	}
	for kind := range lanes {
		if l := &s.downloads.lanes[kind]; l.source != nil && l.source.peer == p && !l.source.deposit {
			l.release()
		}
	}
}

// reconnected follows a server's word that a peer is on another connection. A transfer that it ends counts
// against that server, or a liar could keep the lane by saying so again and again.
func (s *Scheduler) reconnected(src *source) {
	for kind := range lanes {
		if s.downloads.lanes[kind].source == src {
			s.downloads.failLane(kind)
		}
		src.retry[kind] = retry{}
	}
	for _, other := range src.peer.sources {
		// It may have connected again there too. A transfer keeps its number, by which a change will show.
		if !slices.ContainsFunc(s.downloads.lanes[:], func(l lane) bool { return l.source == other }) {
			other.conn = 0
		}
	}
}
