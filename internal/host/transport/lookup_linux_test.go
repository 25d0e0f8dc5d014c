package transport

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAnAddressThatOnlyAcceptsDoesNotHideTheNext(t *testing.T) {
	setProxy(t, "", "")
	relay := startRelay(t)
	for failures, hangsUp := range []bool{true, false} {
		broken := must(net.Listen("tcp", "127.0.0.1:0"))
		defer broken.Close()
		if hangsUp {
			go func() {
				if c, err := broken.Accept(); err == nil {
					_ = c.Close()
				}
			}()
		}
		d := Dialer{Failures: failures, lookUp: func(context.Context, string) ([]netip.AddrPort, error) {
			return []netip.AddrPort{netip.MustParseAddrPort(broken.Addr().String()), netip.MustParseAddrPort(relay.Addr)}, nil
		}}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if c, err := d.Connect(ctx, wire.Server{Addr: "server.test:1", Key: relay.Key}, wire.Name{}); err != nil {
			t.Errorf("after %d failures: %v", failures, err)
		} else {
			_ = c.Close()
		}
	}
}
