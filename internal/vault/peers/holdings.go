package peers

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// AllLack reports whether every peer's latest letter asks for a chunk. Silence shows nothing, since a peer may have got
// it since it last spoke. So may one that had yet to hear of a removal, from the removed device.
func (pl *List) AllLack(h format.Hash) bool {
	return !slices.ContainsFunc(pl.all, func(p *Peer) bool {
		return !p.Lacks.Has(h) || p.AsOf != p.Stated.Counter || p.Stated.Roster != pl.trust.Roster().Digest
	})
}

// An edit that a cut leaves out is held, and warned of, once it is stored. But its holder may have left it to the
// author's own deposit, which nobody reads after the removal. Until that holder is back, its statement is the only sign.

// MissedByCuts estimates how many revisions of unpaired devices some peer has, this device lacks, and a cut leaves out.
func (pl *List) MissedByCuts() (most int) {
	if pl.trust.Roster().Of(format.Remove) == nil || !pl.trust.Self().Paired() {
		return 0
	}
	for _, p := range pl.all {
		if p.Stated.Outdated() {
			continue // Its tips may be of another version's history.
		}
		var missed []format.Ref
		for _, tip := range p.Frontier {
			if author := pl.trust.Roster().Get(tip.Author); author != nil && !pl.local.Graph.Holds(tip) && pl.isPastCut(author, tip) {
				missed = append(missed, tip)
			}
		}
		most = max(most, pl.local.Graph.Lag(missed))
	}
	return most
}

// isPastCut reports whether a revision that is not stored here is sure to lie outside one of its author's bounds.
func (pl *List) isPastCut(author *membership.Member, absent format.Ref) bool {
	return slices.ContainsFunc(author.Bounds, func(b *membership.Bound) bool {
		return absent.Seq > history.TopOf(b.Tips, author.ID) || pl.local.Graph.HoldsAll(b.Tips)
	})
}

// regressed reports whether a device's new frontier is known to lack a tip of its old one.
func (pl *List) regressed(old, next []format.Ref) bool {
	return slices.ContainsFunc(old, func(t format.Ref) bool {
		return !slices.Contains(next, t) && pl.local.Graph.Holds(t) && !pl.local.Graph.Cover(t.Author, next, history.Likely).HasRef(t)
	})
}

// maxDeferred bounds the comparisons that wait for one peer's removals.
const maxDeferred = 8

// DeferComparison keeps what is undecided about a peer's latest statement.
func (pl *List) DeferComparison(p *Peer) {
	tips := slices.DeleteFunc(pl.local.Graph.Frontier(), func(t format.Ref) bool { return p.Stated.Statement.Row(t.Author) != nil })
	// Of two statements, the earlier lacks more.
	repeated := slices.ContainsFunc(p.Deferred, func(c Comparison) bool { return slices.Equal(c.Tips, tips) })
	if len(tips) > 0 && !repeated && len(p.Deferred) < maxDeferred && !pl.local.Graph.HoldsAll(p.Frontier) {
		p.Deferred = append(p.Deferred, Comparison{p.Stated, tips})
	}
}

// AwaitsTipOf reports whether a peer's own chain has gone on beyond what is stored here. Its word cannot be checked until
// the rest has come, since a copy of it may have gone another way. It has probably lost nothing, and this device is behind.
func (pl *List) AwaitsTipOf(author format.DeviceID) bool {
	p := pl.Get(author)
	return p != nil && pl.Vouches(p) && p.Twin == nil && history.TopOf(p.Frontier, author) > pl.local.Graph.Top(author)
}

// Vouches reports whether all of a peer's statement counts for synced or for erasing: its store is sound, and the only one.
func (pl *List) Vouches(p *Peer) bool { return pl.isSound(p) && len(p.Copies) == 0 }

// isSound reports whether a peer's statement says that of its store, and it has not asked to retire.
// A newcomer also shows that it has joined: by reaching its admission, or by a row about itself.
func (pl *List) isSound(p *Peer) bool {
	admission := p.Admission.Ref()
	joining := p.Admission.Version == format.Version &&
		history.TopOf(p.Frontier, admission.Author) < admission.Seq && p.Stated.Row(p.ID) == nil
	return !p.Stated.Restored && !p.Stated.Outdated() && !joining && !pl.mayBeGone(p) && pl.trust.Roster().Request(p.Member) == nil
}

// mayBeGone reports whether a peer's folder has been paired again since its latest statement. The disk that it spoke
// of is then the newcomer's. If only a copy was paired again, the peer will hear of that, and say so.
func (pl *List) mayBeGone(p *Peer) bool {
	return slices.ContainsFunc(p.PairedAgain, func(a *format.Revision) bool { return !pl.Confirmed(p, a) && !p.Lists(a.Hash) })
}

// IsSupplied reports whether a peer has listed all the chunks that it lacks, none of them is held here, and nothing
// has been heard or stored since that may change this.
func (p *Peer) IsSupplied() bool { return p.Supplied != 0 && p.Supplied >= p.News }

// Unsate takes back a peer's word that it lacks nothing held here. A restart must not bring it back.
func (pl *List) Unsate(p *Peer) {
	if p.IsSupplied() && p.HasGap() {
		pl.local.Tx.Mark(txn.State | txn.Status)
	}
	p.Supplied = 0
}

// NoteWanted adds a chunk that has come to the wants of the peers that had named it briefly.
func (pl *List) NoteWanted(chunk format.Hash) {
	for _, p := range pl.all {
		if !p.Lacks.Has(chunk) && (p.Lacks.Whole || !p.HasGap()) {
			continue
		}
		pl.Unsate(p)
		if p.Lacks.Has(chunk) && !p.Lacks.NoRoom && !slices.Contains(p.Wants, chunk) {
			p.Wants = append(p.Wants, chunk)
		}
	}
}
