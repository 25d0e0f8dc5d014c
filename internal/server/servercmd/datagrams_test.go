package servercmd

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/lab/udpclient"
)

type stoppable struct {
	*server.Server
	entry wire.Server
	stop  func()
}

func launch(t *testing.T, o Options) (r stoppable) {
	ctx, cancel := context.WithCancel(t.Context())
	ready, done := make(chan wire.Server, 1), make(chan error, 1)
	o.Dir, o.Listen, o.Mailbox.CloseWithin = cmp.Or(o.Dir, t.TempDir()), cmp.Or(o.Listen, "127.0.0.1:0"), time.Minute
	o.Ready, o.Serving = func(s wire.Server) { ready <- s }, func(s *server.Server) { r.Server = s }
	go func() { done <- Run(ctx, o) }()
	select {
	case r.entry = <-ready:
	case err := <-done:
		t.Fatal(err)
	}
	r.stop = sync.OnceFunc(func() { cancel(); must(0, <-done) })
	t.Cleanup(r.stop)
	return r
}

func leased(t *testing.T, s wire.Server) *udpclient.Client {
	c := must(udpclient.Dial(t.Context(), s, wire.Name{}))
	t.Cleanup(func() { _ = c.Close() })
	must(c.Request(&wire.Ping{}))
	return c
}

func deposit(author byte, counter uint64) *wire.CheckIn {
	seed := [ed25519.SeedSize]byte{author}
	return &wire.CheckIn{Slot: wire.NewSlot(ed25519.NewKeyFromSeed(seed[:]), wire.Name{}, counter, make([]byte, 3000)), Notify: true}
}

func TestAMailboxIsOneWhicheverWayItIsAsked(t *testing.T) {
	t.Parallel()
	s := launch(t, Options{Role: wire.Mailbox})
	reader, writer, conn := leased(t, s.entry), leased(t, s.entry), must(dial(s.entry))
	if join(t, conn).Ticket != "" {
		t.Error("a device that knows no tickets was sent one")
	}
	byDatagram, byTLS := deposit(1, 5), deposit(2, 6)
	written := must(writer.Request(byDatagram)).(*wire.CheckedIn)
	if must(wire.Read(conn)).(*wire.Changed).Counter != 5 || !written.Receipt.Verify(s.entry.Key) {
		t.Error("a check-in by datagram has no notice or no receipt")
	}
	must(conn.Write(wire.Append(nil, byTLS)))
	for must(reader.Await(datagram.Notice, udpclient.Patience)).Position.Counter != 6 {
	}
	seen := reader.Seen
	read := must(reader.Request(&wire.ReadBox{})).(*wire.CheckedIn)
	if len(read.Slots) != 2 || !read.Slots[1].Verify(wire.Name{}) || !read.Receipt.Verify(s.entry.Key) || reader.Seen.Box != seen.Box+2 {
		t.Errorf("read %d slots, from version %v to %v", len(read.Slots), seen, reader.Seen)
	}
	s.Recall()
	if down := must(reader.Await(datagram.Notice, udpclient.Patience)); down.Version.Box != seen.Box+3 {
		t.Errorf("after a heal: %+v", down)
	}
}

func TestARelayJoinsLeasesAndConnections(t *testing.T) {
	t.Parallel()
	s := launch(t, Options{Role: wire.Relay})
	a, b, conn := leased(t, s.entry), leased(t, s.entry), must(dial(s.entry))
	join(t, conn)
	must(0, a.Ask(&wire.Packet{Data: []byte("call")}))
	call := must(wire.Read(conn)).(*wire.Packet)
	if heard := must(b.Await(datagram.Token, udpclient.Patience)).Packet; string(call.Data) != "call" || heard.Peer != call.Peer {
		t.Errorf("got %+v and %+v", call, heard)
	}
	must(conn.Write(wire.Append(nil, &wire.Packet{Peer: call.Peer, Data: make([]byte, 1000)})))
	must(a.Await(datagram.Dial, udpclient.Patience))
	must(0, b.Ask(nil))
	if down := must(b.Await(datagram.Answer, udpclient.Patience)); down.Version.Packets != b.Seen.Packets+1 {
		t.Error("a Packet for one lease reached another")
	}
	if m := must(a.Request(&wire.ReadBox{})); m.(*wire.Refusal).Code != wire.RefusedMalformed {
		t.Errorf("a relay answered a read with %+v", m)
	}
}

func TestATicketOutlastsARestartButNotItsKeyOrToken(t *testing.T) {
	t.Parallel()
	o := Options{Role: wire.Relay, Dir: t.TempDir()}
	s := launch(t, o)
	c := leased(t, s.entry)
	restart := func(meanwhile func()) error {
		s.stop()
		must(c.Await(datagram.Ended, udpclient.Patience))
		meanwhile()
		s = launch(t, o)
		must(0, c.Close())
		c.Conn = must(net.Dial("udp", s.entry.Addr))
		_, err := c.Request(&wire.Ping{})
		return err
	}
	must(0, restart(func() {}))
	keys := filepath.Join(o.Dir, "tickets.key")
	if err := restart(func() { must(0, os.WriteFile(keys, []byte("damaged"), 0o600)) }); !errors.Is(err, udpclient.ErrRefused) {
		t.Errorf("without its key: %v", err)
	}
	c = leased(t, s.entry)
	s.SetAccess(server.Access{Tokens: []string{"private from now on"}})
	must(c.Await(datagram.Ended, udpclient.Patience))
	if _, err := c.Request(&wire.Ping{}); !errors.Is(err, udpclient.ErrRefused) {
		t.Errorf("without a token: %v", err)
	}
}

func TestAServerWhoseUDPPortIsTakenSaysSoAndGivesNoTickets(t *testing.T) {
	t.Parallel()
	m := member{dir: t.TempDir()}
	var taken net.PacketConn
	for taken == nil {
		must(0, m.choosePort())
		taken, _ = net.ListenPacket("udp", m.port.Addr().String())
		must(0, m.port.Close())
	}
	defer taken.Close()
	var log strings.Builder
	s := launch(t, Options{Role: wire.Relay, Listen: taken.LocalAddr().String(), Logger: slog.New(slog.NewTextHandler(&log, nil))})
	_, err := udpclient.GetTicket(t.Context(), s.entry, wire.Name{})
	if s.stop(); !errors.Is(err, udpclient.ErrNoTicket) || !strings.Contains(log.String(), "cannot take datagrams") {
		t.Errorf("%v; the log has %s", err, &log)
	}
}
