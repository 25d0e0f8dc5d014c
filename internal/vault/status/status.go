// Package status says what a device knows of itself, and counts what it stores but does not show. The owner must hear of a held
// or unreadable edit even from a locked device, so a count that cannot be exact errs upwards.
package status

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/carried"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/content"
	"keystead.example/keystead/internal/vault/findings"
	"keystead.example/keystead/internal/vault/letters"
	"keystead.example/keystead/internal/vault/local"
	"keystead.example/keystead/internal/vault/membership"
	"keystead.example/keystead/internal/vault/peering"
	"keystead.example/keystead/internal/vault/peers"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/servers"
	"keystead.example/keystead/internal/vault/trust"
	"keystead.example/keystead/internal/vault/wanted"
)

// Reporter describes one device.
type Reporter struct {
	local       *local.Store
	trust       *trust.Acts
	peers       *peers.List
	checkpoints *checkpoint.Set
	lineage     *checkpoint.Lineage
	access      *content.Access
	carried     *carried.List
	unread      *servers.Unread
	strangers   *letters.Strangers
	basis       *content.Basis
	unfinished  *content.Unfinished
	current     *content.Current
	wanted      *wanted.Chunks
	contact     *peering.Contact
	joining     *peering.Joining
	acks        *peering.Acks
	rollback    *peering.Rollback
	findings    *findings.List
	replica     Replica
}

// Replica is all that this package may ask of the replica.
type Replica interface {
	Records() (*records.State, error)
	Tick()
	CountRecords()
}

// New returns a replica's Reporter.
func New(
	h *checkpoint.History, unread *servers.Unread, content *content.Parts, wanted *wanted.Chunks, peering *peering.Parts,
	strangers *letters.Strangers, replica Replica,
) *Reporter {
	return &Reporter{
		local: h.Local, findings: h.Findings, trust: h.Trust, peers: h.Peers, carried: h.Carried, checkpoints: h.Checkpoints,
		lineage: h.Lineage, access: content.Access, basis: content.Basis, unfinished: content.Unfinished, current: content.Current,
		wanted: wanted, replica: replica, unread: unread, contact: peering.Contact, joining: peering.Joining, rollback: peering.Rollback,
		acks: peering.Acks, strangers: strangers,
	}
}

// Status is what a device knows about itself.
type Status struct {
	Head                       format.Hash
	Uncounted                  bool
	Locked, Restored, Joining  bool
	LocalOnly, Conflicts, Held int
	MissingChunks              int
	Unread
	Devices []DeviceStatus
}

// DeviceStatus is what a device knows about one member.
type DeviceStatus struct {
	*membership.Member
	// Pending lists the peers that have not confirmed its removal.
	Pending       []format.DeviceID
	Heard         time.Time // zero if never
	Behind, Ahead int
	Current       bool
	// CopyAhead says that its key has stated edits which are lacking here, whatever its latest statement says.
	CopyAhead bool
	// Unopened says that it has left word which was sealed to other keys than this device's.
	Unopened    bool
	NotUpgraded bool
	Route       string
	Release     string
	Reads       uint8
	Skew        time.Duration
	// Persistent says that it is a browser whose latest statement has that promise.
	Persistent bool
}

// Status describes the device. While unlocked it reads the records, to count conflicts.
func (rp *Reporter) Status() Status {
	rp.replica.Tick()
	if _, err := rp.replica.Records(); err == nil {
		rp.replica.CountRecords()
	}
	s := Status{
		Unread: rp.Unread(),
		Head:   rp.local.Graph.Head(), Locked: rp.local.Locked, Restored: rp.local.Restored != 0, Joining: rp.local.Joining != nil,
		LocalOnly: rp.acks.LocalOnly(), Conflicts: rp.current.Conflicts(), Held: rp.HeldCount(), MissingChunks: rp.wanted.ChunksToCome(), Uncounted: rp.current.Uncounted(),
	}
	for _, m := range rp.strangers.Listed() {
		if !m.Paper {
			s.Devices = append(s.Devices, rp.DeviceStatus(m))
		}
	}
	return s
}

func (rp *Reporter) DeviceStatus(m *membership.Member) DeviceStatus {
	d := DeviceStatus{Member: m, Route: "none"}
	for _, p := range rp.peers.All() {
		if m.Removals != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return rp.peers.ConfirmedByEveryCopy(p, a) }) {
			d.Pending = append(d.Pending, p.ID)
		}
	}
	p := rp.peers.Get(m.ID)
	if p == nil {
		return d
	}
	d.Release, d.Reads, d.Unopened = p.Release, p.Stated.HighestRead(), rp.unread.LeftUnopened(p)
	d.Persistent = m.Browser != nil && p.Stated.IsPersistent()
	d.Behind, d.Ahead = rp.local.Graph.Lead(p.Frontier), rp.local.Graph.Lag(p.Frontier)
	if d.NotUpgraded = rp.peers.NotUpgraded(p); p.Echoed != 0 {
		d.Heard = time.UnixMilli(p.Heard)
		d.Current = p.Heard <= rp.local.Wall && rp.local.Since(p.Heard) < currentFor && !rp.contact.MustFetchFrom(p) && rp.local.Restored == 0 && rp.trust.Self().Paired()
		d.Current = d.Current && p.Statement != nil && !p.Stated.Outdated() && !rp.peers.Outdated()
	}
	d.Skew, d.CopyAhead = p.KnownSkew(), rp.contact.AwaitsOvertaken(p)
	return d
}

// currentFor is how long an echo shows that this device is up to date with a peer.
const currentFor = 5 * time.Minute
