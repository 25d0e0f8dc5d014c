package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/internal/host/public"
	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/share"
)

// rig is a gateway whose network is all made up: it has no socket, and asks no name server.
type rig struct {
	*Gateway
	t       *testing.T
	dir     string
	edition atomic.Pointer[serverlist.List]

	mu      sync.Mutex
	names   map[string]netip.AddrPort
	keys    map[string]ed25519.PrivateKey // by address
	dialled []string
	sent    []sent
}

type sent struct {
	to  netip.AddrPort
	tag datagram.Tag
}

var (
	here, there = netip.MustParseAddrPort("127.0.0.2:1"), netip.MustParseAddrPort("127.0.0.3:1")
	forbidden   = netip.MustParseAddrPort("127.1.0.1:1")
)

func inRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, dir: t.TempDir(), names: map[string]netip.AddrPort{}, keys: map[string]ed25519.PrivateKey{}}
		r.start()
		defer func() { _ = r.Close() }()
		test(r)
	})
}

func (r *rig) start() {
	r.Gateway = New(Config{
		Dir: r.dir, List: r.edition.Load, Allowed: public.Ranges("127.0.0.0/24"), Port: port{rig: r}, LookUp: r.lookUp, Dial: r.dial,
		Count: func(int) bool { return true }, Logger: slog.New(slog.DiscardHandler),
	})
}

type port struct {
	udpport.Port
	rig *rig
}

func (port) Serve(udpport.Reader) {}
func (port) Close() error         { return nil }

func (p port) Send(to udpport.Addr, b []byte) {
	tag, _, _ := datagram.CutTag(datagram.TypeFromGateway, b)
	p.rig.mu.Lock()
	defer p.rig.mu.Unlock()
	p.rig.sent = append(p.rig.sent, sent{to.Remote, tag})
}

func (r *rig) lookUp(_ context.Context, name string) ([]netip.AddrPort, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return []netip.AddrPort{r.names[name]}, nil
}

func (r *rig) dial(_ context.Context, _, addr string) (net.Conn, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.dialled = append(r.dialled, addr); r.keys[addr] == nil {
		return nil, net.ErrClosed
	}
	config, err := wire.ServerTLS(r.keys[addr])
	near, far := net.Pipe()
	go func() {
		_ = tls.Server(far, config).Handshake()
		_, _ = io.Copy(io.Discard, far)
	}()
	return near, err
}

func keyOf(name string) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(append([]byte(name), make([]byte, ed25519.SeedSize-len(name))...))
}

func targetOf(name string) wire.Target {
	return wire.TargetOf(wire.Mailbox, wire.Key(keyOf(name)[ed25519.SeedSize:]))
}

// list makes an edition with mailboxes of these names.
func (r *rig) list(names ...string) {
	list := new(serverlist.List)
	for _, name := range names {
		list.Mailboxes = append(list.Mailboxes, wire.Server{Addr: name, Key: wire.Key(keyOf(name)[ed25519.SeedSize:])})
	}
	r.edition.Store(list)
	r.Review()
}

// place has a name lead to an address, where somebody's key answers.
func (r *rig) place(name string, at netip.AddrPort, holder string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.names[name], r.keys[at.String()] = at, keyOf(holder)
}

type client struct {
	Client
	got atomic.Int32
}

func newClient(addr string, vault byte) *client {
	c := &client{Client: Client{Payer: share.Payer{Addr: netip.MustParseAddr(addr), Vault: wire.Name{vault}}}}
	c.Return = func(all []wire.Forwarded) { c.got.Add(int32(len(all))) }
	return c
}

// forward returns what left the port for one datagram.
func (r *rig) forward(c *client, flow uint8, to string) (left []sent, served bool) {
	served = r.Forward(&c.Client, &wire.Forward{Flow: flow, To: targetOf(to), Data: []byte{1}})
	synctest.Wait()
	r.mu.Lock()
	defer r.mu.Unlock()
	left, r.sent = r.sent, nil
	return left, served
}

func (r *rig) expectSent(to string, want ...netip.AddrPort) {
	r.t.Helper()
	if left, _ := r.forward(newClient("192.0.2.1", 0), 0, to); len(left) != len(want) || len(want) > 0 && left[0].to != want[0] {
		r.t.Fatalf("a datagram for %s went to %v, want %v", to, left, want)
	}
}

func TestNothingGoesToAnAddressThatIsUnlistedForbiddenOrWithoutTheKey(t *testing.T) {
	inRig(t, func(r *rig) {
		r.list("honest", "inward", "victim")
		r.place("honest", here, "honest")
		r.place("unlisted", here, "honest")
		r.place("inward", forbidden, "inward")
		r.place("victim", there, "somebody else")
		r.expectSent("honest", here)
		for range 100 {
			for _, name := range []string{"unlisted", "inward", "victim"} {
				r.expectSent(name)
			}
		}
		if len(r.dialled) != 2 {
			t.Errorf("it dialled %v", r.dialled)
		}
		for name, want := range map[string]error{"unlisted": ErrRefused, "inward": ErrRefused, "victim": errUnproved} {
			_, served := r.forward(newClient("192.0.2.2", 0), 0, name)
			if _, err := r.Tunnel(r.t.Context(), netip.MustParseAddr("192.0.2.2"), targetOf(name)); !errors.Is(err, want) || served == errors.Is(want, ErrRefused) {
				t.Errorf("%s: served %v, and a tunnel gave %v", name, served, err)
			}
		}
	})
}

