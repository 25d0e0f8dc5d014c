package replica

import (
	"cmp"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/keys"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// act is a stored revision of a kind that stands without its ancestors.
type act struct {
	*format.Revision
	pos    uint64
	stored int64
}

func byArrival(a, b *act) int { return cmp.Compare(a.pos, b.pos) }

// holdsAct reports whether an act is stored with its body. A dismissal leaves out
// the body of a removal.
func (r *Replica) holdsAct(h format.Hash) bool {
	a := r.acts[h]
	return a != nil && (a.Kind != format.Remove || a.Whole())
}

func (r *Replica) storeAct(rev *format.Revision) {
	a := r.acts[rev.Hash]
	if a == nil {
		a = &act{pos: r.nextPos(), stored: r.local.Wall}
	}
	a.Revision = rev
	r.acts[rev.Hash] = a
	r.tx.Mark(txn.Upkeep)
	r.tx.Put(kv.Acts, kv.PosKey(a.pos), format.Encode(&local.Entry{Signed: rev.Raw, Stored: a.stored}))
}

// enactLater stores a checked act, which takes effect with others at the next enact.
func (r *Replica) enactLater(rev *format.Revision) {
	r.storeAct(rev)
	r.signers.learn(rev)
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
	before := r.roster
	r.buildRoster()
	r.beginProvisional(before)
	r.rosterChanged()
	faulted := map[wire.Key]bool{}
	for _, rev := range acts {
		if isRenewal(rev) {
			r.noteRenewal(rev)
		}
		if rev.Kind == format.Keep {
			r.state.Held = 0 // It may have made them apply, and then no settle will say so.
		}
		if rev.Kind == format.Settle && rev.Author != r.local.ID && r.roster.Counts(rev) {
			r.state.Held = 0 // The last count is out of date, and unsettled knows better.
		} else if rev.Kind != format.Evidence {
			r.announceAct(rev)
		} else if f := rev.Op.Fault; !faulted[f.Server] && len(faulted) < findings.MaxFindings && r.state.Joining == nil {
			faulted[f.Server] = true
			r.reportFault(f)
		}
	}
	r.state.Uncounted = r.state.Uncounted || slices.ContainsFunc(acts, func(rev *format.Revision) bool { return rev.Kind != format.Evidence && rev.Kind != format.Servers })
	r.standingChanged(before)
	r.advanced()
}

func (r *Replica) buildRoster() {
	r.loadIntroduction()
	acts := make([]*format.Revision, 0, len(r.acts))
	for _, a := range r.acts {
		acts = append(acts, a.Revision)
	}
	r.roster = r.rosterOf(acts)
	r.signers = signers{roster: r.roster}
	r.tx.Clear(txn.Roster)
}

func (r *Replica) rosterOf(acts []*format.Revision) *membership.Roster {
	return r.roster.Rebuild(acts, r.intro.vouched()...)
}

// rosterChanged drops all that was derived from the earlier roster.
func (r *Replica) rosterChanged() {
	r.records, r.writeKey, r.grants, r.onPaper = nil, nil, keys.Grants{}, nil
	r.retryChecks()
	r.tx.Mark(txn.Records | txn.Upkeep)
	r.openGrants()
	r.listPeers()
	r.startWatching()
}
