package peering

import (
	"time"

	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/trust"
)

// Silence is as in package peers.
func (ct *Contact) Silence(p *peers.Peer) time.Duration { return ct.peers.Silence(p) }

// Overdue reports whether a peer has been silent for longer than is ordinary, or
// than it promised.
func (ct *Contact) Overdue(p *peers.Peer) bool {
	// A statement that has only now arrived may have lain in a mailbox for days.
	silence := ct.peers.Silence(p)
	return silence > peers.StaleAfter || breaksPromise(p, max(ct.local.Since(p.Arrived), min(silence, ct.sinceStated(p))))
}

// HasOnlyOldWord reports whether a peer's latest statement is itself older than its silence may be. An overdue peer
// can have a fresh one, since devices that take turns answer only what the other said a turn ago.
func (ct *Contact) HasOnlyOldWord(p *peers.Peer) bool {
	age := max(ct.local.Since(p.Arrived), ct.sinceStated(p))
	return age > peers.StaleAfter || breaksPromise(p, age)
}

func (ct *Contact) sinceStated(p *peers.Peer) time.Duration {
	return ct.local.Since(p.Stated.Time - p.KnownSkew().Milliseconds())
}

// breaksPromise reports whether an always-on peer should have spoken again after so long.
func breaksPromise(p *peers.Peer, age time.Duration) bool {
	promised := time.Duration(min(p.Stated.Beacon, 1<<20)) * time.Minute
	return promised > 0 && age > promised*5/2
}

// NeverSpoke reports whether a peer's pairing was cut short before it said anything, by its sponsor's account and all
// other peers'. A device cannot save an edit until it has fetched the vault, so such a one has no news.
func (ct *Contact) NeverSpoke(p *peers.Peer) bool {
	echoes := func(other *peers.Peer) bool { row := other.Stated.Row(p.ID); return row != nil && row.Echo != 0 }
	sponsor := ct.peers.Get(p.Admission.Author)
	told := p.Admission.Author == ct.local.ID && !ct.local.IsRestored() || sponsor != nil && sponsor.Stated.Row(p.ID) != nil
	return told && !trust.IsRenewal(p.Admission) && p.Stated.Counter == 0 && ct.local.Graph.Top(p.ID) == 0 && !ct.peers.Any(echoes)
}

// A peer may say that it has something, and then stay away for good while it is still paired. Whatever holds up
// checkpoints until that has come must ask here, so that the wait ends. It is still fetched if it turns up.

// KnownAbsent is IsAbsent for a caller that has not checked that this device is in touch. After a week off, all peers look absent.
func (ct *Contact) KnownAbsent(p *peers.Peer) bool { return ct.peers.IsAbsent(p) && ct.Informed() }

// ExpectsRevisionsOf is ExpectsActsOf for all revisions.
func (ct *Contact) ExpectsRevisionsOf(p *peers.Peer) bool {
	return ct.MustFetchFrom(p) && !ct.peers.IsAbsent(p)
}