func TestAProvedAddressIsUsedUntilItsNameLeadsToAnotherProof(t *testing.T) {
	inRig(t, func(r *rig) {
		r.list("m")
		r.place("m", here, "m")
		r.expectSent("m", here)
		r.place("m", there, "m")
		time.Sleep(silentFor)
		r.expectSent("m", here)
		r.expectSent("m", there)
		r.place("m", forbidden, "m")
		time.Sleep(proveEvery)
		r.expectSent("m", there)
		time.Sleep(provedFor - proveEvery)
		r.expectSent("m")
	})
}

func TestAServerIsServedFor30DaysAfterItsLastEditionAlsoAcrossARestart(t *testing.T) {
	inRig(t, func(r *rig) {
		r.place("old", here, "old")
		r.place("new", there, "new")
		r.list("old")
		time.Sleep(2 * ListedFor)
		r.list("new")
		time.Sleep(ListedFor - reviewEvery)
		_ = r.Close()
		r.start()
		r.expectSent("old", here)
		time.Sleep(2 * reviewEvery)
		r.expectSent("old")
		r.expectSent("new", there)
	})
}

func TestOnlyAFlowsServerIsPassedBackAndOnlySoMuch(t *testing.T) {
	inRig(t, func(r *rig) {
		r.list("a", "b")
		r.place("a", here, "a")
		r.place("b", there, "b")
		c, neighbour := newClient("192.0.2.1", 0), newClient("192.0.2.1", 1)
		toA, _ := r.forward(c, 1, "a")
		toB, _ := r.forward(c, 2, "b")
		beside, _ := r.forward(neighbour, 1, "a")
		shareOf := func(s []sent) []byte { return s[0].tag[:datagram.ShareSize] }
		if !bytes.Equal(shareOf(toA), shareOf(beside)) || toA[0].tag == beside[0].tag || bytes.Equal(shareOf(toA), shareOf(toB)) {
			t.Errorf("the tags are %v, %v and %v", toA, beside, toB)
		}
		answer := datagram.AppendTagged(nil, datagram.TypeToGateway, toA[0].tag, make([]byte, 1024-datagram.TagOverhead))
		reader{r.Gateway}.Take(udpport.Addr{Remote: there}, answer)
		for i := range 1000 {
			if int(c.got.Load()) != min(i, credit/1024) || neighbour.got.Load() != 0 {
				t.Fatalf("%d of %d came back", c.got.Load(), i)
			}
			reader{r.Gateway}.Take(udpport.Addr{Remote: here}, answer)
		}
		r.Leave(&c.Client)
		if _, flows := r.Stats(); flows != 1 {
			t.Errorf("%d flows are left", flows)
		}
	})
}

func TestAnswersToAsksLeaveTogetherAndNewsAtOnce(t *testing.T) {
	inRig(t, func(r *rig) {
		r.list("m")
		r.place("m", here, "m")
		c := newClient("192.0.2.1", 0)
		first, _ := r.forward(c, 0, "m")
		play := func(asks int, downs ...int) int32 {
			for range asks {
				r.Forward(&c.Client, &wire.Forward{To: targetOf("m"), Data: []byte{byte(datagram.TypeUp)}})
			}
			for _, size := range downs {
				down := append([]byte{byte(datagram.TypeDown)}, make([]byte, size-1)...)
				reader{r.Gateway}.Take(udpport.Addr{Remote: here}, datagram.AppendTagged(nil, datagram.TypeToGateway, first[0].tag, down))
			}
			synctest.Wait()
			return c.got.Swap(0)
		}
		const answer, notice = datagram.BareSize, datagram.BareSize + 12
		if play(3, answer, answer) != 0 || play(0, notice) != 3 || play(0, answer) != 1 || play(2, answer) != 0 {
			t.Fatal("answers do not wait for the last, or a notice does")
		}
		if time.Sleep(datagram.GatherFor); play(0) != 1 || play(1, answer) != 1 {
			t.Error("a lost ask holds the others up, or later ones")
		}
	})
}

func TestAGreedyClientUsesUpOnlyItsOwnRate(t *testing.T) {
	inRig(t, func(r *rig) {
		r.list("m")
		r.place("m", here, "m")
		greedy, passed := newClient("192.0.2.1", 0), 0
		for range 10 * AddressRate {
			left, _ := r.forward(greedy, 0, "m")
			passed += len(left)
		}
		if most := AddressRate * int(burst/time.Second); passed < most || passed > most+100 {
			t.Errorf("%d passed, where the burst is %d", passed, most)
		}
		for _, other := range []*client{newClient("192.0.2.1", 1), newClient("192.0.2.2", 0)} {
			if left, _ := r.forward(other, 0, "m"); len(left) != 1 {
				t.Errorf("%v is shut out", other.Payer)
			}
		}
		from := netip.MustParseAddr("192.0.2.3")
		conn, err := r.Tunnel(r.t.Context(), from, targetOf("m"))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		if r.spendBulk(from, targetOf("m"), DailyBulk+2*share.Grace); !errors.Is(second(conn.Write([]byte{1})), ErrLimited) {
			t.Error("a tunnel carries more than a day's allowance")
		}
	})
}

func second(_ int, err error) error { return err }

func FuzzItsFile(f *testing.F) {
	f.Add([]byte(`[{"Role":2,"Key":"AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=","Addrs":["m"],"Seen":"2000-01-01T00:00:00Z"}]`))
	f.Add([]byte(`[{"Role":2,"Key":"AA=="},null]`))
	f.Fuzz(func(t *testing.T, file []byte) {
		inRig(t, func(r *rig) {
			_ = r.Close()
			if err := os.WriteFile(filepath.Join(r.dir, File), file, 0o600); err != nil {
				t.Fatal(err)
			}
			r.start()
			r.Forward(new(Client), &wire.Forward{To: wire.Target{Role: wire.Mailbox}, Data: []byte{1}})
			r.list("m")
			r.place("m", here, "m")
			r.expectSent("m", here)
		})
	})
}
