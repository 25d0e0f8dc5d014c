package peering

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
	// Outleapt counts the times that another folder has leapt past this one.
	Outleapt uint8 `cbor:"5,keyasint,omitempty"`
	// Disowned is as in its letters.
	Disowned uint64 `cbor:"6,keyasint,omitempty"`
	// Announced has the tips that it lacked when it last met them in its own slot. Earlier releases also used the key 8.
	Announced []format.Ref `cbor:"7,keyasint,omitempty"`
	// Overwrote says that it could not read all that its slot offered.
	Overwrote bool `cbor:"9,keyasint,omitempty"`
	// Number is what it calls itself whenever it is copied. Under a new one, peers would wait for one copy more.
	Number uint32 `cbor:"10,keyasint,omitempty"`
	// GoneAt is when the owner disowned a copy whose last statements may have yet to be met, or zero.
	GoneAt int64 `cbor:"11,keyasint,omitempty"`
	// DisownedAt is when the owner last said that no other copy is in use.
	DisownedAt int64 `cbor:"12,keyasint,omitempty"`
}

// copyWatch is what a running replica needs to notice its copies' revisions.
type copyWatch struct {
	watched format.DeviceID
	ownTips []format.Ref
	// slotBases are those of the last deposit that another folder had left in its slot.
	slotBases []format.Digest
	// renewals lists the renewals that are stored ahead of the branches that they end.
	renewals []*format.Revision
}

// StartWatching begins afresh when the replica has started, or has taken a new identity.
func (rb *Rollback) StartWatching() {
	if rb.watched == rb.local.ID {
		return
	}
	if rb.watched != (format.DeviceID{}) {
		rb.state.Copy = copySigns{}
	}
	rb.copyWatch = copyWatch{watched: rb.local.ID, ownTips: slices.Clone(rb.local.Graph.Tips(rb.local.ID))}
	for _, a := range rb.trust.Roster().Acts {
		if trust.IsRenewal(a) && !rb.local.Graph.Holds(a.Ref()) {
			rb.renewals = append(rb.renewals, a)
		}
	}
}

// suspect records the counter behind a `restored` alarm that is about to be raised.
func (rb *Rollback) suspect(counter uint64) {
	if f := rb.findings.About(findings.Restored, rb.local.ID); f == nil || f.Acknowledged || f.Resolved {
		rb.state.Copy.Counter = 0
	}
	rb.state.Copy.Counter = max(rb.state.Copy.Counter, counter)
}

// WatchOwnChain raises `restored` for a revision under this device's key that it did not write.
// Its signature was checked on the way in, so no peer can make one up.
func (rb *Rollback) WatchOwnChain() {
	tips, signs := rb.local.Graph.Tips(rb.local.ID), &rb.state.Copy
	if rb.watched != rb.local.ID || slices.Equal(tips, rb.ownTips) {
		return
	}
	known := rb.ownTips
	rb.ownTips = slices.Clone(tips)
	for _, t := range tips {
		n := rb.local.Graph.Get(t.Hash)
		if slices.Contains(known, t) || n != nil && n.Local {
			continue
		}
		superseded := func(old format.Ref) bool { return rb.local.Graph.Under([]format.Ref{t}).Has(old) }
		signs.Tips = append(slices.DeleteFunc(signs.Tips, superseded), t)
		if !rb.trust.LeftByCopy(t) {
			rb.metRevision()
			if signs.DisownedAt != 0 { // Its date is by its writer's clock, and so proves nothing.
				rb.alarm()
			}
		}
	}
}

func (rb *Rollback) metRevision() {
	rb.suspect(0)
	if !rb.local.IsRestored() && !rb.local.IsCopied() && !rb.leapt {
		rb.RolledBack(0)
	} else if !rb.findings.Raised(findings.Restored, rb.local.ID) {
		rb.SetRefilled(false)
		rb.findings.Report(findings.Finding{Kind: findings.Restored, Devices: []format.DeviceID{rb.local.ID}})
	}
}

// NoteRenewal takes in a renewal that has just been stored.
func (rb *Rollback) NoteRenewal(a *format.Revision) {
	rb.renewals = append(rb.renewals, a)
	if n := rb.local.Graph.Get(a.Hash); a.Author != rb.local.ID || n != nil && n.Local {
		return
	}
	// Above the copy's counters, any later sign is one that this renewal cannot explain.
	rb.pass(a.Op.Renewal)
	rb.state.Lease = max(rb.state.Lease, rb.counter)
	rb.tx.Mark(txn.State)
	if rb.local.IsCopied() {
		rb.forgetCopies() // A third one will be noticed anew.
	}
	rb.judgeSigns()
}

// CloseBranches ends the alarms that renewals account for, once their branches have arrived.
// It raises those that had to wait for them.
func (rb *Rollback) CloseBranches() {
	var unexplained []format.DeviceID
	rb.renewals = slices.DeleteFunc(rb.renewals, func(a *format.Revision) bool {
		if rb.trust.Roster().Get(a.Author).Standing() == membership.Removed {
			return true // Its removal has ended them.
		}
		if !rb.local.Graph.Holds(a.Ref()) {
			return false
		}
		if !rb.trust.ForkedBesideRenewals(a.Author) {
			rb.findings.Withdraw(findings.Equivocation, a.Author)
		} else {
			unexplained = append(unexplained, a.Author)
		}
		if a.Author == rb.local.ID {
			rb.judgeSigns()
		}
		return true
	})
	for _, author := range unexplained {
		rb.alarms.Equivocated(author)
	}
}

// judgeSigns ends `restored` if renewals account for all that raised it, and raises it for what they leave out.
func (rb *Rollback) judgeSigns() {
	signs := &rb.state.Copy
	switch strange := slices.ContainsFunc(signs.Tips, func(t format.Ref) bool { return !rb.trust.LeftByCopy(t) }); {
	case strange && !rb.findings.Raised(findings.Restored, rb.local.ID):
		rb.metRevision()
	case !strange && signs.Counter <= rb.trust.RenewedUpTo() && rb.findings.Raised(findings.Restored, rb.local.ID):
		rb.findings.Withdraw(findings.Restored, rb.local.ID)
		rb.local.Restored, rb.leapt = 0, false
		rb.forgetCopies()
		rb.tx.Mark(txn.Statement | txn.Upkeep | txn.State)
		rb.current.RestoredChanged()
	}
}
