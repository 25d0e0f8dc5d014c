package pool

import (
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

const (
	// unit is the weight of the smallest machine, which leaves room for an eighth of it.
	unit = 16
	// maxStrangerSize holds down a claim that nobody has vouched for.
	maxStrangerSize = 4
	// networkShare is the vouched weight over the most that one network's strangers may have.
	networkShare = 50
)

// doublings are the ages at which a weight doubles. A relay holds nothing, so losing one costs vaults little.
var doublings = map[wire.Role][]time.Duration{
	wire.Relay:   {time.Hour, time.Hour, time.Hour},
	wire.Mailbox: {day, 3 * day, 7 * day},
}

func (m *Member) halvings(role wire.Role, now time.Time) (n int) {
	for _, age := range doublings[role] {
		if now.Sub(m.Joined) < age {
			n++
		}
	}
	return n
}

func (m *Member) listing(role wire.Role, now time.Time) serverlist.Listing {
	e := serverlist.Listing{Server: m.server(m.proved()), Retiring: !m.serves()}
	size := m.Size
	if m.Vouched {
		e.Vouch = m.Vouch
	} else {
		e.Operator, e.Network, size = "", m.Network, min(size, maxStrangerSize)
	}
	e.Weight = uint16(size * unit >> m.halvings(role, now))
	for _, word := range m.Can {
		if word != serverlist.Gateway || role == wire.Relay {
			e.Can = append(e.Can, word)
		}
	}
	if !m.Draining.IsZero() {
		e.Until = m.Draining.Add(wire.Retention).Unix()
	}
	return e
}

// Draft returns the edition that follows last, with last's serial and no signature.
func (p *Pool) Draft(last *serverlist.List, now time.Time) *serverlist.List {
	c := p.charter
	next := &serverlist.List{Serial: last.Serial, URL: c.URL, Succession: c.Succession, Charter: c.Charter}
	for _, role := range roles {
		var all []serverlist.Listing
		for _, m := range p.Members {
			if m.has(role) {
				all = append(all, m.listing(role, now))
			}
		}
		capNetworks(all)
		for _, e := range all {
			add(next, role, e)
		}
	}
	p.keepAnchors(last, next, now)
	p.nameAnchors(next, now)
	p.reserveForAnchors(next)
	return next
}

func add(l *serverlist.List, role wire.Role, e serverlist.Listing) {
	if role == wire.Relay {
		l.Relays = append(l.Relays, e.Server)
	} else {
		l.Mailboxes = append(l.Mailboxes, e.Server)
	}
	if l.SetTraits(role, e.Key, e.Traits); e.Retiring && !slices.Contains(l.Retiring, e.Key) {
		l.Retiring = append(l.Retiring, e.Key)
	}
}

// capNetworks bounds the number and the weight of each network's strangers. Admission is not enough, since a name can be pointed elsewhere later.
func capNetworks(all []serverlist.Listing) {
	vouched, networks := 0, map[string][]*serverlist.Listing{}
	for i := range all {
		switch e := &all[i]; {
		case e.Retiring:
		case e.Vouch != [64]byte{}:
			vouched += int(e.Weight)
		case len(networks[e.Network]) == maxStrangers:
			e.Retiring = true
		default:
			networks[e.Network] = append(networks[e.Network], e)
		}
	}
	for _, strangers := range networks {
		// Halving, and not scaling, leaves them alone when the vouched weight changes a little.
		for vouched > 0 && weightOf(strangers) > max(vouched/networkShare, len(strangers)) {
			for _, e := range strangers {
				e.Weight = max(e.Weight/2, 1)
			}
		}
	}
}

func weightOf(servers []*serverlist.Listing) (sum int) {
	for _, e := range servers {
		sum += int(e.Weight)
	}
	return sum
}
