package server

import (
	"bufio"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"keystead.example/keystead/internal/proto/wire"
)

// WebSocket returns a handler that takes connections through a reverse proxy,
// on any path. The TLS stream runs inside binary messages, so the proxy learns
// no more than the network does. X-Forwarded-For is believed only from trusted.
func (s *Server) WebSocket(trusted []netip.Prefix) http.Handler {
	warning := rate.Sometimes{Interval: time.Minute}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		addr := ClientAddr(r, trusted)
		if forwarded := addr.Port() == 0; !forwarded && len(trusted) > 0 {
			warning.Do(func() {
				s.log.Warn("limits cannot tell this proxy's clients apart: it is not a --trusted-proxy, or sent no usable X-Forwarded-For",
					"proxy", addr.Addr())
			})
		}
		st := s.admitStream(addr)
		if st == nil {
			w.Header().Set("Connection", "close")
			http.Error(w, "busy", http.StatusServiceUnavailable)
			return
		}
		if ws, err := st.upgrade(w, r); err == nil {
			st.start(s.billed(ws))
		} else {
			st.end()
		}
	})
}

// upgrade answers a request for a WebSocket.
func (st *stream) upgrade(w http.ResponseWriter, r *http.Request) (net.Conn, error) {
	m := &meter{ResponseWriter: w, stream: st}
	if r.Header.Get("Upgrade") == "" { // A device in Firefox asks so whether the server is back, and must be able to read the refusal.
		w.Header().Set("Access-Control-Allow-Origin", "*")
	}
	// A device in a browser comes from any origin. A page gains nothing by the visitor's browser, since no cookie is read.
	ws, err := websocket.Accept(m, r, &websocket.AcceptOptions{Subprotocols: []string{wire.ALPN}, InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	if tunnel, asked := wire.ParseTunnel(r.URL.Query()); asked {
		st.tunnel.Store(&tunnel)
	}
	m.ResponseWriter = nil // or an idle connection would keep its request
	return counted{websocket.NetConn(st.ctx, ws, websocket.MessageBinary), func(n int) { m.framing.Add(-int64(n)) }}, nil
}

// meter holds a WebSocket's own bytes to the rates: those that go in and do not
// come out as data. Pings and empty frames would otherwise reach no limit.
type meter struct {
	http.ResponseWriter
	stream  *stream
	framing atomic.Int64 // unpaid for, with the data that is still in buffers
}

// Hijack is how the WebSocket gets its connection.
func (m *meter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	nc, buffers, err := http.NewResponseController(m.ResponseWriter).Hijack()
	return counted{nc, m.pay}, buffers, err
}

func (m *meter) pay(read int) {
	const buffered = 2 * chunkSize
	excess := m.framing.Add(int64(read)) - buffered
	if excess <= 0 || m.stream.ctx.Err() != nil { // when closing, data too is discarded
		return
	}
	m.framing.Add(-excess)
	m.stream.pay(int(excess) * framingCost)
}

// pay counts a cost against the rates, and waits for them if need be.
func (st *stream) pay(cost int) {
	if c := st.conn; c.spend(cost) {
		paid := make(signal)
		c.awaitRates(paid)
		select {
		case <-paid:
		case <-st.ctx.Done():
			c.server.traffic.Cancel(c.payer(), paid)
		}
	}
}

// counted reports the size of each read.
type counted struct {
	net.Conn
	report func(n int)
}

func (c counted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.report(n)
	return n, err
}

// ClientAddr walks back through the proxies for as long as each is trusted to
// name the one before. A forwarded address is returned with port 0.
func ClientAddr(r *http.Request, trusted []netip.Prefix) netip.AddrPort {
	addr, _ := netip.ParseAddrPort(r.RemoteAddr)
	hops := strings.Split(strings.Join(r.Header.Values("X-Forwarded-For"), ","), ",")
	for _, hop := range slices.Backward(hops) {
		before, err := parseHop(strings.TrimSpace(hop))
		if err != nil || !slices.ContainsFunc(trusted, func(p netip.Prefix) bool { return p.Contains(addr.Addr().Unmap()) }) {
			break
		}
		addr = netip.AddrPortFrom(before, 0)
	}
	return addr
}

// parseHop reads one address of X-Forwarded-For. Proxies write it bare or with
// a port, and put an IPv6 address in brackets or not.
func parseHop(hop string) (netip.Addr, error) {
	addr, err := netip.ParseAddr(strings.Trim(hop, "[]"))
	if colon := strings.LastIndexByte(hop, ':'); err != nil && colon >= 0 {
		return netip.ParseAddr(strings.Trim(hop[:colon], "[]"))
	}
	return addr, err
}
