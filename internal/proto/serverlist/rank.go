package serverlist

import (
	"bytes"
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"keystead.example/keystead/internal/proto/wire"
)

// strangerSeats says how many strangers may be in each window of ranks. The first window is all that a device uses while
// others stand in for failed servers, so strangers never hold both its relays, or three of its six mailboxes.
var strangerSeats = map[wire.Role]struct{ most, window int }{wire.Relay: {1, 5}, wire.Mailbox: {2, 6}}

// drawer returns each server's draw for a vault. Low is good. An operator who lacks the secret cannot choose a key that attracts it.
func drawer(secret [32]byte) func(*wire.Key) uint64 {
	label, mac, sum := []byte("keystead v1 rank\x00"), hmac.New(sha256.New, secret[:]), make([]byte, 0, sha256.Size)
	return func(key *wire.Key) uint64 {
		mac.Reset()
		mac.Write(label)
		mac.Write(key[:])
		return ^binary.BigEndian.Uint64(mac.Sum(sum))
	}
}

type candidate struct {
	*wire.Server
	score    uint64
	stranger bool
	group    *group
}

// group is an operator's servers, or the strangers of a network. It takes so many seats in each round.
type group struct{ seated, seats int }

// Rank returns the first depth servers of a role, in the order that a vault uses them. A greater depth only extends the result.
//
// The order is by draw over weight, so a change to the list moves few more vaults than must move. A stranger is put off
// if it would be one too many, and any server while another group has had fewer turns. See journal/the-server-list.md.
func (l *List) Rank(secret [32]byte, role wire.Role, depth int) []wire.Server {
	left, limit := l.candidates(secret, role), strangerSeats[role]
	ranked, strangers := make([]wire.Server, min(max(depth, 0), len(left))), 0
	for seat := range ranked {
		if seat%limit.window == 0 {
			strangers = 0
		}
		best, least := 0, -1
		for i := 0; i < len(left) && least != 0; i++ {
			putOff := left[i].group.seated / left[i].group.seats
			if left[i].stranger && strangers >= limit.most {
				putOff += MaxServers
			}
			if least < 0 || putOff < least {
				best, least = i, putOff
			}
		}
		c := left[best]
		if c.group.seated++; c.stranger {
			strangers++
		}
		ranked[seat], left = *c.Server, slices.Delete(left, best, best+1)
	}
	return ranked
}

// candidates returns the servers of a role by score.
func (l *List) candidates(secret [32]byte, role wire.Role) []candidate {
	type name struct {
		stranger bool
		text     string
	}
	servers, draw, groups := l.Servers(role), drawer(secret), map[name]*group{}
	all, alone := make([]candidate, len(servers)), make([]group, len(servers))
	for i := range servers {
		s := &servers[i]
		t, n := l.Traits(role, s.Key), name{text: s.Operator}
		if alone[i].seats = 1; !l.Vouched(role, s.Key) {
			n = name{true, t.Network}
		} else if l.Charter != nil && role == wire.Mailbox {
			alone[i].seats = max(int(l.Charter.Operators[s.Operator].Seats), 1)
		}
		g := cmp.Or(groups[n], &alone[i])
		if n.text != "" {
			groups[n] = g
		}
		all[i] = candidate{s, draw(&s.Key) / uint64(max(t.Weight, 1)), n.stranger, g}
	}
	slices.SortFunc(all, func(a, b candidate) int {
		if c := cmp.Compare(a.score, b.score); c != 0 {
			return c
		}
		return bytes.Compare(a.Key[:], b.Key[:])
	})
	return all
}

// Without returns the list less some servers of a role, for ranking. It is not signed.
func (l *List) Without(role wire.Role, drop func(wire.Server) bool) *List {
	rest := &List{Serial: l.Serial, Relays: l.Relays, Mailboxes: l.Mailboxes, Charter: l.Charter, traits: l.traits}
	if servers := slices.DeleteFunc(slices.Clone(l.Servers(role)), drop); role == wire.Relay {
		rest.Relays = servers
	} else {
		rest.Mailboxes = servers
	}
	return rest
}
