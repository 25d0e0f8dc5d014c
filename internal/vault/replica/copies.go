package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/txn"
)

// A copy of a device leaves its identity by a renewal: its last revision under the old key, which
// admits the new one. That needs the passphrase, and is announced like any pairing. It accounts for
// the branch that it ends and for the counters that it names, so neither is cause for an alarm.

// copySigns is what a device has met of another copy of itself.
type copySigns struct {
	// Counter is the highest that the standing alarm rests on.
	Counter uint64 `cbor:"1,keyasint,omitempty"`
	// Tips end the revisions under this device's key that came from outside.
	Tips []format.Ref `cbor:"2,keyasint,omitempty"`
	// Leap is the counter that it last leapt to, and Lane picks its mailbox slots.
	Leap uint64 `cbor:"3,keyasint,omitempty"`
	Lane uint8  `cbor:"4,keyasint,omitempty"`
}

// copyWatch is what a running replica needs to notice its copies' revisions.
type copyWatch struct {
	watched format.DeviceID
	ownTips []format.Ref
	// renewals lists the renewals that are stored ahead of the branches that they end.
	renewals []*format.Revision
}

func isRenewal(a *format.Revision) bool { return a.Kind == format.Admit && a.Op.Renewal != 0 }

func (r *Replica) renewalsBy(author format.DeviceID) (renewals []*format.Revision) {
	for _, a := range r.roster.Acts {
		if a.Author == author && isRenewal(a) {
			renewals = append(renewals, a)
		}
	}
	return renewals
}

// renewedUpTo returns the highest counter that a renewed copy of this device can have used.
func (r *Replica) renewedUpTo() (counter uint64) {
	for _, a := range r.renewalsBy(r.local.ID) {
		counter = max(counter, a.Op.Renewal)
	}
	return counter
}

// startWatching begins afresh when the replica has started, or has taken a new identity.
func (r *Replica) startWatching() {
	if r.watched == r.local.ID {
		return
	}
	if r.watched != (format.DeviceID{}) {
		r.state.Copy = copySigns{}
	}
	r.copyWatch = copyWatch{watched: r.local.ID, ownTips: slices.Clone(r.local.Graph.Tips(r.local.ID))}
	for _, a := range r.roster.Acts {
		if isRenewal(a) && !r.local.Graph.Holds(a.Ref()) {
			r.renewals = append(r.renewals, a)
		}
	}
}

// suspect records the counter behind a `restored` alarm that is about to be raised.
func (r *Replica) suspect(counter uint64) {
	if f := r.findings.About(findings.Restored, r.local.ID); f == nil || f.Acknowledged || f.Resolved {
		r.state.Copy.Counter = 0
	}
	r.state.Copy.Counter = max(r.state.Copy.Counter, counter)
}

// watchOwnChain raises `restored` for a revision under this device's key that it did not write.
// Its signature was checked on the way in, so no peer can make one up.
func (r *Replica) watchOwnChain() {
	tips, signs := r.local.Graph.Tips(r.local.ID), &r.state.Copy
	if r.watched != r.local.ID || slices.Equal(tips, r.ownTips) {
		return
	}
	known := r.ownTips
	r.ownTips = slices.Clone(tips)
	for _, t := range tips {
		if n := r.local.Graph.Get(t.Hash); slices.Contains(known, t) || n != nil && n.Local {
			continue
		}
		superseded := func(old format.Ref) bool { return r.local.Graph.Under([]format.Ref{t}).Has(old) }
		signs.Tips = append(slices.DeleteFunc(signs.Tips, superseded), t)
		if !r.leftByCopy(t) {
			r.metRevision()
		}
	}
}

func (r *Replica) metRevision() {
	r.suspect(0)
	if r.state.Restored == 0 && !r.leapt {
		r.rolledBack(0)
	} else if !r.findings.Raised(findings.Restored, r.local.ID) {
		r.findings.Report(findings.Finding{Kind: findings.Restored, Devices: []format.DeviceID{r.local.ID}})
	}
}

