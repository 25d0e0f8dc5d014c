package servers

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// withLaterAddresses returns an earlier list in which each mailbox also has the addresses that the list in force gives its key.
// One that has moved still has the deposits of a peer that has not heard so. The earlier addresses stay, in case the later are wrong.
// A server has one token at a time, so each takes the later.
func withLaterAddresses(earlier, inForce *serverlist.List) *serverlist.List {
	if inForce == nil {
		return earlier
	}
	list := earlier
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		later := map[wire.Key]wire.Server{}
		for _, s := range inForce.Servers(role) {
			later[s.Key] = s
		}
		for i, s := range earlier.Servers(role) {
			now, listed := later[s.Key]
			if !listed || now.PublicOnly != s.PublicOnly {
				continue
			}
			merged := s
			if merged.Token = now.Token; role == wire.Mailbox {
				merged.Also = alsoOfBoth(s, now)
			}
			if merged == s {
				continue
			}
			if list == earlier {
				list = earlier.Clone()
			}
			list.Servers(role)[i] = merged
		}
	}
	return list
}

func alsoOfBoth(earlier, later wire.Server) string {
	also := strings.Fields(earlier.Also)
	for _, addr := range append([]string{later.Addr}, strings.Fields(later.Also)...) {
		if addr != earlier.Addr && !slices.Contains(also, addr) {
			also = append(also, addr)
		}
	}
	return strings.Join(also, " ")
}
