package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAKeepersServerIsNotDialledAtAPrivateAddress(t *testing.T) {
	bait, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer bait.Close()
	target := netip.MustParseAddrPort(bait.Addr().String())
	direct := Dialer{Chosen: func() string { return NoProxy }}
	resolving, apps := direct, direct
	resolving.lookUp = func(context.Context, string) ([]netip.AddrPort, error) { return []netip.AddrPort{target}, nil }
	apps.Dial = new(net.Dialer).DialContext
	for addr, d := range map[string]Dialer{"volunteer.example:443": resolving, "ws://volunteer.example/reboot": resolving, target.String(): apps} {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		if _, err := d.Open(ctx, wire.Server{Addr: addr, PublicOnly: true}); !errors.Is(err, ErrNotPublic) {
			t.Errorf("%s: %v", addr, err)
		}
		cancel()
	}
}

// Nothing here is dialled.
func TestOfANamesAddressesThePublicOnesAreKept(t *testing.T) {
	var addrs []netip.AddrPort
	for _, text := range []string{"192.168.1.1:1", "9.9.9.9:1", "[64:ff9b::909:909]:1", "198.18.0.5:1"} {
		addrs = append(addrs, netip.MustParseAddrPort(text))
	}
	for resolved, want := range map[bool][]netip.AddrPort{true: addrs[1:], false: addrs} { // A proxy may be anywhere.
		if got, err := keepPublic("volunteer.example:1", slices.Clone(addrs), resolved); err != nil || !slices.Equal(got, want) {
			t.Errorf("%v, %v", got, err)
		}
	}
}
