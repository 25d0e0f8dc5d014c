package replica

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/membership"
)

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
	// Unopened says that it has left word which was sealed to other keys than this device's.
	Unopened    bool
	NotUpgraded bool
	Route       string
	Release     string
	Reads       uint8
	Skew        time.Duration
}

// Status describes the device. While unlocked it reads the records, to count conflicts.
func (r *Replica) Status() Status {
	r.Tick()
	if _, err := r.Records(); err == nil {
		r.countRecords()
	}
	s := Status{
		Unread: r.Unread(),
		Head:   r.local.Graph.Head(), Locked: r.author == nil, Restored: r.state.Restored != 0, Joining: r.state.Joining != nil,
		LocalOnly: r.LocalOnly(), Conflicts: r.state.Conflicts, Held: r.held(), MissingChunks: r.chunksToCome(), Uncounted: r.state.Uncounted,
	}
	for _, m := range r.Listed() {
		if !m.Paper {
			s.Devices = append(s.Devices, r.deviceStatus(m))
		}
	}
	return s
}

func (r *Replica) deviceStatus(m *membership.Member) DeviceStatus {
	d := DeviceStatus{Member: m, Route: "none"}
	for _, p := range r.peers.All() {
		if m.Removals != nil && !slices.ContainsFunc(m.Removals, func(a *format.Revision) bool { return r.peers.Confirmed(p, a) }) {
			d.Pending = append(d.Pending, p.ID)
		}
	}
	p := r.peers.Get(m.ID)
	if p == nil {
		return d
	}
	d.Release, d.Reads, d.Unopened = p.Release, p.Stated.Reads, r.leftUnopened(p)
	d.Behind, d.Ahead = r.local.Graph.Lead(p.Frontier), r.local.Graph.Lag(p.Frontier)
	if d.NotUpgraded = r.peers.NotUpgraded(p); p.Echoed != 0 {
		d.Heard = time.UnixMilli(p.Heard)
		d.Current = p.Heard <= r.local.Wall && r.local.Since(p.Heard) < currentFor && !r.MustFetchFrom(p) && r.state.Restored == 0 && r.trust.Self().Paired()
		d.Current = d.Current && p.Statement != nil && !p.Stated.Outdated() && !r.peers.Outdated()
	}
	d.Skew = p.KnownSkew()
	return d
}

// Missing counts what a newcomer still has to receive. It is zero once it holds the whole vault.
func (r *Replica) Missing() int {
	// Its sponsor waits until it wants no chunk, so a snapshot counts even if it has the history too.
	chunks := len(r.chunks.Missing()) - len(r.awaitedEditions)
	if r.state.Joining != nil {
		return max(r.local.Graph.Lag(r.state.Joining), 1) + chunks
	}
	return chunks
}

// Joining reports whether the device has yet to reach its sponsor's frontier.
func (r *Replica) Joining() bool { return r.state.Joining != nil }
