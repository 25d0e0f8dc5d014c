// Package pool makes a keeper's decisions: whom it admits, retires and restores, and what the next edition says.
// It has no I/O and no clock. See journal/the-keeper.md.
package pool

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	day = 24 * time.Hour
	// maxSkew bounds how long a server whose clock ran ahead is kept from registering anew.
	maxSkew = day
	// maxStrangers is how many of one network serve in a role. As many again may be listed as retiring.
	maxStrangers = 8
	// maxText keeps the servers' addresses and keys within what a list may have once it is compressed.
	maxText = 320 << 10
	// entrySize and vouchSize are what an entry without its addresses, and a vouch, come to at most when compressed.
	entrySize, vouchSize = 64, 72
	// maxConvicted bounds the keys that are remembered, since a liar can make any number.
	maxConvicted = 4096
)

var roles = []wire.Role{wire.Relay, wire.Mailbox}

// Member is a server that has proved its key and its first address.
type Member struct {
	Registration
	Joined  time.Time
	Network string
	Vouched bool
	// Draining is when it asked to leave, and Retired when it was taken out of service for failing. Each may be zero.
	Draining, Retired time.Time
	// Failures and Passes count rounds in a row.
	Failures, Passes int
	// Others counts the failures in a row of each further address that has ever passed.
	Others map[string]int
	Last   Report
}

// Pool is all that a keeper must store besides its edition. It is not safe for concurrent use.
type Pool struct {
	Members   []*Member // oldest first
	Convicted []wire.Key
	// Doubted counts the rounds in a row in which most servers failed, and enough others answered.
	Doubted int
	// Seen is the time of the latest round or registration.
	Seen time.Time `json:",omitzero"`

	charter *serverlist.List
	banned  []wire.Key

	reservedEntries, reservedText int
}

// SetCharter gives the pool the publisher's word, before any other call. Only that list's heading is used.
func (p *Pool) SetCharter(charter *serverlist.List) {
	p.charter = charter
	for _, m := range p.Members {
		m.Vouched = p.Vouches(m.Registration)
	}
}

// Vouches reports whether an operator of the charter has signed for a server.
func (p *Pool) Vouches(r Registration) bool {
	return p.charter.Charter.VouchHolds(r.server(r.Addrs), r.Vouch)
}

// SetBanned replaces the keys that a person has shut out.
func (p *Pool) SetBanned(keys []wire.Key) {
	p.banned = keys
	p.Members = slices.DeleteFunc(p.Members, func(m *Member) bool { return slices.Contains(keys, m.Key) })
}

// Convict shuts out a member that a proof shows to have lied, and reports whether the key was one's.
func (p *Pool) Convict(key wire.Key) bool {
	m := p.Find(key)
	if m == nil {
		return false
	}
	p.Members = slices.DeleteFunc(p.Members, func(other *Member) bool { return other == m })
	p.Convicted = append(p.Convicted[max(len(p.Convicted)+1-maxConvicted, 0):], key)
	return true
}

// Find returns the member with a key, or nil.
func (p *Pool) Find(key wire.Key) *Member {
	if i := slices.IndexFunc(p.Members, func(m *Member) bool { return m.Key == key }); i >= 0 {
		return p.Members[i]
	}
	return nil
}

// Check says why a registration is refused unseen, or whether Admit needs a probe of it.
func (p *Pool) Check(r Registration, now time.Time) (needsProbe bool, err error) {
	ours := r.Pool == p.charter.Charter.Publisher || slices.ContainsFunc(p.charter.Succession, func(h serverlist.Handover) bool { return h.Key == r.Pool })
	switch m := p.Find(r.Key); {
	case !ours:
		return false, errors.New("the key after # is not this pool's")
	case slices.Contains(p.banned, r.Key):
		return false, errors.New("this server's key is banned")
	case slices.Contains(p.Convicted, r.Key):
		return false, errors.New("this server's key has signed two receipts that contradict each other")
	case r.Time.Sub(now).Abs() > maxSkew:
		return false, errors.New("this server's clock is more than a day from the keeper's")
	case m == nil && r.Leaving:
		return false, errors.New("this server is not listed, and may be stopped")
	case m == nil:
		return true, nil
	case !r.Time.After(m.Time):
		return false, errors.New("the keeper has a later registration of this server; was its clock set back?")
	default:
		return !slices.Equal(m.Addrs, r.Addrs) || !slices.Equal(m.Roles, r.Roles), nil
	}
}

