package servers

import (
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// withLaterAddresses returns an earlier list in which each mailbox also has the addresses that the list in force gives its key.
// One that has moved still has the deposits of a peer that has not heard so. The earlier addresses stay, in case the later are wrong.
func withLaterAddresses(earlier, inForce *serverlist.List) *serverlist.List {
	if inForce == nil {
		return earlier
	}
	later := make(map[wire.Key]wire.Server, len(inForce.Mailboxes))
	for _, s := range inForce.Mailboxes {
		later[s.Key] = s
	}
	list := earlier
	for i, s := range earlier.Mailboxes {
		now, listed := later[s.Key]
		if !listed || now.Addr == s.Addr && now.Also == s.Also || now.PublicOnly != s.PublicOnly {
			continue
		}
		also := strings.Fields(s.Also)
		for _, addr := range append([]string{now.Addr}, strings.Fields(now.Also)...) {
			if addr != s.Addr && !slices.Contains(also, addr) {
				also = append(also, addr)
			}
		}
		if list == earlier {
			list = earlier.Clone()
		}
		list.Mailboxes[i].Also = strings.Join(also, " ")
	}
	return list
}
