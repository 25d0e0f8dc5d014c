package peering

import (
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// LossKey is where the Meta table holds the Loss of the latest salvage.
var LossKey = []byte("salvaged")

// Loss is what damage has cost a store.
type Loss struct {
	// Tips end what the store is known to have had, and Count is how many revisions under them are lost.
	Tips  []format.Ref `cbor:"1,keyasint,omitempty"`
	Count int          `cbor:"2,keyasint,omitempty"`
	// Unknown says that it may have had more.
	Unknown bool `cbor:"3,keyasint,omitempty"`
	// Whole says that nothing at all is lost, not even a note.
	Whole bool `cbor:"4,keyasint,omitempty"`
	// Raised says that the alarm has been.
	Raised bool `cbor:"5,keyasint,omitempty"`
}

// Loss returns that of the latest salvage, or nil.
func (rb *Rollback) Loss() (l *Loss) {
	if data := rb.tx.Optional(LossKey); data != nil && format.DecodeStored(data, &l) != nil {
		rb.tx.Fail(kv.ErrDamaged)
	}
	return l
}

// HeedLoss follows the loading of a store. One that has just been salvaged is restored, since it may lack a removal or a counter.
func (rb *Rollback) HeedLoss() {
	l := rb.Loss()
	if l == nil || l.Raised {
		return
	}
	l.Raised = true
	rb.tx.Put(kv.Meta, LossKey, format.Encode(l))
	rb.TrustPairings()
	rb.leap(0, true)
	rb.findings.Report(findings.Finding{Kind: findings.Restored, Devices: []format.DeviceID{rb.local.ID}, Detail: findings.Salvaged})
}

// IsMadeGood reports whether the device is known to have all the revisions again that it had before a loss.
func (rb *Rollback) IsMadeGood(l *Loss) bool { return !l.Unknown && rb.local.Graph.HoldsAll(l.Tips) }

// MayHaveLostEdits reports whether the device may lack edits that it once had, which no peer has brought back,
// and the owner has yet to acknowledge that.
func (rb *Rollback) MayHaveLostEdits() bool {
	return rb.findings.Any(func(f *findings.Finding) bool {
		if f.Kind != findings.Restored || f.Acknowledged || f.Resolved {
			return false
		}
		if l := rb.Loss(); f.Detail == findings.Salvaged && l != nil {
			return !rb.IsMadeGood(l)
		}
		return f.IsShort() || rb.isAloneUnrefilled()
	})
}

func (rb *Rollback) isAloneUnrefilled() bool { return len(rb.peers.All()) == 0 && !rb.state.Refilled }

// SetRefilled stores whether a peer has refilled the device, since the alarm may outlast that peer.
func (rb *Rollback) SetRefilled(refilled bool) {
	if rb.state.Refilled != refilled {
		rb.state.Refilled = refilled
		rb.tx.Mark(txn.State)
	}
}

// ReportShort stores the doubt that edits are lost, as a finding that IsShort.
func (rb *Rollback) ReportShort(detail string) {
	rb.findings.Report(findings.Finding{Kind: findings.Restored, Devices: []format.DeviceID{rb.local.ID}, Detail: detail})
}

// KeepDoubt comes before an admission. A sole device's doubt follows from its alarm and from its being alone. New keys end
// the one and a newcomer the other, but neither brings anything back.
func (rb *Rollback) KeepDoubt() {
	if rb.isAloneUnrefilled() && rb.findings.Raised(findings.Restored, rb.local.ID) {
		rb.reportUnrefilled(findings.RestoredShort)
	}
}

// EndUnrefilled says that this restored device waits no longer, since no peer may hold its past, or on the owner's word.
func (rb *Rollback) EndUnrefilled() {
	sources, detail := rb.Sources(), findings.Unrefilled
	if rb.await(format.DeviceID{}, sources...); len(sources) == 0 {
		detail = findings.RestoredShort
	}
	if l := rb.Loss(); !rb.MayHaveLostEdits() && (l == nil || rb.findings.Raised(findings.Restored, rb.local.ID)) { // A salvage tells its own loss.
		rb.reportUnrefilled(detail)
	}
}

func (rb *Rollback) reportUnrefilled(detail string) {
	if f := rb.findings.About(findings.Restored, rb.local.ID); f == nil || !f.Acknowledged {
		rb.ReportShort(detail)
	}
}
