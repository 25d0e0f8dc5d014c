package peer

import (
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// TimedOutWith is TimedOut for a peer's answer, which that peer's link may hold up too.
func (t *Table) TimedOutWith(p *Peer, deadline time.Duration) bool {
	return t.links.TimedOut(deadline) && (p.FullUntil <= t.clock.Now || t.clock.Passed(deadline+gauge.LongestJam))
}

// Seal closes a letter for a live path, and tells its readers if they must be patient.
func (t *Table) Seal(letter *format.Letter, enclosed []*history.Node, readers ...*replica.Peer) []byte {
	letter.Full = t.links.Narrow() && t.links.Full()
	return t.x.SealLive(letter, enclosed, readers...)
}

// NoteFull follows a letter that is no replay.
func (t *Table) NoteFull(p *Peer, m Delivery) {
	if p.FullUntil = 0; m.Full {
		p.FullUntil, p.SaidFullAt = t.clock.Now+gauge.LongestJam, t.clock.Now
	}
}

// MailboxesWaitUntil returns until when reads and check-ins wait. Each may bring every peer's deposit, so on a
// narrow link they go one at a time. While a peer that is here has something to exchange, they get only a share of it.
func (t *Table) MailboxesWaitUntil() (until time.Duration) {
	if !t.links.Narrow() || t.links.Leaving {
		return 0
	}
	turn := tuning.ReadTurn
	if t.Any(t.IsPartner) {
		until, turn = t.links.MailboxRest, tuning.LongestRest
	}
	if t.CatchesUp() {
		until = max(until, t.links.MailboxAt+2*tuning.LongestRest) // Their heads repeat the acts that this device lacks.
	}
	for _, l := range t.links.All {
		if b := l.Box; b != nil && b.Outstanding() {
			until = max(until, b.SentAt+turn, min(b.ComingUntil, b.SentAt+tuning.LongestRest))
		}
	}
	return until
}

// CatchesUp reports whether this device is getting revisions over a narrow link from a peer that is here.
func (t *Table) CatchesUp() bool {
	return t.links.Narrow() && t.Any(func(p *Peer) bool { return t.IsPartner(p) && t.MustFetchFrom(p) })
}

// IsPartner reports whether a peer has lately spoken, and has yet to agree with this device.
func (t *Table) IsPartner(p *Peer) bool {
	return p.Via != nil && t.clock.Within(p.SpokeAt, tuning.PartnerFor) && t.Outstanding(p)
}
