package natlab

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"
)

// apart restarts b until the two agree with no link between them. While the first of
// two daemons waits for the second, it has a reason to make one.
func apart(a, b *device) {
	a.t.Helper()
	eventually(a.t, 2*promise, "agreeing without a link", func() bool {
		b.stopDaemon()
		b.startDaemon()
		converge(a, b, a, b)
		time.Sleep(5 * time.Second) // past every search that a start makes
		return len(a.links())+len(b.links()) == 0
	})
}

func (d *device) stopDaemon() {
	d.check(d.daemon.Signal(syscall.SIGTERM))
	_ = d.daemon.Wait()
}

// twin copies a server, key and data, and moves a home's first device to the copy when it
// next sends anything. Both answer soundly, and hide that device from the rest.
func (net *internet) twin(router *home, server int, role string) {
	addr := fmt.Sprint("198.51.100.", server+1)
	net.sh("cp -a server%d server%d", server, len(net.servers))
	net.serve(role, "--listen", addr+":444")
	router.nft(fmt.Sprintf(`table ip twins {
		chain moving { type nat hook prerouting priority dstnat; ip saddr %s.11 ip daddr %s tcp dport 443 dnat to :444; }
		chain resetting { type filter hook forward priority -1; ip saddr %[1]s.11 ip daddr %s tcp dport 443 reject with tcp reset; }
	}`, router.lan, addr))
}

// split makes every server keep a from b. It takes the relays in turn, so that a is never
// without one, which would be a reason to link.
func (net *internet) split(router *home, a, b *device) {
	a.t.Helper()
	net.twin(router, 0, "relay")
	converge(a, b, a)
	time.Sleep(3 * time.Second) // until the mailbox has heard all that is to be said
	net.twin(router, 2, "mailbox")
	heal := a.silence("meta l4proto udp") // a sync that one relay keeps waiting is a reason too
	a.run("", "keystead", "sync")
	time.Sleep(5 * time.Second)
	heal()
	net.twin(router, 1, "relay")
	if len(a.links()) != 0 {
		a.t.Fatal("there is a link before there is a reason")
	}
}

// deceived returns two devices on one network with no link, whose servers have just
// begun to keep them apart. Nothing has happened to b's connections.
func deceived(t *testing.T) (a, b *device) {
	world := servedInternet(t)
	lan := world.newHome(portRestricted)
	a, b = lan.newDevice("a"), lan.newDevice("b")
	a.flags, b.flags = []string{"--no-punching"}, []string{"--no-punching"} // so that only discovery can help
	pair(world.list, a, b)
	apart(a, b)
	a.deceived, b.deceived = true, true
	world.split(lan, a, b)
	return a, b
}

func (d *device) found(kind string) bool {
	return strings.Contains(d.run("", "sh", "-c", "keystead forks --all --json || true"), `"`+kind+`"`)
}

func TestLocalNetworkWhileEveryServerLies(t *testing.T) {
	begin(t)
	for name, then := range map[string]func(*testing.T, *device, *device){
		"one-edits": func(t *testing.T, a, b *device) {
			// A twin passes for a restart at first, so the finding may be either of two.
			exposes := func(d *device) bool { return d.found("server-reset") || d.found("server-fault") }
			knew := exposes(a)
			t.Logf("converged in %v", converge(a, b, a))
			// It shows to whichever device hears of a deposit that its own twin lacks. A late one of b's can come first.
			eventually(t, promise, "exposing the mailbox", func() bool { return exposes(b) || !knew && exposes(a) })
		},
		"fork": func(t *testing.T, a, b *device) {
			heal := a.silence("meta l4proto udp")
			a.run("here", "keystead", "set", "one")
			b.run("there", "keystead", "set", "other")
			time.Sleep(10 * time.Second) // past the quick retries
			heal()
			t.Logf("converged in %v", converge(a, b))
			if !a.found("diverged") || !b.found("diverged") {
				t.Error("the fork was not flagged on both")
			}
		},
		"wakes": func(t *testing.T, a, b *device) {
			b.stopDaemon()
			a.run("while away", "keystead", "set", "later")
			time.Sleep(8 * time.Second)
			b.startDaemon()
			t.Logf("converged in %v", converge(a, b))
		},
		"one-off-sync": func(t *testing.T, a, b *device) {
			b.stopDaemon()
			a.run("while away", "keystead", "set", "later")
			time.Sleep(8 * time.Second)
			b.run("", "keystead", "sync")
			if got := b.run("", "keystead", "get", "later"); got != "while away" {
				t.Errorf("got %q", got)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := deceived(t)
			then(t, a, b)
		})
	}
}

// Neither device has had a reason for a link, and no relay is left to carry an offer.
func TestAddressesOutliveTheServers(t *testing.T) {
	begin(t)
	for _, k := range []kind{open, portRestricted} {
		t.Run(k.name, func(t *testing.T) {
			t.Parallel()
			world := servedInternet(t)
			router := world.newHome(portRestricted)
			a, b := router.newDevice("a"), world.newHome(k).newDevice("b")
			pair(world.list, a, b)
			apart(a, b)
			time.Sleep(17 * time.Second) // until they have swapped addresses
			if len(a.links()) != 0 {
				t.Fatal("staying online was taken as a reason for a link")
			}
			if k == open {
				world.split(router, a, b)
			} else {
				world.stopServers()
			}
			t.Logf("converged in %v", converge(a, b, a))
		})
	}
}
