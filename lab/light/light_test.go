package light

import (
	"context"
	"crypto/ed25519"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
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

// storm runs one on real servers, until done says that enough has happened.
func storm(t *testing.T, change func(*wire.CheckedIn, ed25519.PrivateKey), done func(*Tally) bool) *Tally {
	t.Helper()
	f := plan(t, `"relays": 2, "mailboxes": 2, "no_udp": 0.3, "light": {"vaults": 6}, "storm": {"for": "1ms", "with_edit": 0.3}`)
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	network := Network{
		Source: netip.MustParseAddr("127.0.0.1"),
		Listen: func() (*net.UDPConn, error) { return net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}) },
		Dial: func(ctx context.Context, _ netip.Addr, to netip.AddrPort) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", to.String())
		},
	}
	for i := range f.Servers {
		seed, ready := f.Secret("key", i), make(chan wire.Server, 1)
		o := servercmd.Options{Role: wire.Relay, Dir: t.TempDir(), Listen: "127.0.0.1:0", Key: ed25519.NewKeyFromSeed(seed[:]), Drain: time.Millisecond}
		if o.Ready = func(s wire.Server) { ready <- s }; i >= f.Relays {
			o.Role = wire.Mailbox
		}
		if change != nil && o.Role == wire.Mailbox {
			o.WrapHandler = func(h server.Handler, key ed25519.PrivateKey) server.Handler { return alter{h, key, change} }
		}
		if err := f.Seed(ctx, i, o.Dir, o.Key); err != nil {
			t.Fatal(err)
		}
		running.Go(func() {
			defer close(ready)
			if err := servercmd.Run(ctx, o); ctx.Err() == nil {
				t.Error(err)
			}
		})
		f.List = append(f.List, <-ready)
		network.Servers = append(network.Servers, netip.MustParseAddrPort(f.List[i].Addr))
	}
	crowd, err := NewCrowd(f, network, 0, 1)
	if err != nil {
		t.Fatal(err)
	}
	running.Go(func() {
		for ctx.Err() == nil && !done(crowd.Tally()) {
			time.Sleep(10 * time.Millisecond)
		}
		stop()
	})
	crowd.Run(ctx, time.Now(), 0)
	if err := crowd.Close(); err != nil {
		t.Fatal(err)
	}
	return crowd.Tally()
}

func current(t *Tally) (n int) {
	for _, count := range t.ToCurrent {
		n += count
	}
	return n
}

func TestAllCatchUpOnHonestServers(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	got := storm(t, nil, func(t *Tally) bool { return current(t) == returning && t.Counts[CheckIns] >= returning/2 })
	n := got.Counts
	if n[Devices] != returning || n[WithoutUDP] == 0 || n[Edits] == 0 || n[Receipts] < returning/2 || n[CheckIns] == 0 || n[Wrong]+n[Behind] > 0 {
		t.Errorf("%+v", got)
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
			// Signatures are checked only at the end.
			got := storm(t, c.change, func(t *Tally) bool { return t.Counts[Wrong] > 0 || name == "signature" && current(t) > 0 })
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
	sealed := note{push, 1, 7, holdings{3, 4}}.seal(secret, 100)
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
	c := &Crowd{Fleet: plan(t, `"relays": 2, "mailboxes": 2, "light": {"vaults": 1, "off_relays": 1}`), tally: Tally{Counts: map[Count]int{}}}
	plans := c.LightVault(0)
	v := &vault{sent: make(holdings, len(plans))}
	for i := range plans {
		v.devices = append(v.devices, newDevice(c, v, plans, i))
		v.devices[i].visit = new(visit)
	}
	author := v.devices[0]
	author.edit(100)
	if author.depositEdit(0); author.deposit != nil {
		t.Error("an edit was deposited with every peer online")
	}
	for _, d := range v.devices {
		if d.held.lacks(v.sent) > 0 {
			t.Errorf("device %d would be behind at its next visit, with nothing to fetch", d.index)
		}
	}
}