// leftByCopy reports whether a revision leads to a renewal, or may lead to one whose branch is still arriving.
func (r *Replica) leftByCopy(t format.Ref) bool {
	return slices.ContainsFunc(r.renewalsBy(t.Author), func(a *format.Revision) bool {
		if !r.local.Graph.Holds(a.Ref()) {
			return t.Seq < a.Seq
		}
		return r.local.Graph.Under([]format.Ref{a.Ref()}).Has(t)
	})
}

// noteRenewal takes in a renewal that has just been stored.
func (r *Replica) noteRenewal(a *format.Revision) {
	r.renewals = append(r.renewals, a)
	if n := r.local.Graph.Get(a.Hash); a.Author != r.local.ID || n != nil && n.Local {
		return
	}
	// Above the copy's counters, any later sign is one that this renewal cannot explain.
	r.pass(a.Op.Renewal)
	r.state.Lease = max(r.state.Lease, r.counter)
	r.tx.Mark(txn.State)
	r.judgeSigns()
}

// closeBranches ends the alarms that renewals account for, once their branches have arrived.
// It raises those that had to wait for them.
func (r *Replica) closeBranches() {
	var unexplained []format.DeviceID
	r.renewals = slices.DeleteFunc(r.renewals, func(a *format.Revision) bool {
		if r.roster.Get(a.Author).Standing() == membership.Removed {
			return true // Its removal has ended them.
		}
		if !r.local.Graph.Holds(a.Ref()) {
			return false
		}
		if !r.forkedBesideRenewals(a.Author) {
			r.findings.Withdraw(findings.Equivocation, a.Author)
		} else {
			unexplained = append(unexplained, a.Author)
		}
		if a.Author == r.local.ID {
			r.judgeSigns()
		}
		return true
	})
	for _, author := range unexplained {
		r.equivocated(author)
	}
}

// judgeSigns ends `restored` if renewals account for all that raised it, and raises it for what they leave out.
func (r *Replica) judgeSigns() {
	signs := &r.state.Copy
	switch strange := slices.ContainsFunc(signs.Tips, func(t format.Ref) bool { return !r.leftByCopy(t) }); {
	case strange && !r.findings.Raised(findings.Restored, r.local.ID):
		r.metRevision()
	case !strange && signs.Counter <= r.renewedUpTo() && r.findings.Raised(findings.Restored, r.local.ID):
		r.findings.Withdraw(findings.Restored, r.local.ID)
		r.state.Restored, r.leapt = 0, false
		r.tx.Mark(txn.Statement | txn.Upkeep | txn.State)
		r.restoredChanged()
	}
}

// openTips leaves out the tips that are renewals.
func (r *Replica) openTips(tips []format.Ref) []format.Ref {
	return slices.DeleteFunc(slices.Clone(tips), func(t format.Ref) bool {
		a := r.acts[t.Hash]
		return a != nil && isRenewal(a.Revision)
	})
}

// forkedBesideRenewals reports whether an author has a second branch that leads to no renewal, even if it has merged since.
func (r *Replica) forkedBesideRenewals(author format.DeviceID) bool {
	tips, used := r.local.Graph.Tips(author), map[uint64]bool{}
	if len(r.openTips(tips)) > 1 {
		return true
	}
	var renewed []format.Ref
	for _, a := range r.renewalsBy(author) {
		renewed = append(renewed, a.Ref())
	}
	for l := range r.local.Graph.Between(author, renewed, tips) {
		if used[l.Seq] {
			return true
		}
		used[l.Seq] = true
	}
	return false
}

// forkExplained reports whether all branches of an author's chain but one end in renewals. claimed
// lists the tips that the author says it has. While such a branch is arriving, nothing can be told yet.
func (r *Replica) forkExplained(author format.DeviceID, claimed []format.Ref) bool {
	renewals := r.renewalsBy(author)
	if len(renewals) == 0 {
		return false
	}
	open, claimed := r.openTips(r.local.Graph.Tips(author)), r.openTips(claimed)
	arriving := func(a *format.Revision) bool { return !r.local.Graph.Holds(a.Ref()) }
	beside := func(t format.Ref) bool { return !r.local.Graph.Holds(t) && t.Seq <= history.TopOf(open, author) }
	return slices.ContainsFunc(renewals, arriving) || !r.forkedBesideRenewals(author) && len(claimed) <= 1 && !slices.ContainsFunc(claimed, beside)
}
