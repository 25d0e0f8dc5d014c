package keystead_test

import (
	"bytes"
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

// sockets counts a device's, and drops its datagrams that are over a size.
type sockets struct {
	open, udp atomic.Int32
	largest   atomic.Int32
}

type countedConn struct {
	net.Conn
	closed func()
}

func (c countedConn) Close() error {
	c.closed()
	return c.Conn.Close()
}

type narrowConn struct {
	net.Conn
	largest *atomic.Int32
}

func (c narrowConn) Read(b []byte) (int, error) {
	for {
		if n, err := c.Conn.Read(b); err != nil || n <= int(c.largest.Load()) {
			return n, err
		}
	}
}

func (w *world) watchSockets(d *device) *sockets {
	s := new(sockets)
	s.largest.Store(1500)
	d.dialBy(func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := w.dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		s.open.Add(1)
		return countedConn{conn, sync.OnceFunc(func() { s.open.Add(-1) })}, nil
	})
	d.options.Network.DialUDP = func(ctx context.Context, network, addr string) (net.Conn, error) {
		s.udp.Add(1)
		conn, err := w.dial(ctx, network, addr)
		return narrowConn{conn, &s.largest}, err
	}
	w.reopen(d)
	return s
}

// takingTurns returns two devices that are offline, and have been to every server.
func (w *world) takingTurns() (laptop, phone *device) {
	all := w.fleet(2)
	for _, d := range all {
		w.reopen(d)
	}
	for _, d := range all {
		w.ok(d.Sync(w.context(d)))
	}
	return all[0], all[1]
}

// leaveEdit has one device deposit a password, and another start and fetch it.
func (w *world) leaveEdit(from, to *device, password string) {
	w.Helper()
	w.set(from, "bank", password)
	w.is(from.Sync(w.context(from)), keystead.ErrLocalOnly)
	w.reopen(to)
	w.ok(to.Sync(w.context(to)))
	w.expect(to, "bank", password)
	w.quiet(from, to)
}

func (w *world) expectDatagrams(d *device, detail string) {
	w.Helper()
	checks := d.Doctor(w.context(d))
	if !slices.ContainsFunc(checks, func(c keystead.Check) bool {
		return c.Name == "datagrams" && c.OK && strings.Contains(c.Detail, detail)
	}) {
		w.Fatalf("doctor does not say %q: %+v", detail, checks)
	}
}

func (w *world) ticketFile(d *device) string {
	files, _ := filepath.Glob(filepath.Join(d.options.StateDir, "*.tickets"))
	if len(files) != 1 {
		w.Fatalf("the files of tickets are %v", files)
	}
	return files[0]
}

func (w *world) withoutTCP(d *device) {
	d.dialBy(func(context.Context, string, string) (net.Conn, error) { return nil, net.ErrClosed })
	d.options.Network.DialUDP = w.dial
}

func TestDevicesWithTicketsTakeTurnsWithNoConnection(t *testing.T) {
	virtual(t, testDevicesWithTicketsTakeTurnsWithNoConnection)
}

func testDevicesWithTicketsTakeTurnsWithNoConnection(t *testing.T) {
	w := newWorld(t, 2, 6)
	laptop, phone := w.takingTurns()
	w.expectDatagrams(phone, "8 of 8")
	w.withoutTCP(laptop)
	w.withoutTCP(phone)
	w.reopen(laptop)
	w.leaveEdit(laptop, phone, "by datagram")
	w.ok(laptop.Sync(w.context(laptop)))
}

func TestWithoutRelaysASyncNeedsNoConnection(t *testing.T) {
	virtual(t, testWithoutRelaysASyncNeedsNoConnection)
}

func testWithoutRelaysASyncNeedsNoConnection(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 0, 3)
	laptop, phone := w.takingTurns()
	w.withoutTCP(phone)
	w.leaveEdit(laptop, phone, "by datagram")
}

func TestAnOnlineDeviceHoldsTwoConnections(t *testing.T) {
	virtual(t, testAnOnlineDeviceHoldsTwoConnections)
}

