package peering

import (
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/txn"
)

// New keys or a removal can end the wait for a refill, on a restored device and on those that it has paired.
// Neither brings anything back, so the device remembers whom it waited for, and is in doubt until one of them answers.

// awaited is who may hold what a restore has cost this device.
type awaited struct {
	Peers []format.DeviceID `cbor:"1,keyasint,omitempty"`
	// Sponsor is the restored device from which this one has all that it holds, for as long as that one waits too.
	Sponsor format.DeviceID `cbor:"2,keyasint,omitzero"`
}

func (rb *Rollback) await(sponsor format.DeviceID, some ...*peers.Peer) {
	next := awaited{Sponsor: sponsor}
	for _, p := range some {
		next.Peers = append(next.Peers, p.ID)
	}
	if was := rb.state.Awaited; was.Sponsor != sponsor || !slices.Equal(was.Peers, next.Peers) {
		rb.state.Awaited = next
		rb.tx.Mark(txn.State)
	}
}

// AwaitNobody leaves it to the owner to end the doubt, if there is one.
func (rb *Rollback) AwaitNobody() { rb.await(format.DeviceID{}) }

// isAwaited reports whether a peer's folder is awaited, under these keys or earlier ones.
func (rb *Rollback) isAwaited(p *peers.Peer) bool {
	listed := func(id format.DeviceID) bool { return slices.Contains(rb.state.Awaited.Peers, id) }
	m := p.Member
	for range rb.trust.Roster().Members {
		if listed(m.ID) || slices.ContainsFunc(m.Admission.Op.Was, listed) {
			return true
		}
		if m = rb.trust.Roster().Predecessor(m.Admission); m == nil {
			break
		}
	}
	return false
}

// WatchAwaited raises the doubt on a newcomer whose sponsor has stopped waiting unrefilled, and ends it on any device.
func (rb *Rollback) WatchAwaited() {
	stands := func(f *findings.Finding) bool { return f.Detail == findings.Unrefilled && !f.Resolved }
	if sponsor, earliest := rb.restoredSponsor(); sponsor != nil && !rb.findings.Any(stands) {
		rb.await(sponsor.ID, earliest)
		return
	}
	if len(rb.state.Awaited.Peers) == 0 {
		return
	}
	left, sponsor := rb.peers.That(rb.isAwaited), rb.peers.Get(rb.state.Awaited.Sponsor)
	switch {
	case slices.ContainsFunc(left, func(p *peers.Peer) bool { return p.Echoed > rb.state.Copy.Leap && !rb.contact.MustFetchFrom(p) }):
		rb.findings.ResolveAll(stands)
		rb.AwaitNobody()
	case rb.state.Awaited.Sponsor == format.DeviceID{}: // The doubt has been raised.
	case sponsor == nil || len(left) == 0:
		rb.state.Awaited.Sponsor = format.DeviceID{}
		rb.tx.Mark(txn.State)
		rb.ReportShort(findings.Unrefilled)
	case !sponsor.Stated.Restored && sponsor.Stated.Counter != 0 && !rb.contact.MustFetchFrom(sponsor): // Its statement may outrun a removal.
		rb.AwaitNobody()
	}
}
