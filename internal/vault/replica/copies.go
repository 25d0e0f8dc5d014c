package replica

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/trust"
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

// startWatching begins afresh when the replica has started, or has taken a new identity.
func (r *Replica) startWatching() {
	if r.watched == r.local.ID {
		return
	}
	if r.watched != (format.DeviceID{}) {
		r.state.Copy = copySigns{}
	}
	r.copyWatch = copyWatch{watched: r.local.ID, ownTips: slices.Clone(r.local.Graph.Tips(r.local.ID))}
	for _, a := range r.trust.Roster().Acts {
		if trust.IsRenewal(a) && !r.local.Graph.Holds(a.Ref()) {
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
		if !r.trust.LeftByCopy(t) {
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
		if r.trust.Roster().Get(a.Author).Standing() == membership.Removed {
			return true // Its removal has ended them.
		}
		if !r.local.Graph.Holds(a.Ref()) {
			return false
		}
		if !r.trust.ForkedBesideRenewals(a.Author) {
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
	switch strange := slices.ContainsFunc(signs.Tips, func(t format.Ref) bool { return !r.trust.LeftByCopy(t) }); {
	case strange && !r.findings.Raised(findings.Restored, r.local.ID):
		r.metRevision()
	case !strange && signs.Counter <= r.trust.RenewedUpTo() && r.findings.Raised(findings.Restored, r.local.ID):
		r.findings.Withdraw(findings.Restored, r.local.ID)
		r.state.Restored, r.leapt = 0, false
		r.tx.Mark(txn.Statement | txn.Upkeep | txn.State)
		r.restoredChanged()
	}
}
