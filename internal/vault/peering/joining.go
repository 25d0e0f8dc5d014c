package peering

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/mail"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peers"
)

// Joining compares a newcomer with its sponsor.
type Joining struct{ *shared }

// HoldsHandOver reports whether every edit that a device's hand-overs count is stored, with the attachments that it can give.
func (pr *Joining) HoldsHandOver(id format.DeviceID) bool {
	if p := pr.peers.Get(id); p != nil && pr.wanted.HasChunksFor(p) && !pr.wanted.WaitsForRoom() {
		return false
	}
	return !slices.ContainsFunc(pr.trust.Roster().Of(format.HandOver), func(a *format.Revision) bool { return a.Author == id && !pr.local.Graph.Holds(a.Ref()) })
}

// SponsorHoldsHandOver reports whether the sponsor has said that it holds this device's hand-overs. It stays
// for no more than that, so what this device has signed since, such as a checkpoint, does not count.
func (pr *Joining) SponsorHoldsHandOver() bool {
	var own []format.Ref
	for _, a := range pr.trust.Roster().Of(format.HandOver) {
		if a.Author == pr.local.ID {
			own = append(own, a.Ref())
		}
	}
	return pr.Reached(pr.trust.Self().Admission.Author, own)
}

// Heeds reports whether a device that the stored acts leave paired may be a peer. Admissions arrive ahead of
// removals, so a newcomer heeds only those that its welcome named, and those that they have admitted since.
func (pr *Joining) Heeds(m *membership.Member) bool {
	if pr.trust.Introduction() == nil {
		return true
	}
	for range mail.MaxTrial {
		if slices.Contains(pr.trust.Introduction().Paired, m.ID) {
			return true
		}
		a := m.Voucher
		if a == nil || a.Kind == format.Genesis || a.Seq <= history.TopOf(pr.local.Joining, a.Author) {
			return false
		}
		if m = pr.trust.Roster().Get(a.Author); m.Paper {
			return true
		}
	}
	return false
}

// SponsorWaitLeft returns how much longer a newcomer waits for its sponsor alone, or zero.
func (pr *Joining) SponsorWaitLeft() time.Duration {
	if pr.local.Joining == nil {
		return 0
	}
	sponsor := pr.peers.Get(pr.trust.Self().Admission.Author)
	if sponsor == nil {
		return 0
	}
	return max(peers.SponsorWait-pr.local.Since(sponsor.Arrived), 0)
}

// Arrived reports whether a newcomer holds all that its sponsor did, or all that is left of it.
// Any answer from the sponsor is later than the welcome, and shows less only after a restore.
func (pr *Joining) Arrived() bool {
	if pr.trust.Introduction() != nil {
		return false
	}
	return pr.local.Graph.HoldsAll(pr.local.Joining) || slices.ContainsFunc(pr.peers.Sources(), pr.isLevelWith)
}

func (pr *Joining) isLevelWith(p *peers.Peer) bool {
	return p.Echoed != 0 && !p.Stated.Restored && len(p.Frontier) > 0 && pr.local.Graph.HoldsAll(p.Frontier)
}

// AwaitedSeals counts those that a newcomer waits for: its sources may hold a missing chunk. Of any other, reads warn.
func (pr *Joining) AwaitedSeals() (count int) {
	for _, n := range pr.checkpoints.SealsToCome() {
		mayGive := func(p *peers.Peer) bool {
			offered := func(h format.Hash) bool { return pr.chunks.Misses(h) && !p.Lacks.Has(h) }
			holds := history.TopOf(slices.Concat(pr.local.Joining, p.Frontier), n.Author) >= n.Seq
			return holds && pr.local.Since(p.Arrived) < peers.SponsorWait && slices.ContainsFunc(pr.seals.ChunksOf(n).Essential, offered)
		}
		if slices.ContainsFunc(pr.peers.Sources(), mayGive) {
			count++
		}
	}
	return count
}

// Missing counts what a newcomer still has to receive. It is zero once it holds the whole vault.
func (pr *Joining) Missing() int {
	// Its sponsor waits until it wants no chunk, so a snapshot counts even if it has the history too.
	chunks := len(pr.chunks.Missing()) - len(pr.wanted.AwaitedEditions())
	if pr.local.Joining != nil {
		return max(pr.local.Graph.Lag(pr.local.Joining), 1) + chunks
	}
	return chunks
}

// Only a peer's latest statement shows what it holds. That it wrote an edit shows nothing: its disk may have
// been put back, or the edit may come from a backup or a copy of its folder that it never saw.

// MustSayJoined reports whether this device has joined, and its tips do not show that.
func (pr *Joining) MustSayJoined() bool { return pr.local.Joining == nil && pr.isShortOfAdmission() }

// tipsShowJoining reports whether this device is joining, and its peers see that without a mark. They would answer one
// with all that a restored device needs.
func (pr *Joining) tipsShowJoining() bool { return pr.local.Joining != nil && pr.isShortOfAdmission() }

// isShortOfAdmission goes by number as peers do, since no statement may depend on reading a spine, which can have rotted.
func (pr *Joining) isShortOfAdmission() bool {
	admission := pr.trust.Self().Admission
	return admission.Version == format.Version && pr.local.Graph.Top(admission.Author) < admission.Seq
}

// LacksOwnAdmission reports whether this device has ended joining without the history that led to its admission.
func (pr *Joining) LacksOwnAdmission() bool {
	admission := pr.trust.Self().Admission
	if pr.checkpoints.SpineHasRot() && admission.Seq <= pr.local.Graph.Floor(admission.Author) {
		return false // Each read asks, and only the spine could tell it from another branch's revision.
	}
	return pr.local.Joining == nil && admission.Version == format.Version && !pr.local.Graph.Holds(admission.Ref())
}

// GaveUpOnSponsor reports whether this device lacks edits that its sponsor had, which is silent and still paired.
// A sponsor that has answered with less has been restored, and what it had is gone.
func (pr *Joining) GaveUpOnSponsor() bool {
	p := pr.peers.Get(pr.trust.Self().Admission.Author)
	return p != nil && pr.LacksOwnAdmission() && (p.Echoed == 0 || pr.local.Since(p.Arrived) >= peers.SponsorWait && !pr.isLevelWith(p))
}

// Reached reports whether a peer has said that it holds a frontier, and wants no
// chunk that this device could give it.
func (pr *Joining) Reached(id format.DeviceID, frontier []format.Ref) bool {
	p := pr.peers.Get(id)
	unreached := func(t format.Ref) bool { return !pr.local.Graph.Cover(t.Author, p.Frontier, history.Likely).HasRef(t) }
	return p != nil && !p.Stated.Restored && !slices.ContainsFunc(frontier, unreached) && !slices.ContainsFunc(p.Wants, pr.wanted.HoldsChunk)
}

// LacksParts reports whether a peer's statement has a gap or a hole, so that it holds less than its tips say.
func (pr *Joining) LacksParts(id format.DeviceID) bool {
	p := pr.peers.Get(id)
	return p == nil || p.HasGap() || len(p.Stated.Holes) > 0
}

// AwaitsSponsor reports whether a newcomer lacks chunks that it has room for, and that its sponsor is known to hold,
// or has given up waiting for that device's history.
func (pr *Joining) AwaitsSponsor() bool {
	p := pr.peers.Get(pr.trust.Self().Admission.Author)
	if p == nil || pr.GaveUpOnSponsor() {
		return p != nil
	}
	return pr.wanted.ChunksToCome() > 0 && !pr.wanted.WaitsForRoom() && pr.wanted.HasChunksFor(p) && (!p.HasGap() || p.Lacks.Whole)
}
