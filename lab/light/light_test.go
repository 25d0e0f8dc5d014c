package light

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/lab/workload"
)

const returning = 18 // of the storm's devices

func plan(t *testing.T, fields string) *Fleet {
	t.Helper()
	w, err := workload.Parse([]byte(`{"duration": "1h", "vaults": 1, "devices_per_vault": {"4": 1}, ` + fields + "}"))
	if err != nil {
		t.Fatal(err)
	}
	p, err := w.Plan()
	if err != nil {
		t.Fatal(err)
	}
	return &Fleet{Plan: p}
}

// alter is a mailbox that the workload takes for honest, and that changes its answers.
type alter struct {
	server.Handler
	key    ed25519.PrivateKey
	change func(*wire.CheckedIn, ed25519.PrivateKey)
}

func (a alter) Serve(c server.Client, request wire.Message) wire.Message {
	reply, _ := wire.Decode(wire.Append(nil, a.Handler.Serve(c, request))) // a copy, which shares nothing with the store
	if shown, ok := reply.(*wire.CheckedIn); ok {
		shown.Receipt.Sign(a.key)
		a.change(shown, a.key)
	}
	return reply
}

// play runs a fleet's light devices against a pool, from a time before the start until one after it.
func play(t *testing.T, f *Fleet, p *pool, start time.Time, length time.Duration) *Tally {
	t.Helper()
	return playOn(t, f, p.network(f), start, time.Until(start), length)
}

func (p *pool) network(f *Fleet) Network {
	network := Network{
		Source: netip.MustParseAddr("127.0.0.1"),
		Listen: func() (udpport.Port, error) {
			_, port, err := p.ServerPorts("127.0.0.1:0", false)
			return port, err
		},
		Dial: func(ctx context.Context, _ netip.Addr, to netip.AddrPort) (net.Conn, error) {
			return p.Dial(ctx, "tcp", to.String())
		},
	}
	for _, s := range f.List {
		network.Servers = append(network.Servers, netip.MustParseAddrPort(s.Addr))
	}
	return network
}

func playOn(t *testing.T, f *Fleet, network Network, start time.Time, warmUp, length time.Duration) *Tally {
	t.Helper()
	crowd, err := NewCrowd(f, network, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithDeadline(t.Context(), start.Add(length))
	defer stop()
	crowd.Run(ctx, start, warmUp)
	if err := crowd.Close(); err != nil {
		t.Fatal(err)
	}
	return crowd.Tally()
}

// storm runs a small one on real servers, and the virtual clock.
func storm(t *testing.T, fields string, change func(*wire.CheckedIn, ed25519.PrivateKey)) (got *Tally) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		f := plan(t, `"relays": 2, "mailboxes": 2, "no_udp": 0.3, "storm": {"for": "1ms", "with_edit": 0.3}, `+fields)
		p := servePool(t, f, func(h server.Handler, key ed25519.PrivateKey) server.Handler { return alter{h, key, change} })
		got = play(t, f, p, time.Now(), 30*time.Second)
	})
	return got
}

func current(t *Tally) (n int) {
	for _, count := range t.ToCurrent {
		n += count
	}
	return n
}

func TestAllCatchUpOnHonestServers(t *testing.T) {
	t.Parallel()
	for _, offRelays := range []int{0, 1} {
		got := storm(t, fmt.Sprintf(`"light": {"vaults": 6, "off_relays": %d}`, offRelays), func(*wire.CheckedIn, ed25519.PrivateKey) {})
		n := got.Counts
		if current(got) != returning || n[Devices] != returning || n[WithoutUDP] == 0 || n[Edits] == 0 || n[Receipts] < returning || n[CheckIns] < returning/2 || n[Wrong]+n[Behind]+n[Unstored] > 0 {
			t.Errorf("%+v", got)
		}
	}
}

