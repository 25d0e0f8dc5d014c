package fetch

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

// All paths to one peer share its link and this device's. If one of those is the limit, a trial of another path only leaves it
// idle. So a scout goes first: one small range, asked for beside the transfer. journal/scouting-before-a-trial.md has the figures.

const (
	// scoutSize fits TCP's first window, so that it comes at the path's own speed.
	scoutSize = 3 * exchange.Segment
	// Below leastScouted bytes a second, a scout would take as long as a trial.
	leastScouted = 2 * scoutSize
	// A scout that is not back within scoutFor is sent again, since the first may only have had the peer dial.
	scoutFor, scoutTries = 1500 * time.Millisecond, 2
	// A scout misjudges a path that is far, and costs a dial on one that is leased. So those are left alone,
	// but only for a second for each DripRate of the transfer's rate, up to longestTrust.
	longestTrust = 30 * time.Second
)

// scouting is what is known of the other paths to the peer that chunks come from.
type scouting struct {
	beside *peer.Source
	since  time.Duration
	paths  map[*peer.Source]scouted
	// The latest scout, until it is back.
	by    *peer.Source
	asked gauge.Span
}

type scouted struct {
	tries int
	rate  int // the transfer's own, at the last
}

// afterScouting returns the source to try, given the one of the others whose turn it is. It returns nil while scouts will do, and sends one if that is due.
func (dn *Downloader) afterScouting(kind int, due *peer.Source, others []*peer.Source) *peer.Source {
	l, sc := &dn.lanes[kind], &dn.scouting
	rate, items := l.source.Pace.Rate(), dn.needed(l.source, kind)
	item := slices.IndexFunc(items, func(item format.Item) bool { return item.Size >= scoutSize })
	elsewhere := func(src *peer.Source) bool { return src.Deposit || src.Peer != l.source.Peer }
	if was := sc.paths[due]; was.tries > 0 && muchQuicker(rate, was.rate) && dn.clock.Within(sc.since, longestTrust) {
		return nil // It did not beat a far slower source, and a whole window would queue there.
	}
	if kind != link.ChunkLane || item < 0 || l.source.Deposit || rate < leastScouted || rate > tuning.QuickRate || slices.ContainsFunc(others, elsewhere) {
		return due
	}
	if sc.beside = l.source; sc.paths == nil { // A path that wins by its scout gets no fresh trust, since a liar can hurry one.
		sc.since, sc.paths = dn.clock.Now-tuning.FirstTrial, map[*peer.Source]scouted{}
	}
	trusted := dn.clock.Within(sc.since, min(time.Duration(rate/tuning.DripRate)*time.Second, longestTrust))
	wanted := func(src *peer.Source) bool {
		was := sc.paths[src]
		return src.Pace.Rate() == 0 && (was.tries < scoutTries || muchQuicker(was.rate, rate)) && (!trusted || !src.Link.Leased)
	}
	if sc.by == nil || !slices.Contains(others, sc.by) || !wanted(sc.by) {
		i := slices.IndexFunc(others, wanted)
		switch {
		case i >= 0:
			sc.by = others[i]
		case trusted:
			return nil
		default:
			*sc = scouting{}
			return due
		}
	}
	sc.asked, sc.paths[sc.by] = gauge.Span{ID: items[item].ID, End: scoutSize, At: dn.clock.Now}, scouted{sc.paths[sc.by].tries + 1, rate}
	dn.askPeer(sc.by, link.Contact{Link: sc.by.Link}, sc.asked) // It may be on another connection by now.
	l.trialAt = dn.clock.Now + scoutFor
	return nil
}

// takeScout reports whether a piece is a scout's. A path that has brought it quickly gets its trial.
func (dn *Downloader) takeScout(src *peer.Source, piece *format.Piece) bool {
	l, sc := &dn.lanes[link.ChunkLane], &dn.scouting
	if src != sc.by || l.source != sc.beside || l.source == nil || piece.ID != sc.asked.ID || piece.Offset != 0 {
		return false
	}
	sc.by, sc.paths[src] = nil, scouted{scoutTries, sc.paths[src].rate}
	onLine := max(dn.clock.ArrivedAt()-sc.asked.At-l.source.Pace.Distance(), time.Millisecond)
	if muchQuicker(int(time.Duration(len(piece.Data))*time.Second/onLine), l.source.Pace.Rate()) {
		l.next = src
	}
	return true
}

// muchQuicker reports whether one rate is worth leaving another for.
func muchQuicker(rate, than int) bool { return rate > than*3/2 }