func testAnOnlineDeviceHoldsTwoConnections(t *testing.T) {
	w := newWorld(t, 5, 6)
	laptop, phone := w.takingTurns()
	s := w.watchSockets(phone)
	phone.Connect()
	// A device whose timers run late puts off standby for longer than the wait below, unless its owner syncs.
	w.ok(phone.Sync(w.context(phone)))
	w.eventually("eleven paths on two connections", func() bool {
		paths := slices.DeleteFunc(w.status(phone).Paths, func(p keystead.PathInfo) bool { return !p.Up })
		return len(paths) == 11 && s.open.Load() == 2
	})
	w.withoutTCP(laptop)
	w.reopen(laptop)
	laptop.Connect()
	w.ok(laptop.WaitSynced(w.context(laptop), w.set(laptop, "bank", "by notice")))
	w.expect(phone, "bank", "by notice")
}

func TestADeviceFallsBackWhereDatagramsAreLost(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for largest, detail := range map[int32]string{0: "blocks it for 5", 1000: "the way to 5 loses"} {
		subtest(t, detail, func(t *testing.T) {
			w := newWorld(t, 2, 3)
			laptop, phone := w.takingTurns()
			w.watchSockets(phone).largest.Store(largest)
			w.leaveEdit(laptop, phone, "by connection")
			w.expectDatagrams(phone, detail)
		})
	}
}

func TestTCPOnlyAtEitherEndOpensNoUDPSocket(t *testing.T) {
	virtual(t, testTCPOnlyAtEitherEndOpensNoUDPSocket)
}

func testTCPOnlyAtEitherEndOpensNoUDPSocket(t *testing.T) {
	testrun.Long(t)
	for detail, atServer := range map[string]bool{"turned off": false, "the servers take none": true} {
		w := newWorld(t, 0, 0)
		w.list = (&serverlist.List{Serial: 1, Mailboxes: []wire.Server{w.serveWith(servercmd.Options{Role: wire.Mailbox, TCPOnly: atServer})}}).Marshal()
		laptop, phone := w.takingTurns()
		if !atServer {
			phone.options.Network = keystead.Network{TCPOnly: true, Listen: "127.0.0.1:0", ListenPacket: func(string, string) (net.PacketConn, error) {
				t.Error("a socket for direct links was opened")
				return nil, net.ErrClosed
			}}
		}
		s := w.watchSockets(phone)
		w.leaveEdit(laptop, phone, "by connection")
		if w.expectDatagrams(phone, detail); s.udp.Load() > 0 {
			t.Error("a socket to a server was opened")
		}
	}
}

func TestTicketsAreOnlyACache(t *testing.T) { virtual(t, testTicketsAreOnlyACache) }

func testTicketsAreOnlyACache(t *testing.T) {
	w := newWorld(t, 1, 1)
	laptop, phone := w.takingTurns()
	file := w.ticketFile(phone)
	old, err := os.ReadFile(file)
	w.ok(err)
	foreign, err := os.ReadFile(w.ticketFile(laptop))
	w.ok(err)
	if bytes.Contains(old, []byte{127, 0, 0, 1}) {
		t.Error("the file is not sealed")
	}
	for name, data := range map[string][]byte{"old": old, "cut": old[:len(old)/2], "empty": nil, "another's": foreign} {
		w.ok(os.WriteFile(file, data, 0o600))
		w.leaveEdit(laptop, phone, name)
	}
}

func TestNoTicketOutlivesNewKeysOrARemoval(t *testing.T) {
	virtual(t, testNoTicketOutlivesNewKeysOrARemoval)
}

func testNoTicketOutlivesNewKeysOrARemoval(t *testing.T) {
	testrun.Long(t)
	for name, change := range map[string]func(*device) error{
		"renewal": func(d *device) error { return d.Renew("", passphrase, false) },
		"removal": func(d *device) error { return d.RemoveDevice("d0") },
	} {
		w := newWorld(t, 1, 1)
		_, phone := w.takingTurns()
		w.ok(change(phone))
		s := w.watchSockets(phone)
		dialUDP := phone.options.Network.DialUDP
		w.withoutTCP(phone)
		phone.options.Network.DialUDP = dialUDP
		w.reopen(phone)
		if _ = phone.Sync(w.context(phone)); s.udp.Load() > 0 {
			t.Errorf("a ticket was shown after a %s", name)
		}
	}
}
