package homeserver

import (
	"net/netip"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func TestTheOfferHasTheAddressesFromOutsideAndThenThoseAtHome(t *testing.T) {
	var machine []netip.Addr
	for _, ip := range []string{"127.0.0.1", "169.254.0.9", "192.168.1.5", "2001:db8::5"} {
		machine = append(machine, netip.MustParseAddr(ip))
	}
	for _, c := range []struct {
		config Config
		want   []string
	}{
		{Config{Listen: ":7443"}, []string{"192.168.1.5:7443"}},
		{Config{Listen: "[::]:7443", Advertise: []string{"home.example"}}, []string{"home.example:7443", "192.168.1.5:7443"}},
		{Config{Listen: "127.0.0.1:7443"}, []string{"127.0.0.1:7443"}},
	} {
		s := Server{config: c.config, entry: wire.Server{Addr: "home.example:7443", Key: wire.Key{1}, Token: "token"}}
		text, _ := s.list(localAddrs(c.config.Listen, machine))
		list, err := serverlist.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if got, _ := list.Mailboxes[0].Addrs(); !slices.Equal(got, c.want) || list.Relays[0] != list.Mailboxes[0] || list.Relays[0].Token != "token" {
			t.Errorf("%+v gives %s", c.config, text)
		}
	}
}
