package server

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/coder/websocket"

	"keystead.example/keystead/internal/wire"
)

// WebSocket returns a handler that takes connections through a reverse proxy,
// on any path. The TLS stream runs inside binary messages, so the proxy learns
// no more than the network does. X-Forwarded-For is believed only from trusted.
func (s *Server) WebSocket(trusted []netip.Prefix) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		st := s.admitStream(clientAddr(r, trusted))
		if st == nil {
			w.Header().Set("Connection", "close")
			http.Error(w, "busy", http.StatusServiceUnavailable)
			return
		}
		ws, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{wire.ALPN}})
		if err != nil {
			st.end()
			return
		}
		st.start(websocket.NetConn(st.ctx, ws, websocket.MessageBinary))
	})
}

// clientAddr walks back through the proxies for as long as each is trusted to
// name the one before. A forwarded address has no port.
func clientAddr(r *http.Request, trusted []netip.Prefix) netip.AddrPort {
	addr, _ := netip.ParseAddrPort(r.RemoteAddr)
	hops := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
	for _, hop := range slices.Backward(hops) {
		before, err := netip.ParseAddr(strings.TrimSpace(hop))
		if err != nil || !slices.ContainsFunc(trusted, func(p netip.Prefix) bool { return p.Contains(addr.Addr().Unmap()) }) {
			break
		}
		addr = netip.AddrPortFrom(before, 0)
	}
	return addr
}
