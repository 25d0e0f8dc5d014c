package routes

import (
	"encoding/binary"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// The far mailboxes are those after the outer ones. A device that can reach no other uses some of them. Its peers cannot know
// which, so each sweep reads a few, and others the next time. Once they have found its slot they keep to that mailbox.

const (
	// farAtOnce is how many are tried together.
	farAtOnce = 6
	// farReach is what a device states that uses one.
	farReach = 15
	// Surely is the highest chance that AddFar takes.
	Surely = 4
)

// Far is some of a vault's far mailboxes, as indexes into Map.Routes.
type Far struct {
	m *Map
	// known holds those in which a peer has a slot, or this device has lately written.
	known, drawn []int
}

// AddFar adds the far mailboxes that are known to be of use, and some more by a chance of so many in Surely.
func (m *Map) AddFar(chance int) Far {
	f, r := Far{m: m}, m.replica
	if list := r.Editions.Servers(); len(m.places) == 0 || list == nil || len(list.Mailboxes) <= outerDepth {
		return f
	}
	secret, _ := r.Places.Rendezvous()
	honest := r.Editions.Servers().InService().Without(wire.Mailbox, func(s wire.Server) bool { return r.Places.Convicted(s.Key) })
	paths := Paths(secret, honest, wire.Mailbox, len(honest.Mailboxes))[min(outerDepth, len(honest.Mailboxes)):]
	// Devices that try in the same hour try the same ones. A count of hours would keep one that syncs daily to a few.
	lot := secret.Derive("far", binary.BigEndian.AppendUint64(nil, uint64(r.Now()/time.Hour.Milliseconds())))
	first, draw := int(binary.BigEndian.Uint16(lot[:])), int(lot[2])%Surely < chance
	for i, path := range paths {
		switch {
		case slices.Contains(m.places[0].anchors, slices.Index(m.Routes, Route{path, secret})): // It is written, which a far one on standby is not.
		case len(f.known) < farAtOnce && inUse(r, path):
			f.known = append(f.known, m.addMailbox(Route{path, secret}))
		case draw && (i+first)%len(paths) < farAtOnce:
			f.drawn = append(f.drawn, m.addMailbox(Route{path, secret}))
		}
	}
	return f
}

func inUse(r *replica.Replica, path wire.Path) bool {
	if _, read := r.Boxes.LastReceipt(path.Channel); !read {
		return false
	}
	box := r.Boxes.Box(path.Channel)
	for _, owner := range box.Owners {
		if slices.ContainsFunc(r.Peers.All(), func(p *replica.Peer) bool { return p.ID == owner }) {
			return true
		}
	}
	return box.WroteAt != 0 && r.Since(box.WroteAt) < wire.Retention
}

// Choose returns those to keep open, and the reach of mailboxes to state. stranded says that no other server can be reached.
func (f Far) Choose(c Conditions, stranded bool) (want []Choice, reach uint8) {
	follows := f.m.anyPeer(func(p *replica.Peer) bool { return ParseReach(p.Stated.Reach).Mailboxes == farReach })
	for _, route := range slices.Concat(f.known, f.drawn) {
		used := stranded || follows && inUse(f.m.replica, f.m.Routes[route].Path)
		if used || c.Sweep {
			want = append(want, Choice{Route: route, Rank: outerDepth, Spare: true, Standby: !used})
		}
		if stranded && c.Health[route].Open {
			reach = farReach
		}
	}
	return want, reach
}

// IsFar reports whether a choice's rank is that of a far mailbox.
func IsFar(rank int) bool { return rank >= outerDepth }
