package servercmd

import (
	"cmp"
	"context"
	"net"
	"net/url"
	"strings"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

// listen opens the TCP port, and gives srv the UDP port of the same number. Without that one a server still serves.
func (o *Options) listen(ctx context.Context, srv *server.Server) (net.Listener, error) {
	if o.OpenPorts != nil {
		ln, port, err := o.OpenPorts(o.Listen, o.TCPOnly)
		if port != nil {
			srv.ServeDatagrams(port, o.Dir)
		}
		return ln, err
	}
	for tries := 10; ; tries-- {
		ln, err := server.Listen(ctx, o.Listen)
		if err != nil || o.TCPOnly {
			return ln, err
		}
		port, err := udpport.Listen(ln.Addr().(*net.TCPAddr).AddrPort(), min(max(o.files/16, 1), udpport.MaxQueues))
		if err == nil {
			srv.ServeDatagrams(port, o.Dir)
			return ln, nil
		}
		if tries == 0 || !strings.HasSuffix(o.Listen, ":0") {
			o.Logger.Warn("cannot take datagrams, so each device needs a connection; --tcp-only accepts that", "error", err)
			return ln, nil
		}
		_ = ln.Close() // The system chose a number that is free only for TCP.
	}
}

// acmeDir, in a server's folder, holds its account with the authority and its certificates.
const acmeDir = "acme"

// webNames returns the hosts that a certificate must name: those of the wss:// addresses, or else that of the first address.
func (o *Options) webNames() (names []string) {
	first, also, _ := strings.Cut(o.Advertise, " ")
	_, webSockets := wire.Server{Addr: first, Also: also}.Addrs()
	for _, addr := range webSockets {
		if u, err := url.Parse(addr); err == nil { // A bad address is refused when the line is made.
			names = append(names, u.Hostname())
		}
	}
	if host, _, _ := net.SplitHostPort(first); names == nil && cmp.Or(o.host, host) != "" {
		names = append(names, cmp.Or(o.host, host))
	}
	return names
}
