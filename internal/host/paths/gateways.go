package paths

import (
	"slices"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/delivery"
)

// maxTunnels is how many relays one dial may ask.
const maxTunnels = 4

func hasGateway(wants []delivery.Want) bool {
	return slices.ContainsFunc(wants, func(w delivery.Want) bool { return w.Use == delivery.Gateway })
}

// narrow says how each path can be reached from here. A ticket is of use only where datagrams pass, or a gateway takes them on. It needs m.mu.
func (m *Manager) narrow(wants []delivery.Want) {
	forwards := m.config.Tickets != nil && hasGateway(wants)
	m.tunnelsBy = nil
	for i := range wants {
		w := &wants[i]
		// Only a pairing asks for Plain. Its code does not say which relays are gateways.
		if s := w.Path.Server; w.Use >= delivery.Plain && w.Path.Role == wire.Relay && s.HasWebSocket() && !slices.Contains(m.tunnelsBy, s) && len(m.tunnelsBy) < maxTunnels {
			m.tunnelsBy = append(m.tunnelsBy, s)
		}
		plain, _ := w.Path.Server.Addrs()
		if w.NoUDP = !m.takesDatagrams(w.Path.Server); w.NoUDP && w.Use != delivery.Gateway && (!forwards || plain == nil) {
			w.Use = delivery.Plain
		}
	}
}

// wayTo returns a path's server as it is to be dialled. One that a browser cannot dial is reached through the vault's gateways, or
// while pairing through the code's relays. Each dial begins at the next, since one may pass a handshake and then stall. It needs m.mu.
func (m *Manager) wayTo(path wire.Path) wire.Server {
	if m.config.CanDial(path.Server) {
		return path.Server
	}
	relays := m.tunnelsBy
	if l := m.lines[path]; l != nil && relays != nil {
		first := l.tunnels % len(relays)
		relays, l.tunnels = slices.Concat(relays[first:], relays[:first]), l.tunnels+1
	}
	server, _ := transport.Through(relays, path.Role, path.Server) // Without a relay, the dial says what a browser needs.
	return server
}
