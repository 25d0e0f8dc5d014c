package natlab

import (
	"flag"
	"fmt"
	"syscall"
	"testing"
	"time"
)

// idle counts an idle daemon's real traffic. It is off because it needs minutes of waiting. Set it after a change to
// probes or pings. It gains a figure, not speed. Nearest entry: journal/liveness.md.
var idle = flag.Duration("idle", 0, "measure a daemon's traffic for this long")

// silence drops matching packets on arrival and in transit, telling nobody,
// until the returned function is called.
func (h *host) silence(match string) func() {
	h.nft(fmt.Sprintf(`table inet cut {
		chain arriving { type filter hook prerouting priority -500; %s drop; }
		chain leaving { type filter hook postrouting priority 500; %[1]s drop; }
	}`, match))
	return func() { h.nft("delete table inet cut") }
}

func punchedPair(t *testing.T) (world *internet, homeA *home, a, b *device) {
	world = servedInternet(t)
	homeA = world.newHome(portRestricted)
	a, b = homeA.newDevice("a"), world.newHome(portRestricted).newDevice("b")
	pair(world.list, a, b)
	goDirect(a, b)
	converge(a, b, a, b)
	return world, homeA, a, b
}

func TestDirectLinkDiesSilently(t *testing.T) {
	begin(t)
	_, router, a, b := punchedPair(t)
	heal := router.silence("meta l4proto udp")
	t.Logf("converged in %v", converge(a, b, a))
	t.Logf("link given up %v later", eventually(t, promise, "giving up the link", func() bool { return len(a.links()) == 0 }))
	converge(a, b, a, b)
	routed(a, b, "relay")
	heal()
	t.Logf("direct again in %v", goDirect(a, b))
}

// The device that moves makes no edit, so nothing but the move can alert it.
func TestAddressChanges(t *testing.T) {
	begin(t)
	world, _, a, b := punchedPair(t)
	before := b.links()[0]
	a.sh("ip link delete dev eth")
	world.newHome(portRestricted).attach(a.host)
	t.Logf("converged in %v", converge(a, b, b))
	a.attach()
	eventually(t, promise, "a link from the new address", func() bool {
		links := b.links()
		return len(links) == 1 && links[0] != before
	})
	world.stopServers()
	converge(a, b, a, b)
}

func TestNATForgets(t *testing.T) {
	begin(t, "conntrack")
	for _, editor := range []string{"a", "b"} { // as b's edit cannot reach a, a must find out alone
		t.Run(editor+"-edits", func(t *testing.T) {
			t.Parallel()
			world := servedInternet(t)
			router := world.newHome(symmetric)
			a, b := router.newDevice("a"), world.newHome(symmetric).newDevice("b")
			pair(world.list, a, b)
			converge(a, b, a, b)
			time.Sleep(6 * time.Second) // until both are quiet
			router.sh("conntrack --flush")
			t.Logf("converged in %v", converge(a, b, map[string]*device{"a": a, "b": b}[editor]))
		})
	}
}

func TestSleep(t *testing.T) {
	begin(t, "conntrack")
	_, router, a, b := punchedPair(t)
	a.check(a.daemon.Signal(syscall.SIGSTOP))
	router.sh("conntrack --flush")
	b.run("while asleep", "keystead", "set", "later")
	time.Sleep(9 * time.Second)
	a.check(a.daemon.Signal(syscall.SIGCONT))
	t.Logf("converged in %v", converge(a, b))
	goDirect(a, b)
}

// TestIdleTraffic is a measurement: go test ./test/natlab -run Idle -v -idle 1h -timeout 0
func TestIdleTraffic(t *testing.T) {
	if *idle == 0 {
		t.Skip("set -idle to measure")
	}
	begin(t, "conntrack")
	for _, k := range []kind{portRestricted, symmetric} {
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			world := newInternet(t)
			at := func(role, addr string) string { return world.serve(role, "--listen", "198.51.100."+addr) }
			world.publish(at("relay", "1:443")+","+at("relay", "2:443"),
				at("mailbox", "3:443")+","+at("mailbox", "3:444")+","+at("mailbox", "3:445"))
			router := world.newHome(k)
			a := router.newDevice("a")
			var devices []*device
			for _, name := range []string{"b", "c", "d", "e"} {
				devices = append(devices, world.newHome(k).newDevice(name))
			}
			pair(world.list, a, devices...)
			time.Sleep(promise)
			total := a.meter([]string{"input", "output"}, "meta iiftype loopback", "meta oiftype loopback")
			time.Sleep(*idle)
			n := total()
			t.Logf("idle for %v with %d direct links: %d bytes", *idle, len(a.links()), n)

			router.sh("conntrack --flush")
			devices[0].run("news", "keystead", "set", "later")
			head := devices[0].status().Head
			t.Logf("an edit after the NAT forgot: %v", eventually(t, promise, "noticing", func() bool { return a.status().Head == head }))
			time.Sleep(promise / 3)

			a.daemon.Kill()
			time.Sleep(time.Second)
			n = total()
			a.run("", "keystead", "sync")
			t.Logf("a sync with nothing new: %d bytes", total()-n)
			n = total()
			a.startDaemon()
			time.Sleep(promise)
			t.Logf("a daemon's first %v: %d bytes", promise, total()-n)
		})
	}
}
