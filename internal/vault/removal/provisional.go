package removal

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// A removal travels ahead of any backlog, so it can arrive before the tip at which it cuts. Its links mostly prove
// which earlier edits the cut covers. Where they do not reach, holding those edits would bring back old passwords for as
// long as the backlog takes. So those that the device was already showing stay, as provisional, while a peer has
// more to give, which may be the tip or a keep. Meanwhile the device warns, and neither writes a checkpoint nor erases.

// sourceSilence is how long a peer that has more may be silent, before agreeing with another peer matters more.
const sourceSilence = 10 * time.Second

// BeginProvisional notes the tips of the devices that have been removed since an earlier roster.
func (dr *Drafter) BeginProvisional(before *membership.Roster) {
	for _, m := range dr.trust.Roster().Members {
		if m.Removals == nil || m.ID == dr.local.ID || !before.Get(m.ID).Paired() || dr.local.Joining != nil {
			continue
		}
		if slices.ContainsFunc(dr.local.Graph.Tips(m.ID), dr.trust.AwaitsCut) {
			dr.checkpoints.SetProvisional(append(dr.checkpoints.Provisional(), dr.local.Graph.Tips(m.ID)...))
		}
	}
}

// IsDecided reports whether a provisional tip need wait no longer: it is kept, or the cut's tip has come or will not.
func (dr *Drafter) IsDecided(provisional format.Ref) bool {
	if !dr.trust.AwaitsCut(provisional) {
		return true
	}
	sources := dr.peers.That(dr.contact.MustFetchFrom)
	silent := !slices.ContainsFunc(sources, func(p *peers.Peer) bool { return dr.local.Since(p.Arrived).Abs() < sourceSilence })
	// Two devices that hold the same must show the same.
	level := func(p *peers.Peer) bool { return !dr.contact.MustFetchFrom(p) && !dr.offers.HasRevisionsFor(p) }
	return len(sources) == 0 || silent && dr.peers.Any(level)
}

func (dr *Drafter) ProvisionalEnds() bool {
	return slices.ContainsFunc(dr.checkpoints.Provisional(), dr.IsDecided)
}

// Provisional returns the tips up to which removed devices' edits are shown, although no cut or keep covers them yet.
func (dr *Drafter) Provisional() []format.Ref { return dr.checkpoints.Provisional() }
