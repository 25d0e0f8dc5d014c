package natlab

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// The router passes one port to the NAS, and only from outside. The devices make no direct links, and the vault has no list.
func TestANASServesItsVaultAtHomeAndAway(t *testing.T) {
	begin(t)
	world := newInternet(t)
	house := world.newHome(portRestricted)
	nas, laptop := house.newDevice("nas"), house.newDevice("laptop")
	house.nft(fmt.Sprintf(`table ip port { chain in { type nat hook prerouting priority dstnat; iifname wan th dport 7443 dnat to %s.11; }; }
		insert rule inet router forward ct status dnat accept`, house.lan))
	nas.flags, laptop.flags = []string{"--servers-only"}, []string{"--servers-only"}
	nas.run("", nas.setUp("init", "")...)
	nas.run("", "keystead", "config", "set", "serve", ":7443")
	nas.run("", "keystead", "config", "set", "advertise", fmt.Sprintf("198.18.%d.2", house.n))
	nas.startDaemon()
	join := func(d *device) {
		invite := nas.start("keystead", "invite", "--yes")
		code, err := invite.Line()
		nas.check(err)
		d.run(code, d.setUp("join", "")...)
		nas.check(invite.Wait())
		d.startDaemon()
	}
	eventually(t, promise, "the offer", func() bool { return strings.Contains(nas.run("", "keystead", "servers", "own"), "7443") })
	join(laptop)
	converge(nas, laptop, nas, laptop)

	traveller := world.newHome(symmetric).newDevice("traveller")
	traveller.flags = laptop.flags
	join(traveller)
	converge(traveller, laptop, traveller, laptop)

	// The server is started again if it dies, and ends with its daemon even if that is killed.
	syscall.Kill(serverOf(nas), syscall.SIGKILL) //nolint:errcheck // serverOf has found it.
	converge(traveller, laptop, traveller)
	nas.daemon.Kill()
	eventually(t, promise, "the port is free", func() bool { return nas.run("", "ss", "-Hltn", "sport = 7443") == "" })
	nas.startDaemon()
	converge(traveller, nas, traveller)
}

// serverOf returns the number of a daemon's one child.
func serverOf(d *device) int {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", d.daemon.Pid()))
	var children []byte
	for _, name := range lists {
		some, _ := os.ReadFile(name) // A thread may have ended.
		children = append(children, some...)
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(children)))
	d.check(err)
	return pid
}
