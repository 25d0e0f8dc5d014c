package transport

import (
	"net/url"
	"strings"

	"keystead.example/keystead/internal/proto/wire"
)

// Through returns a server with the addresses by which relays join a WebSocket to it, in the relays' order. The key is
// still the server's own, so a relay can only delay or drop. It reports false if no relay takes WebSockets.
func Through(relays []wire.Server, role wire.Role, server wire.Server) (wire.Server, bool) {
	var addrs []string
	publicOnly := true
	for _, relay := range relays {
		if _, webSockets := relay.Addrs(); len(webSockets) > 0 {
			if u, err := url.Parse(webSockets[0]); err == nil {
				u.RawQuery = strings.TrimPrefix(u.RawQuery+"&", "&") + wire.Tunnel{To: wire.TargetOf(role, server.Key), Pass: wire.TokenID(relay.Token)}.Query()
				addrs, publicOnly = append(addrs, u.String()), publicOnly && relay.PublicOnly
			}
		}
	}
	if addrs != nil {
		server.Addr, server.Also, server.PublicOnly = addrs[0], strings.Join(addrs[1:], " "), publicOnly
	}
	return server, addrs != nil
}
