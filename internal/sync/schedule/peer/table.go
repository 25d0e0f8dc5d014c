// Package peer is the table of the other paired devices, as the scheduler sees them: whether each is here and by
// which links, what it has been sent and answered, and whether the two agree. It sends nothing.
package peer

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/history"
	"keystead.example/keystead/internal/vault/replica"
)

// Table is a device's peers.
type Table struct {
	clock   *clock.Clock
	links   *link.Table
	replica *replica.Replica
	x       *exchange.Exchange

	All []*Peer // by ID
}

// NewTable returns a table with no peers.
func NewTable(c *clock.Clock, links *link.Table, r *replica.Replica, x *exchange.Exchange) *Table {
	return &Table{clock: c, links: links, replica: r, x: x}
}

// Get returns nil for a device that is no peer.
func (t *Table) Get(id format.DeviceID) *Peer {
	for _, p := range t.All {
		if p.Known.ID == id {
			return p
		}
	}
	return nil
}

// Any reports whether some peer passes a test.
func (t *Table) Any(pass func(*Peer) bool) bool { return slices.ContainsFunc(t.All, pass) }

// That returns the peers that pass a test.
func (t *Table) That(pass func(*Peer) bool) (peers []*Peer) {
	for _, p := range t.All {
		if pass(p) {
			peers = append(peers, p)
		}
	}
	return peers
}

// MustFetchFrom reports whether a peer has history that this device needs.
func (t *Table) MustFetchFrom(p *Peer) bool { return t.replica.Contact.MustFetchFrom(p.Known) }

// Owes reports whether a peer lacks something that this device can give it.
func (t *Table) Owes(p *Peer) bool { return t.x.Owes(p.Known) }

// LacksOwn reports whether a peer lacks revisions that this device has written.
func (t *Table) LacksOwn(p *Peer) bool {
	return len(t.replica.Graph().Outside(t.replica.ID(), p.Known.Frontier, history.Likely)) > 0
}

// Outstanding reports whether this device and a peer have yet to agree.
func (t *Table) Outstanding(p *Peer) bool {
	if t.replica.IsRestored() || p.Known.Stated.Restored || p.Unread > p.Known.Stated.Counter {
		return true
	}
	return t.Owes(p) || t.MustFetchFrom(p) || len(t.replica.Wanted.MissingChunks()) > 0 && t.replica.Wanted.HasChunksFor(p.Known)
}

// Expect notes that a peer has been sent something that it should answer.
func (t *Table) Expect(p *Peer) {
	if p.AskedAt == 0 && p.Presence != Away {
		p.AskedAt = t.clock.Now
	}
}

// WaitsForNews notes that a peer must hear this device's next statement, if need be by mailbox.
func (t *Table) WaitsForNews(p *Peer) {
	t.replica.Statements.Outdate()
	p.Known.SetWaitsFor(t.replica.Rollback.Counter() + 1)
	t.replica.Touch()
	if p.Presence != Here {
		t.links.ReviewBoxes(tuning.Gather)
	}
	// One that has only lost its path is never found to be away, if nothing else is unsettled.
	if p.Presence != Away && p.UnconfirmedAt == 0 {
		p.UnconfirmedAt = t.clock.Now + tuning.HolderWait
	}
}

// RecentSign reports whether a sign of a running copy is recent. One that runs gives a sign at each beacon.
func (t *Table) RecentSign(sign time.Duration) bool { return t.clock.Within(sign, 2*tuning.Beacon) }

// Copied reports whether a peer's latest statement may speak for only one of its copies.
func (t *Table) Copied(p *Peer) bool { return len(p.Known.Copies) > 0 || t.RecentSign(p.CopiedAt) }

// MayBeCopied reports whether a peer has given any sign of a copy. At first one only seems to have been restored.
func (t *Table) MayBeCopied(p *Peer) bool { return t.Copied(p) || t.RecentSign(p.RestoredAt) }
