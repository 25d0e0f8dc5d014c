package server

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
)

func TestPacketsStayInTheirChannel(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{})
		a, b, c, stranger := r.join(1), r.join(1), r.join(1), r.join(2)
		a.send(packet(0, "to all"))
		b.expect(packet(1, "to all"))
		c.expect(packet(1, "to all"))
		c.send(packet(1, "to a"), packet(3, "to itself"), packet(9, "to nobody"))
		a.expect(packet(3, "to a"))
		for _, p := range []*peer{c, a, b, stranger} {
			p.quiet()
		}
		if n := count(r.metrics.dropped.noPeer); n != 2 {
			t.Errorf("%d packets counted as having no receiver", n)
		}
	})
}

func TestFramesArriveWholeAndInOrderHoweverTheyAreCut(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r, source := start(Config{}), rand.NewChaCha8([32]byte{1})
		random := rand.New(source)
		a, b := r.join(1), r.join(1)
		for range 10 {
			var sent []*wire.Packet
			var stream []byte
			for len(stream) < 2*wire.MaxData {
				p := &wire.Packet{Peer: 2, Data: make([]byte, min(1+random.IntN(1<<random.IntN(22)), wire.MaxData))}
				_, _ = source.Read(p.Data)
				sent, stream = append(sent, p), wire.Append(stream, p)
			}
			for len(stream) > 0 {
				n := min(1+random.IntN(1<<random.IntN(18)), len(stream))
				a.write(stream[:n])
				stream = stream[n:]
			}
			for len(sent) > 0 {
				// The next is the oldest, or else the oldest of the small ones.
				got, i := next[*wire.Packet](b), 0
				if !bytes.Equal(got.Data, sent[0].Data) {
					i = max(0, slices.IndexFunc(sent, func(p *wire.Packet) bool { return len(p.Data) <= wire.SmallPacket }))
				}
				want := sent[i]
				if sent = slices.Delete(sent, i, i+1); got.Peer != 1 || !bytes.Equal(got.Data, want.Data) {
					t.Fatalf("packet %d of %d bytes came as %d others", i, len(want.Data), len(got.Data))
				}
			}
		}
	})
}

func TestManySendersAtOnceLoseNothing(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		const senders, each = 8, 250
		r := start(Config{})
		var peers []*peer
		for range senders {
			peers = append(peers, r.join(1))
		}
		var sending sync.WaitGroup
		defer sending.Wait()
		for _, p := range peers {
			sending.Go(func() {
				for i := range each {
					_, _ = p.Write(wire.Append(nil, &wire.Packet{Data: bytes.Repeat([]byte{byte(i)}, 500)}))
				}
			})
		}
		for _, p := range peers {
			seen := map[uint32]byte{}
			for range (senders - 1) * each {
				got := next[*wire.Packet](p)
				if got.Data[499] != seen[got.Peer] {
					t.Fatalf("packet %d from %d came in place of %d", got.Data[499], got.Peer, seen[got.Peer])
				}
				seen[got.Peer]++
			}
		}
	})
}

// Descriptors are reused at once, while other goroutines still write to those who left.
func TestComingAndGoingDisturbsNobody(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Handler: handlerFunc(func(c Client, m wire.Message) wire.Message {
			c.Notify(packet(99, string(c.Channel()[0])))
			return &wire.Range{Slot: m.(*wire.FetchRange).Slot}
		})})
		var visitors sync.WaitGroup
		for i := range 12 {
			channel := byte('a' + i%3)
			request := &wire.FetchRange{Slot: wire.SlotID{byte(i)}}
			visitors.Go(func() {
				for range 25 {
					p := r.join(channel)
					p.send(packet(0, string(channel)), request, request, request)
					for answers := 0; answers < 2; { // and leaves before the third
						switch m := next[wire.Message](p).(type) {
						case *wire.Range:
							if answers++; m.Slot != request.Slot {
								t.Errorf("got the reply to %x", m.Slot)
							}
						default:
							if string(m.(*wire.Packet).Data) != string(channel) {
								t.Errorf("got %v in channel %c", m, channel)
							}
						}
					}
					_ = p.NetConn().Close()
				}
			})
		}
		visitors.Wait()
		r.eventually("all have left", func() bool { return r.Connections() == 0 })
	})
}

