package upgrade

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/rig"
)

// server is one process, with the folder and the address that outlast it.
type server struct {
	*vault
	*rig.Process
	role, dir string
	entry     wire.Server
}

func (s *server) start(release, listen string) {
	s.Helper()
	s.Process = rig.Background(s.T, rig.Command(context.Background(), s.program(release, "keystead-server"), s.role, "--dir", s.path(s.dir), "--listen", listen))
	line, err := s.Line()
	s.ok(err)
	listing, err := serverlist.ParseListing(line)
	s.ok(err)
	s.entry = listing.Server
}

// serveApart starts a relay and some mailboxes, each by itself, and pairs two devices of today's release.
func serveApart(t *testing.T, release string, mailboxes int) (servers []*server, list *serverlist.List, laptop, phone *device) {
	testrun.Long(t)
	t.Parallel()
	v := &vault{T: t, dir: t.TempDir()}
	v.ok(os.WriteFile(v.path("passphrase"), []byte("correct horse"), 0o600))
	v.ok(os.Mkdir(v.path("servers"), 0o700))
	list = new(serverlist.List)
	for i, role := range append([]string{"relay"}, slices.Repeat([]string{"mailbox"}, mailboxes)...) {
		s := &server{vault: v, role: role, dir: fmt.Sprint(role, i)}
		s.start(release, rig.OwnAddress().String())
		servers, list.Mailboxes = append(servers, s), append(list.Mailboxes, s.entry)
	}
	list.Relays, list.Mailboxes = list.Mailboxes[:1], list.Mailboxes[1:]
	v.ok(os.WriteFile(v.path("servers/servers.json"), list.Marshal(), 0o600))
	laptop = v.device("laptop", today)
	laptop.must("", "init", "--name", "laptop", "--servers", v.path("servers/servers.json"), "--servers-only")
	phone = laptop.pair(v.device("phone", today))
	laptop.sync()
	phone.sync()
	return servers, list, laptop, phone
}

// leave saves an edit whose path is also its password, and needs it to reach enough mailboxes.
func (d *device) leave(path string) {
	d.Helper()
	d.set(path, path)
	var result struct {
		Left struct{ Mailboxes, Needed int }
	}
	if d.withoutPassphrase().ask(&result, "sync", "--servers-only"); result.Left.Mailboxes < max(result.Left.Needed, 1) {
		d.Fatalf("%s was left in %+v", path, result.Left)
	}
}

// collect needs a sync to succeed with those edits, and with no warning.
func (d *device) collect(paths ...string) {
	d.Helper()
	d.withoutPassphrase().must("", "sync", "--servers-only")
	got := d.passwords()
	for _, path := range paths {
		if got[path] != path {
			d.Errorf("%s lacks %s", d.name, path)
		}
	}
	if warnings := d.status().Warnings; len(warnings) > 0 {
		d.Errorf("%s warns: %+v", d.name, warnings)
	}
}

// The laptop leaves an edit while each server is down. The phone reads none until all are upgraded, and the first mailbox is down again.
func TestServersAreUpgradedOneAtATime(t *testing.T) {
	servers, _, laptop, phone := serveApart(t, gated[len(gated)-1], 3)
	var paths []string
	for _, s := range servers {
		s.Stop()
		paths = append(paths, "without-"+s.dir)
		laptop.leave(paths[len(paths)-1])
		s.start(today, s.entry.Addr)
	}
	servers[1].Stop()
	phone.collect(paths...)
	servers[1].start(today, servers[1].entry.Addr)
	laptop.collect()
}

// An author's later deposit repeats its edits, so only this shows that a store is carried over.
func TestAnUpgradedMailboxKeepsItsDeposits(t *testing.T) {
	servers, _, laptop, phone := serveApart(t, gated[len(gated)-1], 1)
	laptop.leave("before")
	servers[1].Stop()
	servers[1].start(today, servers[1].entry.Addr)
	phone.collect("before")
}

// These are the manual's steps.
func TestAMailboxMovesWithItsDeposits(t *testing.T) {
	servers, list, laptop, phone := serveApart(t, today, 1)
	mailbox, next := servers[1], rig.OwnAddress().String()
	adopt := func(addr, also string) {
		list.Mailboxes[0].Addr, list.Mailboxes[0].Also = addr, also
		laptop.ok(os.WriteFile(laptop.path("moved.json"), list.Marshal(), 0o600))
		laptop.must("", "servers", "set", laptop.path("moved.json"))
	}
	adopt(mailbox.entry.Addr, next)
	laptop.sync()
	phone.sync()
	laptop.leave("before")

	mailbox.Stop()
	laptop.ok(os.CopyFS(laptop.path("new-machine"), os.DirFS(laptop.path(mailbox.dir))))
	laptop.ok(os.RemoveAll(laptop.path(mailbox.dir)))
	mailbox.dir = "new-machine"
	mailbox.start(today, next)
	phone.collect("before")
	phone.leave("after")
	laptop.collect("after")

	adopt(next, "")
	laptop.leave("last")
	phone.collect("last")
}