// Admit takes a registration. probed may be nil if Check needed none. A member that moves keeps its age.
func (p *Pool) Admit(r Registration, probed *Report, now time.Time) error {
	needsProbe, err := p.Check(r, now)
	if err != nil {
		return err
	}
	p.followClock(now)
	old, next := p.Find(r.Key), Member{Joined: now}
	if old != nil {
		next = *old
	}
	if r.has(wire.Mailbox) && !next.has(wire.Mailbox) {
		next.Joined = now // Time as a relay earns no trust with deposits.
	}
	next.Registration, next.Vouched = r, p.Vouches(r)
	switch {
	case needsProbe && probed == nil:
		return errors.New("the server has to be probed again")
	case needsProbe && probed.Fault != "":
		return fmt.Errorf("the keeper's probe of %s failed: %s", r.Addrs[0], probed.Fault)
	case needsProbe:
		next.Others = nil
		next.take(*probed)
	}
	if needsProbe || next.textSize() > old.textSize() {
		if err := p.roomFor(&next); err != nil {
			return err
		}
	}
	if !r.Leaving {
		next.Draining = time.Time{}
	} else if next.Draining.IsZero() {
		next.Draining = now
	}
	if old == nil {
		p.Members = append(p.Members, &next)
	} else {
		*old = next
	}
	return nil
}

// textSize is no less than what a member adds to a compressed list.
func (m *Member) textSize() int {
	size := entrySize
	if m.Vouched {
		size += vouchSize + len(m.Operator)
	}
	for _, addr := range m.Addrs {
		size += len(addr)
	}
	return size * len(m.Roles)
}

func (p *Pool) roomFor(next *Member) error {
	entries, text := p.reservedEntries+len(next.Roles), p.reservedText+next.textSize()
	listed, serving := map[wire.Role]int{}, map[wire.Role]int{}
	for _, m := range p.Members {
		if m.Key == next.Key {
			continue
		}
		entries, text = entries+len(m.Roles), text+m.textSize()
		for _, role := range m.Roles {
			if !m.Vouched && m.Network == next.Network {
				if listed[role]++; m.serves() {
					serving[role]++
				}
			}
		}
	}
	tenths := 10
	if !next.Vouched {
		tenths = 9 // Strangers must not keep the vouched out.
	}
	if entries > serverlist.MaxServers*tenths/10 || text > maxText*tenths/10 {
		return errors.New("the pool is full")
	}
	for _, role := range next.Roles {
		if !next.Vouched && (serving[role] >= maxStrangers || listed[role] >= 2*maxStrangers) {
			return fmt.Errorf("the pool has enough servers in the network %s", next.Network)
		}
	}
	return nil
}

func (m *Member) serves() bool { return m.Retired.IsZero() && m.Draining.IsZero() }

// State is a member's standing.
type State string

// The states.
const (
	Probation State = "on probation"
	Serving   State = "in service"
	Draining  State = "draining"
	Retired   State = "retired"
)

// State returns the member's standing.
func (m *Member) State(now time.Time) State {
	switch {
	case !m.Retired.IsZero():
		return Retired
	case !m.Draining.IsZero():
		return Draining
	case slices.ContainsFunc(m.Roles, func(role wire.Role) bool { return m.halvings(role, now) > 0 }):
		return Probation
	}
	return Serving
}