func TestRefusalsSayWhy(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		r := start(Config{Access: Access{Tokens: []string{"one", "two"}}})
		good := wire.Append(nil, &wire.Hello{Version: wire.Version, Token: "two"})
		behind := wire.Append(nil, &wire.Packet{Data: make([]byte, 200_000)})
		for _, c := range []struct {
			first, then []byte
			want        wire.RefusalCode
		}{
			{nil, wire.Append(nil, hello(1)), wire.RefusedToken},
			{nil, wire.Append(nil, &wire.Hello{Version: wire.Version, Token: "on"}), wire.RefusedToken},
			{nil, wire.Append(nil, &wire.Hello{Version: 1}), wire.RefusedVersion},
			{nil, wire.Append(nil, &wire.Hello{Version: wire.Version + 1}), wire.RefusedVersion},
			{nil, nil, wire.RefusedMalformed},
			{good, good, wire.RefusedMalformed},
			{good, []byte{99}, wire.RefusedMalformed},
			{good, []byte{byte(wire.TypePacket), 0xff, 0xff, 0x7f}, wire.RefusedMalformed},
			{good, []byte{byte(wire.TypePacket), 0}, wire.RefusedMalformed},
			{good, wire.Append(nil, &wire.CheckIn{}), wire.RefusedMalformed},
			{good, wire.Append(nil, &wire.Changed{}), wire.RefusedMalformed},
		} {
			p := must(r.dial())
			p.write(bytes.Join([][]byte{c.first, c.then, behind}, nil))
			if c.first != nil {
				next[*wire.Welcome](p)
			}
			p.expectRefusal(c.want)
		}
	})
}

func TestPipelinedRequestsAreServedOneAtATimeInOrder(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		var inside atomic.Int32
		r := start(Config{Handler: handlerFunc(func(c Client, m wire.Message) wire.Message {
			defer inside.Add(-1)
			if inside.Add(1) > 1 {
				t.Error("two requests of one connection at once")
			}
			if in, ok := m.(*wire.CheckIn); ok {
				c.Notify(&wire.Changed{Position: wire.Position{Counter: in.Slot.Counter}})
				return &wire.Refusal{Code: wire.RefusedFull}
			}
			return &wire.Range{Slot: m.(*wire.FetchRange).Slot, Data: make([]byte, wire.MaxData)}
		})})
		watcher, stranger, p := r.join(1), r.join(2), must(r.dial())
		slot := wire.Slot{Counter: 7, Head: []byte("head")}
		burst := []wire.Message{hello(1), &wire.CheckIn{Slot: slot}}
		const fetches = 20 // more than a queue holds
		for i := range byte(fetches) {
			burst = append(burst, &wire.FetchRange{Slot: wire.SlotID{i}})
		}
		p.send(burst...)
		if w := next[*wire.Welcome](p); w.Quota != 42 || !w.Observed.Addr().IsLoopback() {
			t.Errorf("welcomed with %+v", w)
		}
		watcher.expect(&wire.Changed{Position: wire.Position{Counter: slot.Counter}})
		p.expect(&wire.Refusal{Code: wire.RefusedFull})
		for i := range byte(fetches) {
			if got := next[*wire.Range](p); got.Slot[0] != i {
				t.Fatalf("reply %d came in place of %d", got.Slot[0], i)
			}
		}
		p.quiet()
		stranger.quiet()
	})
}

func TestDrainAnswersWhatIsUnderWay(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		entered, release := make(chan struct{}), make(chan struct{})
		r := start(Config{Handler: handlerFunc(func(Client, wire.Message) wire.Message {
			close(entered)
			<-release
			return &wire.CheckedIn{}
		})})
		idle, busy := r.join(1), r.join(1)
		busy.send(&wire.CheckIn{})
		<-entered
		busy.quiet() // a slow request does not hold up a ping
		drained := make(chan error)
		go func() { drained <- r.Shutdown(context.Background()) }()
		idle.expectRefusal(wire.RefusedDraining)
		if _, err := r.dial(); err == nil {
			t.Error("a draining server took a connection")
		}
		close(release)
		next[*wire.CheckedIn](busy)
		busy.expectRefusal(wire.RefusedDraining)
		_, _ = idle.Close(), busy.Close()
		if err := <-drained; err != nil {
			t.Error(err)
		}
	})
}

// A mailbox's write waits for as long as its disk is full.
func TestShutdownDoesNotOutwaitAStuckRequest(t *testing.T) {
	entered, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	r := newRig(t, "tcp", Config{Handler: handlerFunc(func(Client, wire.Message) wire.Message {
		close(entered)
		<-release
		return nil
	})})
	p := r.join(1)
	p.send(&wire.CheckIn{})
	<-entered
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var stopped atomic.Bool
	go func() { stopped.Store(r.Shutdown(ctx) == nil) }()
	r.eventually("the server has stopped", stopped.Load)
	p.expectClosed()
}

