// Package muster decides how long a device that returns from an outage waits for its peers, and what it says meanwhile.
//
// A vault's devices come back one by one, each at its next dial. If each dealt with every other as it came, and gave up
// on the rest, the work would grow with the square of their number. So each greets with its edits, and then listens.
// The first to arrive has heard every greeting, and gives each newcomer what that one has missed. When all have
// spoken, or time is up, each says once what it holds.
//
// A muster puts off only deposits, and answers to peers that muster too. It has no clock, and sends nothing itself.
package muster

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/format"
)

const (
	// gap covers the time between two of a peer's redials.
	gap = 2500 * time.Millisecond
	// relayWait is the least time that a relay has to open. Without one, there is nowhere to muster.
	relayWait = time.Second
	// longest bounds a muster however slow the servers are, since it comes out of the promise of 30 seconds.
	longest, longestInCrowd = 8 * time.Second, 12 * time.Second
)

// Muster is one device's wait. All times are on a clock that never goes back, and is above zero.
type Muster struct {
	began     time.Duration
	relayedAt time.Duration // when this device greeted on a relay
	cameAt    time.Duration // when a peer last spoke for the first time
	closingAt time.Duration // when all had spoken, or a peer closed its own muster
	silent    []format.DeviceID
	company   []format.DeviceID // the peers that muster too
	served    []format.DeviceID
	// follower says that a peer was here first. steady says that one was never away.
	follower, steady bool
}

// Facts is what the device knows when it asks.
type Facts struct {
	Now time.Duration
	// Patience is how long a peer's answer may take.
	Patience time.Duration
	// Pressed says that the owner waits, or that the device has news that must not.
	Pressed bool
	// Saved says that the owner has just made an edit.
	Saved bool
	// Crowded says that answers are slow, and not for distance alone.
	Crowded bool
	// Behind says that a peer has shown revisions that this device lacks.
	Behind bool
	// NoRelay says that every relay has failed again.
	NoRelay bool
}

// Begin starts a muster, or returns nil if there are too few peers to gain by one.
func Begin(now time.Duration, peers []format.DeviceID) *Muster {
	if len(peers) < 2 {
		return nil
	}
	return &Muster{began: now, silent: slices.Clone(peers)}
}

// Relayed notes that this device has greeted on a relay. The vault's first is where most peers will be.
func (m *Muster) Relayed(now time.Duration, first bool) {
	if m.relayedAt == 0 || first {
		m.relayedAt = now
	}
}

// Stated notes a new statement of a peer's, whoever brought it.
func (m *Muster) Stated(peer format.DeviceID, now time.Duration) {
	if slices.Contains(m.silent, peer) {
		m.cameAt = now
	}
	if m.silent = without(m.silent, peer); len(m.silent) == 0 {
		m.closeSoon(now)
	}
}

// Letter is one that a peer has sent by a live path.
type Letter struct {
	From  format.DeviceID
	Stage format.MusterStage
	// Request says that it asks for something, and Echo that its sender has heard this device since the outage.
	Request, Echo bool
	// Direct says that no server carried it, so that it shows nothing of who has reached one.
	Direct bool
}

// Heard notes a letter.
func (m *Muster) Heard(l Letter, now time.Duration) {
	greeted := m.Holds(l.From) // A peer whose greeting was heard cannot have come much earlier.
	if m.company = without(m.company, l.From); l.Stage != format.NoMuster {
		m.company = append(m.company, l.From)
	}
	switch {
	case l.Direct:
	case l.Stage == format.NoMuster:
		m.steady = m.steady || l.Echo
	case l.Stage == format.MusterClosing:
		m.closeSoon(now)
	case !l.Request && (!greeted || len(m.served) == 0):
		m.follower = true
	}
}

func (m *Muster) closeSoon(now time.Duration) {
	if m.closingAt == 0 {
		m.closingAt = now
	}
}

// Holds reports whether what is owed to a peer waits for the closing statement.
func (m *Muster) Holds(peer format.DeviceID) bool { return slices.Contains(m.company, peer) }

// HasCompany reports whether any peer musters too.
func (m *Muster) HasCompany() bool { return len(m.company) > 0 }

// Serve reports whether this device should now give a peer that has greeted what it has missed, and counts that as done.
func (m *Muster) Serve(peer format.DeviceID, f Facts) bool {
	// Nobody came earlier if all have been heard, or if this device would have been served by now.
	first := !m.follower && (len(m.silent) == 0 || len(m.served) > 0 || m.relayedAt != 0 && f.Now >= m.firstBy(f))
	if !first || slices.Contains(m.served, peer) {
		return false
	}
	m.served = append(m.served, peer)
	return true
}

func (m *Muster) firstBy(f Facts) time.Duration { return m.relayedAt + f.Patience }

// Over reports whether the muster has ended.
func (m *Muster) Over(f Facts) bool {
	alone := m.steady && !m.HasCompany() // The outage was this device's own.
	// In a crowd an edit is pushed to the company, and ending the muster for its deposit would cost every peer a second round.
	deposits := f.Saved && (!f.Crowded || !m.HasCompany())
	return f.Pressed || deposits || f.NoRelay || alone || len(m.silent) == 0 && !f.Behind || f.Now >= m.end(f)
}

func (m *Muster) end(f Facts) time.Duration {
	// A peer may need two dials to reach the relay.
	end := min(max(m.began+gap, m.cameAt)+2*f.Patience, m.began+longest)
	switch {
	case f.Crowded && m.HasCompany():
		end = m.began + longestInCrowd
	case f.Crowded:
		end = m.began + longest // It may have to find the second relay first.
	case m.relayedAt == 0:
		end = min(end, m.began+relayWait+2*f.Patience)
	}
	if m.closingAt != 0 {
		end = min(end, m.closingAt+f.Patience)
	}
	return end
}

// Next returns when to ask again, if nothing happens before.
func (m *Muster) Next(f Facts) time.Duration {
	if m.HasCompany() && !m.follower && len(m.served) == 0 && m.relayedAt != 0 && m.firstBy(f) > f.Now {
		return min(m.end(f), m.firstBy(f))
	}
	return m.end(f)
}

func without(ids []format.DeviceID, id format.DeviceID) []format.DeviceID {
	return slices.DeleteFunc(ids, func(o format.DeviceID) bool { return o == id })
}
