package server

import (
	"net/netip"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAWithdrawnTokenEndsOnlyItsConnections(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Access: Access{Tokens: []string{"kept", "withdrawn"}}})
		with := func(token string) *peer {
			p := must(r.dial())
			p.send(&wire.Hello{Version: wire.Version, Token: token})
			return p
		}
		kept, withdrawn := with("kept"), with("withdrawn")
		next[*wire.Welcome](kept)
		next[*wire.Welcome](withdrawn)
		r.SetAccess(Access{Tokens: []string{"kept", "new"}})
		withdrawn.expectRefusal(wire.RefusedToken)
		with("withdrawn").expectRefusal(wire.RefusedToken)
		next[*wire.Welcome](with("new"))
		kept.quiet()
	})
}

func TestADeniedAddressIsCutOffUntilItIsLetBack(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{})
		p := r.join(1)
		r.SetAccess(Access{Denied: []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}})
		p.expectClosed()
		r.mustRefuse(r.metrics.refused.denied)
		r.SetAccess(Access{})
		r.join(1)
	})
}

func TestDeniedRanges(t *testing.T) {
	var a Access
	for _, text := range []string{"192.0.2.77/24", "198.51.100.1/32", "2001:db8:1::/48"} {
		a.Denied = append(a.Denied, netip.MustParsePrefix(text))
	}
	for addr, want := range map[string]bool{
		"192.0.2.1": true, "::ffff:192.0.2.1": true, "192.0.3.1": false, "198.51.100.1": true, "198.51.100.2": false,
		"2001:db8:1:2::3": true, "2001:db8:1::3%eth0": true, "2001:db8:2::": false,
	} {
		if got := a.rules().denies(netip.MustParseAddr(addr)); got != want {
			t.Errorf("%s: denied is %v", addr, got)
		}
	}
}
