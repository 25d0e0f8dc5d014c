package liar

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
)

func serve(t *testing.T, role wire.Role, s *Server) wire.Server {
	ready, failed := make(chan wire.Server, 1), make(chan error, 1)
	ctx, stop := context.WithCancel(t.Context())
	o := servercmd.Options{
		Role: role, Dir: t.TempDir(), Listen: "127.0.0.1:0", Drain: time.Millisecond,
		Intercept: s.Intercept, Ready: func(e wire.Server) { ready <- e },
	}
	if role == wire.Mailbox {
		o.WrapHandler, o.Mailbox.CloseWithin = s.WrapHandler, time.Minute
	}
	var wg sync.WaitGroup
	t.Cleanup(func() { stop(); wg.Wait() })
	wg.Go(func() { s.Run(ctx) })
	wg.Go(func() { failed <- servercmd.Run(ctx, o) })
	select {
	case err := <-failed:
		t.Fatal(err)
	case entry := <-ready:
		return entry
	}
	panic("unreachable")
}

type device struct {
	t    *testing.T
	conn *tls.Conn
}

func join(t *testing.T, entry wire.Server) device {
	conn, err := tls.Dial("tcp", entry.Addr, wire.ClientTLS(entry.Key))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	if err := conn.SetDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	d := device{t, conn}
	d.send(&wire.Hello{Version: wire.Version, Channel: box})
	if m, err := wire.Read(conn); err != nil || fmt.Sprintf("%T", m) != "*wire.Welcome" {
		t.Fatalf("greeted with %+v, %v", m, err)
	}
	return d
}

func (d device) send(m wire.Message) {
	if _, err := d.conn.Write(wire.Append(nil, m)); err != nil {
		d.t.Fatal(err)
	}
}

// await reads until device 1's nth packet has come, or the notice of its nth deposit.
func (d device) await(n uint64) {
	notice := &wire.Changed{Position: wire.Position{Slot: wire.SlotID(key(1)[ed25519.SeedSize:]), Counter: n}}
	for {
		m, err := wire.Read(d.conn)
		if err != nil {
			d.t.Fatal(err)
		}
		if bytes.Equal(envelope(m), payload(1, n)) || reflect.DeepEqual(m, notice) {
			return
		}
	}
}

func TestRealServersLieAndThenServeTheSameConnections(t *testing.T) {
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		for _, b := range Behaviours() {
			t.Run(fmt.Sprint(role, "/", b), func(t *testing.T) {
				t.Parallel()
				s, err := NewServer(Config{Role: role, Lies: []Lie{{Behaviour: b, Until: time.Now().Add(time.Hour), Rate: 200}}})
				if err != nil {
					t.Fatal(err)
				}
				entry := serve(t, role, s)
				one, two, n := join(t, entry), join(t, entry), uint64(0)
				speak := func() uint64 {
					n++
					if role == wire.Relay {
						one.send(&wire.Packet{Data: payload(1, n)})
					} else {
						one.send(&wire.CheckIn{Slot: wire.NewSlot(key(1), box, n, payload(1, n)), Notify: true})
					}
					return n
				}
				for ; len(s.Deeds()) == 0; time.Sleep(20 * time.Millisecond) {
					if speak(); n == 1000 {
						t.Fatal("it never lied")
					}
				}
				s.mu.Lock()
				s.config.Lies[0].Until = time.Now()
				s.mu.Unlock()
				two.await(speak())
			})
		}
	}
}

func TestSlowDeliversAllInOrder(t *testing.T) {
	s, err := NewServer(Config{Role: wire.Relay, Lies: []Lie{{Behaviour: Slow, Until: time.Now().Add(time.Second)}}})
	if err != nil {
		t.Fatal(err)
	}
	entry := serve(t, wire.Relay, s)
	one, two := join(t, entry), join(t, entry)
	for n := range uint64(150) {
		one.send(&wire.Packet{Data: payload(1, n)})
		time.Sleep(10 * time.Millisecond)
	}
	for n := range uint64(150) {
		two.await(n)
	}
}
