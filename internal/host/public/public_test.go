package public

import (
	"net/netip"
	"testing"
)

// Nothing here is dialled: the rule is a function of the address alone.
func TestOnlyPublicAddressesMayBeSentTo(t *testing.T) {
	for _, text := range []string{"1.1.1.1:443", "100.128.0.1:7444", "172.32.0.1:1", "[2a00:1450::1]:443", "[::ffff:9.9.9.9]:443", "[64:ff9b::909:909]:443"} {
		if !MaySend(netip.MustParseAddrPort(text), nil) {
			t.Errorf("%s is refused", text)
		}
	}
	for _, host := range []string{
		"0.0.0.0", "0.1.2.3", "10.0.0.1", "100.64.0.1", "100.100.100.200", "127.0.0.1", "127.9.9.9", "168.63.129.16", "169.254.169.254", "172.16.0.1",
		"192.0.0.192", "192.0.2.1", "192.168.1.1", "198.18.0.1", "203.0.113.1", "224.0.0.251", "240.0.0.1", "255.255.255.255",
		"::", "::1", "::10.0.0.1", "::ffff:10.0.0.1", "::ffff:127.0.0.1", "64:ff9b::a00:1", "100::1", "2001::1", "2001:db8::1", "2002:a00:1::1",
		"fc00::1", "fd00:ec2::254", "fe80::1", "fec0::1", "ff02::1", "2a00:1450::1%eth0",
	} {
		if MaySend(netip.AddrPortFrom(netip.MustParseAddr(host), 443), nil) {
			t.Errorf("%s is allowed", host)
		}
	}
	if MaySend(netip.AddrPort{}, nil) || MaySend(netip.MustParseAddrPort("1.1.1.1:0"), nil) {
		t.Error("no address, or no port, is allowed")
	}
}

func TestAnOperatorAllowsOnlyTheHostsOfHisRanges(t *testing.T) {
	for text, want := range map[string]bool{"10.1.0.5:1": true, "[::ffff:10.1.0.5]:1": true, "10.2.0.5:1": false, "127.0.0.1:1": false} {
		if got := MaySend(netip.MustParseAddrPort(text), Ranges("10.1.0.0/16")); got != want {
			t.Errorf("%s: %v", text, got)
		}
	}
	for _, text := range []string{"169.254.169.254:80", "224.0.0.251:5353", "0.0.0.0:1", "255.255.255.255:1"} {
		if MaySend(netip.MustParseAddrPort(text), Ranges("0.0.0.0/0")) {
			t.Errorf("%s is allowed with all others", text)
		}
	}
}
