package contact

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/members/membership"
	"keystead.example/keystead/internal/vault/peering/mail"
	"keystead.example/keystead/internal/vault/peering/peers"
)

// HoldsHandOver reports whether every edit that a device's hand-overs count is stored, with the attachments that it can give.
func (ct *Contact) HoldsHandOver(id format.DeviceID) bool {
	if p := ct.peers.Get(id); p != nil && ct.stock.HasChunksFor(p) && !ct.stock.WaitsForRoom() {
		return false
	}
	return !slices.ContainsFunc(ct.trust.Roster().Of(format.HandOver), func(a *format.Revision) bool { return a.Author == id && !ct.local.Graph.Holds(a.Ref()) })
}

// SponsorHoldsHandOver reports whether the sponsor has said that it holds this device's hand-overs. It stays
// for no more than that, so what this device has signed since, such as a checkpoint, does not count.
func (ct *Contact) SponsorHoldsHandOver() bool {
	var own []format.Ref
	for _, a := range ct.trust.Roster().Of(format.HandOver) {
		if a.Author == ct.local.ID {
			own = append(own, a.Ref())
		}
	}
	return ct.Reached(ct.trust.Self().Admission.Author, own)
}

// Heeds reports whether a device that the stored acts leave paired may be a peer. Admissions arrive ahead of
// removals, so a newcomer heeds only those that its welcome named, and those that they have admitted since.
func (ct *Contact) Heeds(m *membership.Member) bool {
	if ct.trust.Introduction() == nil {
		return true
	}
	for range mail.MaxTrial {
		if slices.Contains(ct.trust.Introduction().Paired, m.ID) {
			return true
		}
		a := m.Voucher
		if a == nil || a.Kind == format.Genesis || a.Seq <= history.TopOf(ct.local.Joining, a.Author) {
			return false
		}
		if m = ct.trust.Roster().Get(a.Author); m.Paper {
			return true
		}
	}
	return false
}

// SponsorWaitLeft returns how much longer a newcomer waits for its sponsor alone, or zero.
func (ct *Contact) SponsorWaitLeft() time.Duration {
	if ct.local.Joining == nil {
		return 0
	}
	sponsor := ct.peers.Get(ct.trust.Self().Admission.Author)
	if sponsor == nil {
		return 0
	}
	return max(peers.SponsorWait-ct.local.Since(sponsor.Arrived), 0)
}

// Arrived reports whether a newcomer holds all that its sponsor did, or all that is left of it.
// Any answer from the sponsor is later than the welcome, and shows less only after a restore.
func (ct *Contact) Arrived() bool {
	if ct.trust.Introduction() != nil {
		return false
	}
	return ct.local.Graph.HoldsAll(ct.local.Joining) || slices.ContainsFunc(ct.peers.Sources(), ct.isLevelWith)
}

func (ct *Contact) isLevelWith(p *peers.Peer) bool {
	return p.Echoed != 0 && !p.Stated.Restored && len(p.Frontier) > 0 && ct.local.Graph.HoldsAll(p.Frontier)
}

// AwaitedSeals counts those that a newcomer waits for: its sources may hold a missing chunk. Of any other, reads warn.
func (ct *Contact) AwaitedSeals() (count int) {
	for _, n := range ct.checkpoints.SealsToCome() {
		mayGive := func(p *peers.Peer) bool {
			offered := func(h format.Hash) bool { return ct.chunks.Misses(h) && !p.Lacks.Has(h) }
			holds := history.TopOf(slices.Concat(ct.local.Joining, p.Frontier), n.Author) >= n.Seq
			return holds && ct.local.Since(p.Arrived) < peers.SponsorWait && slices.ContainsFunc(ct.seals.ChunksOf(n).Essential, offered)
		}
		if slices.ContainsFunc(ct.peers.Sources(), mayGive) {
			count++
		}
	}
	return count
}

// Missing counts what a newcomer still has to receive. It is zero once it holds the whole vault.
func (ct *Contact) Missing() int {
	// Its sponsor waits until it wants no chunk, so a snapshot counts even if it has the history too.
	chunks := len(ct.chunks.Missing()) - len(ct.stock.AwaitedEditions())
	if ct.local.Joining != nil {
		return max(ct.local.Graph.Lag(ct.local.Joining), 1) + chunks
	}
	return chunks
}

// Only a peer's latest statement shows what it holds. That it wrote an edit shows nothing: its disk may have
// been put back, or the edit may come from a backup or a copy of its folder that it never saw.

// MustSayJoined reports whether this device has joined, and its tips do not show that. Like its peers it goes by number,
// since no statement may depend on reading a spine, which can have rotted.
func (ct *Contact) MustSayJoined() bool {
	admission := ct.trust.Self().Admission
	return ct.local.Joining == nil && admission.Version == format.Version && ct.local.Graph.Top(admission.Author) < admission.Seq
}

// LacksOwnAdmission reports whether this device has ended joining without the history that led to its admission.
func (ct *Contact) LacksOwnAdmission() bool {
	admission := ct.trust.Self().Admission
	if ct.checkpoints.SpineHasRot() && admission.Seq <= ct.local.Graph.Floor(admission.Author) {
		return false // Each read asks, and only the spine could tell it from another branch's revision.
	}
	return ct.local.Joining == nil && admission.Version == format.Version && !ct.local.Graph.Holds(admission.Ref())
}

// GaveUpOnSponsor reports whether this device lacks edits that its sponsor had, which is silent and still paired.
// A sponsor that has answered with less has been restored, and what it had is gone.
func (ct *Contact) GaveUpOnSponsor() bool {
	p := ct.peers.Get(ct.trust.Self().Admission.Author)
	return p != nil && ct.LacksOwnAdmission() && (p.Echoed == 0 || ct.local.Since(p.Arrived) >= peers.SponsorWait && !ct.isLevelWith(p))
}

// Reached reports whether a peer has said that it holds a frontier, and wants no
// chunk that this device could give it.
func (ct *Contact) Reached(id format.DeviceID, frontier []format.Ref) bool {
	p := ct.peers.Get(id)
	unreached := func(t format.Ref) bool { return !ct.local.Graph.Cover(t.Author, p.Frontier, history.Likely).HasRef(t) }
	return p != nil && !p.Stated.Restored && !slices.ContainsFunc(frontier, unreached) && !slices.ContainsFunc(p.Wants, ct.stock.HoldsChunk)
}

// LacksParts reports whether a peer's statement has a gap or a hole, so that it holds less than its tips say.
func (ct *Contact) LacksParts(id format.DeviceID) bool {
	p := ct.peers.Get(id)
	return p == nil || p.HasGap() || len(p.Stated.Holes) > 0
}

// AwaitsSponsor reports whether a newcomer lacks chunks that it has room for, and that its sponsor is known to hold,
// or has given up waiting for that device's history.
func (ct *Contact) AwaitsSponsor() bool {
	p := ct.peers.Get(ct.trust.Self().Admission.Author)
	if p == nil || ct.GaveUpOnSponsor() {
		return p != nil
	}
	return ct.stock.ChunksToCome() > 0 && !ct.stock.WaitsForRoom() && ct.stock.HasChunksFor(p) && (!p.HasGap() || p.Lacks.Whole)
}
