package natlab

import (
	"testing"
	"time"
)

// cabled returns two devices with nothing between them but a cable: no router,
// no default route, and only the IPv6 addresses that they give themselves.
func cabled(t *testing.T) (a, b *device) {
	a, b = newDevice(t, "a"), newDevice(t, "b")
	a.plug("eth", b.host, "eth")
	return a, b
}

func TestLocalNetworkAlone(t *testing.T) {
	begin(t)
	for name, wire := range map[string]func(*testing.T) (a, b *device){
		"ipv6-link-local": cabled,
		"ipv4": func(t *testing.T) (a, b *device) {
			a, b = cabled(t)
			for i, d := range []*device{a, b} {
				d.set("ipv6/conf/all/disable_ipv6", 1)
				d.sh("ip addr add 169.254.7.%d/16 dev eth", i+1)
			}
			return a, b
		},
		"both-firewalled": func(t *testing.T) (a, b *device) {
			a, b = cabled(t)
			for _, d := range []*device{a, b} {
				d.nft(`table inet laptop { chain input { type filter hook input priority 0; policy drop;
					ct state established accept; meta l4proto icmpv6 accept; udp dport 5353 accept; }; }`)
			}
			return a, b
		},
		"one-machine": func(t *testing.T) (a, b *device) {
			h := newHost(t)
			return h.install("a"), h.install("b")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := wire(t)
			pair("", a, b)
			converge(a, b, a, b)
			routed(a, b, "direct")

			b.daemon.Kill()
			a.run("while away", "keystead", "set", "later")
			start := time.Now()
			b.run("", "keystead", "sync")
			t.Logf("a one-off sync took %v", time.Since(start).Round(time.Millisecond))
			if got := b.run("", "keystead", "get", "later"); got != "while away" {
				t.Errorf("got %q", got)
			}
		})
	}
}

func TestLocalNetworkHeals(t *testing.T) {
	begin(t)
	a, b := cabled(t)
	pair("", a, b)
	linked(a, b)
	heal := a.silence("meta l4proto udp")
	a.run("while apart", "keystead", "set", "later")
	time.Sleep(8 * time.Second) // past the quick retries
	heal()
	t.Logf("converged in %v", converge(a, b))
}

func TestModesContactNothingElse(t *testing.T) {
	begin(t)
	const (
		servers   = "ip daddr 198.51.100.1-198.51.100.3 tcp dport 443"
		datagrams = "ip daddr 198.51.100.1-198.51.100.3 udp dport 443"
		localV4   = "ip daddr { 192.168.1.0/24, 224.0.0.251, 127.0.0.1 } meta l4proto { udp, icmp }"
		localV6   = "ip6 daddr { fe80::/10, ff02::fb, ::1 } meta l4proto udp"
	)
	for _, c := range []struct {
		name           string
		flags, allowed []string
		strays         bool
	}{
		{"no-servers", []string{"--no-servers"}, []string{localV4, localV6}, false},
		{"servers-only", []string{"--servers-only"}, []string{servers, datagrams}, false},
		{"tcp-only", []string{"--tcp-only"}, []string{servers}, false},
		{"default-beyond-local", nil, []string{localV4, localV6}, true}, // these two show that the meter works
		{"default-beyond-servers", nil, []string{servers}, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			world := servedInternet(t)
			lan := world.newHome(portRestricted)
			a, b := lan.newDevice("a"), lan.newDevice("b")
			a.flags, b.flags = c.flags, c.flags
			fromA, fromB := a.meter([]string{"output"}, c.allowed...), b.meter([]string{"output"}, c.allowed...)
			pair(world.list, a, b)
			converge(a, b, a, b)
			a.attach()
			_, _ = a.try("", "keystead", "doctor")
			time.Sleep(3 * time.Second) // until punching would have begun
			if n := fromA() + fromB(); n > 0 != c.strays {
				t.Errorf("%d bytes went elsewhere", n)
			}
		})
	}
}