func TestPacketsBeforeAFarewellAreForwarded(t *testing.T) {
	onEveryLink(t, func(t *testing.T, start func(Config) *rig) {
		release := make(chan struct{})
		r := start(Config{Handler: handlerFunc(func(Client, wire.Message) wire.Message {
			<-release
			return nil
		})})
		receiver, sender := r.join(1), must(r.dialGathering())
		sender.send(hello(1), packet(0, "first"), &wire.FetchRange{}, &wire.FetchRange{}, packet(0, "last"))
		if err := errors.Join(sender.CloseWrite(), sender.NetConn().(*gatherer).Flush()); err != nil {
			t.Error(err)
		}
		receiver.expect(packet(2, "first"))
		close(release)
		receiver.expect(packet(2, "last"))
		r.eventually("the sender has left", func() bool { return r.Connections() == 1 })
	})
}

// One box's requests take an fsync each, in turn.
func TestOneChannelCannotTakeEveryTurn(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	r := newRig(t, "tcp", Config{Handler: handlerFunc(func(c Client, _ wire.Message) wire.Message {
		if c.Channel() == (wire.Name{1}) {
			<-release
		}
		return &wire.CheckedIn{}
	})})
	for range maxCheckIns { // a device that gets no answer, and keeps trying
		p := r.join(1)
		p.send(&wire.CheckIn{})
		p.quiet()
		_ = p.Close()
		r.eventually("it has left", func() bool { return r.Connections() == 0 })
	}
	other := r.join(2)
	other.send(&wire.CheckIn{})
	next[*wire.CheckedIn](other)
}

type censor struct {
	client Client
	closed chan struct{}
}

func (c censor) Closed() { close(c.closed) }

func (c censor) Inbound(m wire.Message) wire.Message {
	if p, ok := m.(*wire.Packet); ok && string(p.Data) == "secret" {
		c.client.Send(packet(99, "injected"))
		return nil
	}
	return m
}

func (censor) Outbound(m wire.Message) wire.Message {
	if p, ok := m.(*wire.Packet); ok {
		return packet(p.Peer, "altered")
	}
	return m
}

func TestInterceptorDropsAltersAndInjects(t *testing.T) {
	closed := make(chan struct{})
	r := newRig(t, "tcp", Config{Intercept: func(c Client) Interceptor {
		if c.ID() == 1 {
			return censor{c, closed}
		}
		return nil
	}})
	victim, other := r.join(1), r.join(1)
	victim.send(packet(0, "secret"), packet(0, "plain"))
	victim.expect(packet(99, "injected"))
	other.expect(packet(1, "plain"))
	other.send(packet(0, "true"))
	victim.expect(packet(2, "altered"))
	_ = victim.Close()
	<-closed
}

func TestKeyIsKeptAndNeverReplaced(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	if !must(LoadKey(dir)).Equal(must(LoadKey(dir))) {
		t.Error("the key changed")
	}
	path := filepath.Join(dir, "server.key")
	if err := os.WriteFile(path, []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadKey(dir); err == nil || string(must(os.ReadFile(path))) != "damaged" {
		t.Errorf("a damaged key was replaced: %v", err)
	}
}

func TestNewFoldersAreDurable(t *testing.T) {
	top := t.TempDir()
	var synced []string
	err := makeDir(filepath.Join(top, "a", "b"), func(dir string) error {
		synced = append(synced, must(os.ReadDir(dir))[0].Name())
		return nil
	})
	if err != nil || !slices.Equal(synced, []string{"a", "b"}) {
		t.Errorf("made %q durable: %v", synced, err)
	}
}

// FuzzReceive gives a connection any input, cut anywhere, beside a listening peer.
func FuzzReceive(f *testing.F) {
	f.Add(wire.Append(wire.Append(wire.Append(nil, packet(0, "hi")), &wire.Ping{}), &wire.FetchRange{}), uint8(3))
	f.Add(wire.Append(nil, &wire.Packet{Data: make([]byte, 600)}), uint8(100))
	f.Fuzz(func(t *testing.T, input []byte, step uint8) {
		s := must(New(Config{Key: testKey, Limits: Limits{Memory: 2*chunkSize + 500},
			Handler: handlerFunc(func(Client, wire.Message) wire.Message { return &wire.Range{} })}))
		var b batch
		conns := []*conn{s.admitIdle(), s.admitIdle()}
		for _, c := range conns {
			c.receive(wire.Append(nil, hello(1)), &b)
		}
		for len(input) > 0 {
			n := min(int(step)+1, len(input))
			conns[0].receive(input[:n], &b)
			input = input[n:]
		}
		for _, c := range conns {
			c.ended()
		}
		if err := s.Close(); err != nil || s.memory.Load() != 0 {
			t.Fatalf("%d bytes are still held: %v", s.memory.Load(), err)
		}
	})
}
