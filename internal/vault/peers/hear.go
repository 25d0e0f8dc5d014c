package peers

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

// Only this package writes a Peer. This file has the changes that its statements bring; peering.Listener decides when.

// SetStated makes a statement the latest. incomplete says that it leaves out rows which cannot be filled in yet.
func (p *Peer) SetStated(s *format.SignedStatement, frontier []format.Ref, incomplete bool) {
	p.Stated, p.Statement, p.Incomplete = s, s.Raw, incomplete
	p.SetFrontier(frontier)
}

// SetFrontier follows a change to what can be made of its statement here.
func (p *Peer) SetFrontier(frontier []format.Ref) { p.Frontier, p.Compared = frontier, Compared{} }

// NoteArrival says that its latest statement has just come, or been said to hold still.
func (pl *List) NoteArrival(p *Peer) { p.Arrived = pl.local.Wall }

// NoteSuccession compares a peer's next statement with its latest. moved says that the two differ in more than their dates.
func (pl *List) NoteSuccession(p *Peer, counter uint64, frontier []format.Ref, moved bool) {
	if moved || pl.local.Since(p.NewsAt) > time.Hour {
		p.News, p.NewsAt = counter, pl.local.Wall
	}
	if pl.regressed(p.Frontier, frontier) {
		p.Twin, p.TwinAt = pl.local.Graph.SharedTips(p.Stated.Statement.Frontier(), frontier), pl.local.Wall
	}
}

// Compare says how a peer's history compares with this device's. It is asked for many times in each step, so it remembers its answer.
func (pl *List) Compare(p *Peer) *Compared {
	s := &p.Compared
	if s.Stated != p.Stated || s.Changes != pl.local.Changes {
		*s = Compared{Stated: p.Stated, Changes: pl.local.Changes, Lacks: !pl.local.Graph.HoldsAll(p.Frontier), Excess: pl.local.Graph.Lead(p.Frontier) > 0}
	}
	return s
}

// SetApart says whether its latest statement diverges from this device's history.
func (p *Peer) SetApart(apart bool) { p.Apart = apart }

// TellDivergence has this device say that its latest statement diverged, until it echoes the counter next.
func (p *Peer) TellDivergence(next uint64) {
	p.Diverged, p.DivergedAt, p.Deferred = p.Stated.Counter, next, nil
}

// NoteTold takes its word that a statement of this device's diverged, and reports whether that is news.
func (p *Peer) NoteTold(counter uint64) bool {
	if counter == 0 || counter == p.Told {
		return false
	}
	p.Told = counter
	return true
}

// DropDeferred forgets the comparisons that finish has been able to make.
func (p *Peer) DropDeferred(finish func(Comparison) bool) {
	p.Deferred = slices.DeleteFunc(p.Deferred, finish)
}

// NoteEcho says that it has heard a later statement of this device's, and when that was signed.
func (p *Peer) NoteEcho(counter uint64, signed int64) { p.Echoed, p.Heard = counter, signed }

// EndTelling stops telling it of a divergence that it has heard of.
func (p *Peer) EndTelling() {
	if p.Echoed >= p.DivergedAt {
		p.Diverged = 0
	}
}

// NoteFalseEcho says that it has echoed a statement which this device's key never made. That is not forgotten.
func (p *Peer) NoteFalseEcho() { p.FalseEcho = true }

// SetSkew says how far its clock is ahead, if that was measured.
func (k *Kept) SetSkew(skew int64, measured bool) { k.Skew, k.Measured = skew, measured }

// SetConfessed changes Confessed.
func (p *Peer) SetConfessed(tips []format.Ref) { p.Confessed = tips }

// DropOvertaken forgets the overtaken tips that have come.
func (p *Peer) DropOvertaken(held func(format.Ref) bool) {
	p.Overtaken = slices.DeleteFunc(p.Overtaken, held)
}

// SetOvertaken remembers its own tips from a statement that does not count.
func (pl *List) SetOvertaken(p *Peer, tips []format.Ref, counter uint64) {
	p.Overtaken, p.OvertakenAt, p.OvertakenIn = tips, pl.local.Wall, max(p.OvertakenIn, counter)
}

// Disown takes its word that no other folder's statement up to a counter is to be waited for.
func (p *Peer) Disown(counter uint64) {
	if p.Disowned = counter; p.OvertakenIn <= counter {
		p.Overtaken = nil
	}
}

// SetCopies changes Copies.
func (p *Peer) SetCopies(copies []Copy) { p.Copies = copies }
