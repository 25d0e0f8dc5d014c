package natlab

import (
	"crypto/rand"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/lab/rig"
)

// device is a host on which a person runs the keystead command.
type device struct {
	*host
	name   string
	flags  []string // given to init or join, which save them
	daemon *rig.Process
	// deceived says that its mailbox lies, so that the conviction may come at any moment.
	deceived bool
}

func newDevice(t *testing.T, name string) *device { return newHost(t).install(name) }

// install returns a device that shares h's network.
func (h host) install(name string) *device {
	h.dir = h.t.TempDir()
	h.env = append(slices.Clone(h.env), "HOME="+h.dir, "KEYSTEAD_DIR="+h.dir+"/vault",
		"KEYSTEAD_PASSPHRASE_FILE="+h.write("passphrase", "correct horse battery staple"))
	return &device{host: &h, name: name}
}

func (d *device) setUp(command, servers string) []string {
	args := append([]string{"keystead", command, "--name", d.name}, d.flags...)
	if servers != "" {
		args = append(args, "--servers", servers)
	}
	return args
}

// pair makes a vault on the first device, pairs the others over the network as
// it is, and leaves a daemon running on each.
func pair(servers string, first *device, others ...*device) {
	first.t.Helper()
	first.run("", first.setUp("init", servers)...)
	for _, d := range others {
		invite := first.start("keystead", "invite", "--yes")
		code, err := invite.Line()
		first.check(err)
		d.run(code, d.setUp("join", servers)...)
		first.check(invite.Wait())
	}
	for _, d := range append(others, first) {
		d.startDaemon()
	}
}

func (d *device) startDaemon() {
	d.t.Helper()
	d.daemon = d.start("keystead", "daemon")
	eventually(d.t, promise, d.name+" unlocks", func() bool {
		_, err := d.try("", "keystead", "unlock")
		return err == nil
	})
}

func (d *device) status() (s keystead.Status) {
	d.t.Helper()
	out, err := d.try("", "keystead", "status", "--json")
	parsed := json.Unmarshal([]byte(out), &s)
	other := func(f keystead.Finding) bool { return f.Kind != keystead.FindingServerFault }
	if convicted := len(s.Alarms) > 0 && !slices.ContainsFunc(s.Alarms, other); !convicted || !d.deceived {
		d.check(err)
	}
	d.check(parsed)
	return s
}

func (d *device) routeTo(other *device) string {
	for _, peer := range d.status().Devices {
		if peer.Name == other.name {
			return peer.Route
		}
	}
	return ""
}

func (d *device) links() (addrs []string) {
	for _, p := range d.status().Paths {
		if p.Role == "direct" && p.Up {
			addrs = append(addrs, p.Addr)
		}
	}
	return addrs
}

// converge saves a new password on each of editors, and returns how long it
// takes until both devices hold them all, know it, and have one head.
func converge(a, b *device, editors ...*device) time.Duration {
	a.t.Helper()
	value := rand.Text()
	for _, d := range editors {
		d.run(value, "keystead", "set", d.name)
	}
	took := eventually(a.t, promise, "converging", func() bool {
		x, y := a.status(), b.status()
		return x.Head == y.Head && x.LocalOnly+y.LocalOnly == 0
	})
	for _, editor := range editors {
		for _, d := range []*device{a, b} {
			if got := d.run("", "keystead", "get", editor.name); got != value {
				a.t.Fatalf("%s has %q for %s's password, want %q", d.name, got, editor.name, value)
			}
		}
	}
	return took
}

// attach gives a device's peers a reason to link with it: a file to fetch.
func (d *device) attach() {
	d.t.Helper()
	d.run("scanned", "keystead", "set", "papers")
	d.run("", "keystead", "attach", "papers", d.write(rand.Text(), strings.Repeat("page", 1<<20)))
}

// goDirect returns how long after an attachment is saved there is a link.
func goDirect(a, b *device) time.Duration {
	a.t.Helper()
	a.attach()
	return linked(a, b)
}

// linked waits for one direct link between two devices.
func linked(a, b *device) time.Duration {
	a.t.Helper()
	return eventually(a.t, promise, "going direct", func() bool { return len(a.links()) == 1 && len(b.links()) == 1 })
}

// routed waits until status names each device's route to the other.
func routed(a, b *device, route string) {
	a.t.Helper()
	eventually(a.t, promise, "status saying "+route, func() bool { return a.routeTo(b) == route && b.routeTo(a) == route })
}
