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
		return r.rosterOf(slices.DeleteFunc(slices.Clone(r.roster.Acts), func(a *format.Revision) bool { return r.acts[a.Hash].pos >= pos }))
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

// signKeeps vouches for what unpaired devices wrote and this one took in good faith: what it had
// stored before the removal, what it has erased the history under, and what is in shown.
func (r *Replica) signKeeps(shown func(format.Ref) bool) {
	if !r.Self().Paired() || r.state.Joining != nil {
		return
	}
	var timely, late []format.Cut
	for _, m := range r.roster.Members {
		if m.Paired() {
			continue
		}
		tips, lateTips := r.tipsToKeep(m, shown)
		if tips == nil && lateTips == nil || len(r.roster.Against(m)) == 0 {
			continue
		}
		keeps := r.actsBy(m.ID, maxCutKeeps, func(a *act) bool { return a.Kind == format.Keep && r.inTime(m, a.pos, a.stored) })
		if tips != nil {
			timely = append(timely, format.Cut{Device: m.ID, Tips: tips, Acts: keeps})
		}
		if lateTips != nil && !r.awaitsKeptTips(m) {
			late = append(late, format.Cut{Device: m.ID, Tips: lateTips})
		}
	}
	r.writeKeeps(timely, false)
	r.writeKeeps(late, true)
}

// awaitsKeptTips reports whether a peer is about to bring the history that leads to what is kept of m's.
// Until then even its oldest edits look as if they had come after its removal.
func (r *Replica) awaitsKeptTips(m *membership.Member) bool {
	bringing := func(p *Peer) bool { return r.MustFetchFrom(p) && r.recent(p.Arrived) }
	awaits := !r.knowsTips(m.Kept) && slices.ContainsFunc(r.peers, bringing)
	r.waiting = r.waiting || awaits
	return awaits
}

// awaitsLateKeep reports whether the records start from a checkpoint that no longer applies, since its set is
// erased. A snapshot of them would apply edits that its header lists as held, and peers would find it false.
func (r *Replica) awaitsLateKeep() bool {
	applies := r.applier()
	return slices.ContainsFunc(r.active, func(k *checkpoint) bool { return !r.checkpointApplies(k, applies) })
}

// clearLateKeeps ends the alarm about late keeps that have turned out to keep only what applied anyway.
func (r *Replica) clearLateKeeps() {
	isLate := func(a *format.Revision) bool { return a.Kind == format.Keep && a.Op.Late }
	for _, f := range r.findings {
		if f.Kind != Contested || f.Detail != LateKeep || f.Resolved {
			continue
		}
		target := r.rosterOf(slices.DeleteFunc(slices.Clone(r.roster.Acts), isLate)).Get(f.Devices[1])
		addsEdits := func(cut format.Cut) bool {
			return cut.Device == target.ID && (!r.graph.HoldsAll(cut.Tips) || r.contentBetween(target.ID, target.Kept, cut.Tips))
		}
		contested := slices.ContainsFunc(r.roster.Acts, func(a *format.Revision) bool {
			return isLate(a) && slices.ContainsFunc(a.Op.Cuts, addsEdits)
		})
		if !contested {
			f.Resolved = true
			r.saveFinding(f)
		}
	}
}

// inTime reports whether something of m's was stored before each of its removals was made, and before it arrived.
func (r *Replica) inTime(m *membership.Member, pos uint64, stored int64) bool {
	return m.Voucher != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool {
		return pos > r.acts[a.Hash].pos || stored > a.Time
	})
}

// tipsToKeep returns what signKeeps has yet to vouch for of one device's. The late tips are those
// for which the only reason is that this device has erased the history to fall back on.
func (r *Replica) tipsToKeep(m *membership.Member, shown func(format.Ref) bool) (tips, late []format.Ref) {
	for _, n := range r.graph.Outside(m.ID, m.Kept, history.Proved) {
		content := n.Kind.HasValues() || n.Kind == format.Checkpoint
		if content && (shown != nil && shown(n.Ref) || r.inTime(m, n.Pos, n.Stored)) {
			tips = append(tips, n.Ref)
		}
	}
	tips = append(tips, r.erasedInTime(m)...)
	for _, k := range r.bases() {
		timely := r.inTime(m, k.pos, k.stored) || shown != nil && shown(k.Ref())
		vouched := k.applied(m.ID)
		if m.Removals != nil && r.inTime(m, k.pos, k.stored) {
			// What it held only for a suspension that has since ended applied until the removal.
			vouched = history.Of(k.Parents, m.ID)
		}
		if !r.contentBetween(m.ID, slices.Concat(m.Kept, tips), vouched) {
			vouched = nil
		}
		if k.Author == m.ID && !r.graph.Under(slices.Concat(m.Kept, tips)).Has(k.Ref()) && r.graph.Holds(k.Ref()) {
			vouched = append(vouched, k.Ref())
		}
		if timely {
			tips = append(tips, vouched...)
		} else if k.Erased && k.Verdict != refuted {
			late = append(late, vouched...)
		}
	}
	ends := func(refs, old []format.Ref) []format.Ref {
		slices.SortFunc(refs, format.Ref.Compare)
		refs = append(r.graph.Ends(slices.Compact(refs)), old...)
		return refs[:min(len(refs), format.MaxTips)]
	}
	oldTips, oldLate := r.oldTipsToKeep(m, shown)
	return ends(tips, oldTips), ends(late, oldLate)
}

func (r *Replica) writeKeeps(cuts []format.Cut, late bool) {
	for some := range slices.Chunk(cuts, format.MaxCuts) {
		op := &format.Op{Cuts: some, Late: late}
		for _, cut := range some {
			op.After = append(op.After, r.roster.Against(r.roster.Get(cut.Device))[0].Hash)
		}
		r.writeIfAllowed(format.Keep, op) // If not, the edits stay held, and the owner can accept them.
	}
}

// applier returns the test of whether an edit applies, or else is held. It is valid until the graph changes.
func (r *Replica) applier() func(format.Ref) bool {
	kept, roster := map[format.DeviceID]history.Cover{}, r.lastRoster()
	return func(edit format.Ref) bool {
		author := roster.Get(edit.Author)
		if author == nil || author.Paired() || edit.Author == r.id {
			return true
		}
		cover, ok := kept[edit.Author]
		if !ok {
			cover = r.graph.Cover(edit.Author, r.appliesUpTo(author), history.Proved)
			kept[edit.Author] = cover
		}
		return cover.HasRef(edit)
	}
}
