package routes

import (
	"encoding/binary"
	"slices"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
)

// furtherSources is how many servers of each role are tried in one hour, besides the vault's own.
const furtherSources = 32

// EditionSources returns the servers to ask for a later edition, in order. The vault's first relay learns nothing new from that, and its anchors outlast the churn.
// The others differ from hour to hour, so that a device whose list is mostly gone finds one that is left.
func EditionSources(r *replica.Replica) (servers []wire.Server) {
	list := r.Editions.Servers()
	secret, _ := r.Places.Rendezvous()
	add := func(more ...wire.Server) {
		for _, s := range more {
			if !slices.ContainsFunc(servers, func(o wire.Server) bool { return o.Key == s.Key }) {
				servers = append(servers, s)
			}
		}
	}
	able := func(role wire.Role) *serverlist.List {
		return list.Without(role, func(s wire.Server) bool { return !list.Can(role, s.Key, serverlist.Editions) })
	}
	add(able(wire.Relay).Rank(secret.Derive("rank"), wire.Relay, 1)...)
	eras := list.Eras(secret.Derive("rank"))
	add(slices.DeleteFunc(eras[len(eras)-1].Anchors, func(s wire.Server) bool { return !list.Can(wire.Mailbox, s.Key, serverlist.Editions) })...)
	lot := secret.Derive("sources", binary.BigEndian.AppendUint64(nil, uint64(r.Now()/time.Hour.Milliseconds())))
	for _, role := range []wire.Role{wire.Mailbox, wire.Relay} {
		add(able(role).Rank(lot, role, furtherSources)...)
	}
	return servers
}
