package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/txn"
)

func (r *Replica) storeAct(rev *format.Revision) { r.trust.Store(rev, r.nextPos) }

// enactLater stores a checked act, which takes effect with others at the next enact.
func (r *Replica) enactLater(rev *format.Revision) {
	r.storeAct(rev)
	r.trust.LearnSigner(rev)
	r.unenacted = append(r.unenacted, rev)
	r.tx.MarkIf(rev.Kind.IsMembership(), txn.Roster)
}

// enactSoon is enactLater, but a change of membership takes effect at once: it decides which edits apply.
func (r *Replica) enactSoon(rev *format.Revision) {
	if r.enactLater(rev); r.tx.Has(txn.Roster) {
		r.enact()
	}
}

// enact stores checked acts, and lets them and all that were waiting take effect.
func (r *Replica) enact(acts ...*format.Revision) {
	for _, rev := range acts {
		r.storeAct(rev)
	}
	acts, r.unenacted = append(r.unenacted, acts...), nil
	if len(acts) == 0 {
		return
	}
	before := r.trust.Roster()
	r.buildRoster()
	r.places.NoteEnacted()
	r.removals.BeginProvisional(before)
	r.rosterChanged()
	faulted := map[wire.Key]bool{}
	for _, rev := range acts {
		if trust.IsRenewal(rev) {
			r.rollback.NoteRenewal(rev)
		}
		if rev.Kind == format.Keep {
			r.current.ForgetHeld() // It may have made them apply, and then no settle will say so.
		}
		if rev.Kind == format.Settle && rev.Op.Reviewed == nil && rev.Author != r.local.ID && r.trust.Roster().Counts(rev) {
			r.current.ForgetHeld() // The last count is out of date, and unsettled knows better.
		} else if rev.Kind != format.Evidence {
			r.alarms.AnnounceAct(rev)
		} else if f := rev.Op.Fault; !faulted[f.Server] && len(faulted) < findings.MaxFindings && r.state.Joining == nil {
			faulted[f.Server] = true
			r.places.ReportFault(f)
		}
	}
	r.current.DoubtCounts(slices.ContainsFunc(acts, func(rev *format.Revision) bool { return rev.Kind != format.Evidence && rev.Kind != format.Servers }))
	r.alarms.StandingChanged(before)
	r.endForgotten()
	r.advanced()
}

func (r *Replica) buildRoster() {
	r.loadIntroduction()
	r.trust.BuildRoster()
}

// rosterChanged drops all that was derived from the earlier roster.
func (r *Replica) rosterChanged() {
	r.writeKey = nil
	r.current.Replace(nil)
	r.access.ForgetGrants()
	r.retryChecks()
	r.tx.Mark(txn.Records | txn.Upkeep)
	r.openGrants()
	r.noteHad()
	r.listPeers()
	r.rollback.StartWatching()
}