func TestEveryWrongAnswerIsFound(t *testing.T) {
	t.Parallel()
	slots := func(change func(*wire.Slot)) func(*wire.CheckedIn, ed25519.PrivateKey) {
		return func(r *wire.CheckedIn, _ ed25519.PrivateKey) {
			for i := range r.Slots {
				change(&r.Slots[i])
			}
		}
	}
	for name, c := range map[string]struct {
		want   error
		change func(*wire.CheckedIn, ed25519.PrivateKey)
	}{
		"signature": {errReceipt, func(r *wire.CheckedIn, _ ed25519.PrivateKey) { r.Receipt.Sig[0]++ }},
		"nonce":     {errReceipt, func(r *wire.CheckedIn, key ed25519.PrivateKey) { r.Receipt.Nonce[0]++; r.Receipt.Sign(key) }},
		"slot":      {errSlot, slots(func(s *wire.Slot) { s.Sig[0]++ })},
		"head":      {errSlot, slots(func(s *wire.Slot) { s.Head[len(s.Head)-1]++ })},
		"expired":   {errExpired, slots(func(s *wire.Slot) { s.Head = nil })},
		"withheld":  {errWithheld, func(r *wire.CheckedIn, _ ed25519.PrivateKey) { r.Slots, r.Backlog = nil, nil }},
		"lost": {errLost, func(r *wire.CheckedIn, key ed25519.PrivateKey) {
			r.Slots, r.Backlog, r.Receipt.Marks = nil, nil, nil
			r.Receipt.Sign(key)
		}},
		"part": {errPart, func(r *wire.CheckedIn, _ ed25519.PrivateKey) {
			for _, b := range r.Backlog {
				b.Parts[0].Data[40]++
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			got := storm(t, `"light": {"vaults": 2}`, c.change)
			if got.Counts[Wrong] == 0 || !strings.Contains(got.Examples[0], c.want.Error()) {
				t.Errorf("want %q, got %+v", c.want, got)
			}
		})
	}
}

func TestAShareLoadsEachServerAsTheWholeDoes(t *testing.T) {
	for fields, want := range map[string][]int{
		`"relays": 5, "mailboxes": 3, "share": 0.075`: {0, 1, 2, 3, 4, 5, 5, 6, 6, 7, 7},
		`"relays": 2, "mailboxes": 3`:                 {0, 1, 2, 3, 4},
		`"mailboxes": 1, "share": 0.025`:              {0, 0, 0, 0, 0, 0},
	} {
		f := plan(t, fields)
		if got := slices.Sorted(slices.Values(f.rank(f.secret(0)))); !slices.Equal(got, want) {
			t.Errorf("%s: a vault has paths to %v", fields, got)
		}
	}
}

func FuzzOnlyASealedNoteOpens(f *testing.F) {
	secret := &[32]byte{1}
	sealed := note{kind: push, from: 1, counter: 7, held: holdings{3, 4}}.seal(secret, 100)
	f.Add(sealed)
	f.Add(sealed[:99])
	f.Add([]byte{})
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, ok := open(secret, 2, b); ok != slices.Equal(b, sealed) {
			t.Errorf("opens: %v", ok)
		}
	})
}

func TestRelaysThatAreLeftOutDeliver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := plan(t, `"relays": 2, "mailboxes": 1, "light": {"standing_vaults": 1, "standing_online": 1, "off_relays": 1, "edits_per_second": 0.2}`)
		var deposits atomic.Int32
		p := servePool(t, f, func(h server.Handler, _ ed25519.PrivateKey) server.Handler { return watch{h, &deposits} })
		if got := play(t, f, p, time.Now().Add(time.Minute), time.Minute); got.Counts[Edits] < 10 || deposits.Load() > 0 {
			t.Errorf("%d deposits with every peer online, after %+v", deposits.Load(), got)
		}
	})
}

// watch counts deposits. A device makes one for any peer that has not acknowledged an edit.
type watch struct {
	server.Handler
	deposits *atomic.Int32
}

func (w watch) Serve(c server.Client, request wire.Message) wire.Message {
	if checkIn, ok := request.(*wire.CheckIn); ok {
		w.deposits.Add(int32(len(checkIn.Upload)))
	}
	return w.Handler.Serve(c, request)
}
