package replica

import (
	"slices"

	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/history"
	"keystead.example/keystead/internal/membership"
)

// lastRoster returns the roster by which this device judges edits: the current one, or
// if it is no longer paired, the one from before. It hears of no keeps after that, and
// its removal must not take away what it was showing.
func (r *Replica) lastRoster() *membership.Roster {
	if r.Self().Paired() {
		return r.roster
	}
	before := func(pos uint64) *membership.Roster {
		return membership.Build(slices.DeleteFunc(slices.Clone(r.roster.Acts), func(a *format.Revision) bool { return r.acts[a.Hash].pos >= pos }))
	}
	var against []*act
	for _, a := range r.roster.Against(r.Self()) {
		against = append(against, r.acts[a.Hash])
	}
	// Older removals of its sponsors may have left it paired.
	for _, a := range inSendingOrder(against) {
		if m := before(a.pos + 1).Get(r.id); m != nil && !m.Paired() {
			return before(a.pos)
		}
	}
	return r.roster
}

// signKeeps vouches for edits of unpaired devices that this one took in good faith:
// those that it had stored before the removal, those erased into a checkpoint, and
// those in shown.
func (r *Replica) signKeeps(shown map[*history.Node]bool) {
	if !r.Self().Paired() || r.state.Joining != nil {
		return
	}
	var cuts []format.Cut
	for _, m := range r.roster.Members {
		if m.Paired() {
			continue
		}
		inTime := func(pos uint64, stored int64) bool {
			return m.Voucher != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return pos > r.acts[a.Hash].pos || stored > a.Time })
		}
		cut := format.Cut{Device: m.ID}
		for _, n := range r.graph.Outside(m.ID, m.Kept, history.Proved) {
			if n.Kind == format.Edit && (shown[n] || inTime(n.Pos, n.Stored)) {
				covered := r.graph.Cover(m.ID, []format.Ref{n.Ref}, history.Proved)
				cut.Tips = append(slices.DeleteFunc(cut.Tips, func(t format.Ref) bool { return covered.Has(r.graph.Get(t.Hash)) }), n.Ref)
			}
		}
		for _, k := range r.bases() {
			tips := appliedIn(k, m.ID)
			// What it held only for a suspension that has since ended applied until the removal.
			if m.Voucher != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return k.pos > r.acts[a.Hash].pos || k.set().Has(a.Ref()) }) {
				tips = history.Of(k.Parents, m.ID)
			}
			for _, t := range tips {
				if !r.leadsTo(slices.Concat(m.Kept, cut.Tips), t) {
					cut.Tips = append(cut.Tips, t)
				}
			}
		}
		if cut.Tips != nil && len(r.roster.Against(m)) > 0 {
			cut.Acts = r.actsBy(m.ID, maxCutKeeps, func(a *act) bool { return a.Kind == format.Keep && inTime(a.pos, a.stored) })
			cuts = append(cuts, cut)
		}
	}
	for some := range slices.Chunk(cuts, format.MaxCuts) {
		op := &format.Op{Cuts: some}
		for _, cut := range some {
			op.After = append(op.After, r.roster.Against(r.roster.Get(cut.Device))[0].Hash)
		}
		_, err := r.write(r.asSelf(), format.Header{Kind: format.Keep, Op: op}, nil)
		r.fail(err)
	}
}

// applier returns the test of whether an edit applies, or else is held.
func (r *Replica) applier() func(*history.Node) bool {
	kept, roster := map[format.DeviceID]history.Cover{}, r.lastRoster()
	return func(n *history.Node) bool {
		author := roster.Get(n.Author)
		if author == nil || author.Paired() || n.Author == r.id {
			return true
		}
		cover, ok := kept[n.Author]
		if !ok {
			cover = r.graph.Cover(n.Author, author.Kept, history.Proved)
			kept[n.Author] = cover
		}
		return cover.Has(n)
	}
}
