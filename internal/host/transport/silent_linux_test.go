package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAFirstDialGetsPastAnAddressThatStaysSilent(t *testing.T) {
	setProxy(t, "", "")
	relay, silent := startRelay(t), must(net.Listen("tcp", "127.0.0.1:0"))
	defer silent.Close()
	d := Dialer{lookUp: func(context.Context, string) ([]netip.AddrPort, error) {
		return []netip.AddrPort{netip.MustParseAddrPort(silent.Addr().String()), netip.MustParseAddrPort(relay.Addr)}, nil
	}}
	shortSync, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	c, err := d.Connect(shortSync, wire.Server{Addr: "server.test:1", Key: relay.Key}, wire.Name{})
	if err != nil {
		t.Fatal(err)
	}
	_ = c.Close()
}
