package servercmd

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/pool"
)

type kept struct {
	address, url string
	publisher    wire.Key
	stop         func()
}

func keptAt(address string) (k kept) {
	k.address = address
	k.url, k.publisher, _ = serverlist.ParseAddress(address)
	return k
}

func keep(t *testing.T, o PoolOptions) kept {
	ctx, cancel := context.WithCancel(t.Context())
	ready, done := make(chan string, 1), make(chan error, 1)
	o.Listen, o.ProbeEvery, o.Ready = "127.0.0.1:0", leastProbeEvery, func(address string) { ready <- address }
	go func() { done <- RunPool(ctx, o) }()
	stop := sync.OnceFunc(func() { cancel(); must(0, <-done) })
	select {
	case address := <-ready:
		k := keptAt(address)
		k.stop = stop
		t.Cleanup(stop)
		return k
	case err := <-done:
		t.Fatal(err)
		return kept{}
	}
}

// await returns the first edition that is as wanted.
func (k kept) await(t *testing.T, what string, wanted func(*serverlist.List) bool) *serverlist.List {
	t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		_, text := get(k.url)
		if list := must(serverlist.Parse([]byte(text))); list.Publisher == k.publisher && wanted(list) {
			return list
		} else if time.Since(began) > 2*time.Minute {
			t.Fatalf("waited for %s, and the list is %s", what, text)
		}
	}
}

func (k kept) post(query string, body []byte) (status int, answer string) {
	response := must(http.Post(k.url+"?"+query, "text/plain", bytes.NewReader(body))) //nolint:bodyclose // Closed on the next line.
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func (k kept) wish(key ed25519.PrivateKey, role wire.Role, addrs ...string) []byte {
	return pool.Registration{Pool: k.publisher, Time: time.Now(), Key: publicHalf(key), Addrs: addrs, Roles: []wire.Role{role}, Size: 1}.Sign(key)
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

// failing is a mailbox that can be made to refuse deposits, or to forget them.
type failing struct {
	server.Handler
	refuses, forgets *atomic.Bool
}

func (f failing) Serve(c server.Client, m wire.Message) wire.Message {
	if _, deposit := m.(*wire.CheckIn); deposit && f.refuses.Load() {
		return &wire.Refusal{Code: wire.RefusedFull, Limit: wire.LimitDisk}
	}
	answer := f.Handler.Serve(c, m)
	if read, ok := answer.(*wire.CheckedIn); ok && f.forgets.Load() {
		read.Slots = nil
	}
	return answer
}

func TestAPoolKeepsItself(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	k := keep(t, PoolOptions{Dir: dir, AllowPrivate: true})
	joined := Join{Address: k.address}
	var refuses, forgets atomic.Bool
	relay, liarKey := launch(t, Options{Role: wire.Relay, Join: joined}), newKey()
	launch(t, Options{Role: wire.Mailbox, Join: joined})
	flaky := launch(t, Options{Role: wire.Mailbox, Join: joined, Key: liarKey, WrapHandler: func(h server.Handler, _ ed25519.PrivateKey) server.Handler {
		return failing{h, &refuses, &forgets}
	}})
	list := k.await(t, "three servers", func(l *serverlist.List) bool { return len(l.Relays) == 1 && len(l.Mailboxes) == 2 })
	if !list.Can(wire.Relay, relay.entry.Key, serverlist.Gateway) || list.Charter.Keeper == list.Publisher || list.Vouched(wire.Relay, relay.entry.Key) {
		t.Errorf("the list is %s", list.Marshal())
	}
	if _, page := get(k.url + "?status"); strings.Count(page, "on probation") != 3 || strings.Contains(page, "UDP") {
		t.Errorf("the status page is %s", page)
	}
	for _, fault := range []*atomic.Bool{&refuses, &forgets} {
		fault.Store(true)
		k.await(t, "a retirement", func(l *serverlist.List) bool { return slices.Equal(l.Retiring, []wire.Key{flaky.entry.Key}) })
		fault.Store(false)
		k.await(t, "a return", func(l *serverlist.List) bool { return l.Retiring == nil })
	}

	fault := format.Fault{Server: flaky.entry.Key, Addr: flaky.entry.Addr}
	for slot := range byte(2) {
		receipt := wire.Receipt{Incarnation: wire.Incarnation{1}, Marks: []wire.Mark{{Slot: wire.SlotID{slot}, Counter: 1}}}
		receipt.Sign(liarKey)
		fault.Receipts = append(fault.Receipts, format.Receipt{Receipt: receipt})
	}
	framed := fault
	framed.Server = relay.entry.Key
	if status, answer := k.post("proof", format.ProofText((&format.Proof{Fault: &framed}).Marshal())); status != http.StatusBadRequest {
		t.Errorf("a false proof: %s", answer)
	}
	k.post("proof", format.ProofText((&format.Proof{Fault: &fault}).Marshal()))
	if _, answer := k.post("join", k.wish(liarKey, wire.Mailbox, flaky.entry.Addr)); !strings.Contains(answer, "contradict") {
		t.Errorf("a liar that joins again is told %q", answer)
	}
	must(0, replaceFile(filepath.Join(dir, bannedFile), fmt.Appendf(nil, "%x # abuse\n", relay.entry.Key)))
	k.await(t, "two bans", func(l *serverlist.List) bool { return len(l.Relays) == 0 && len(l.Mailboxes) == 1 })
}

func TestTheKeeperTakesOnlyWhatIsProved(t *testing.T) {
	t.Parallel()
	k, key := keep(t, PoolOptions{Dir: t.TempDir(), AllowPrivate: true}), newKey()
	relay, other := launch(t, Options{Role: wire.Relay, Key: key}).entry, launch(t, Options{Role: wire.Relay}).entry
	for want, body := range map[string][]byte{
		"key is not the one": k.wish(key, wire.Relay, other.Addr),
		"not a mailbox":      k.wish(key, wire.Mailbox, relay.Addr),
		"bytes at most":      make([]byte, 2*pool.MaxRegistration),
	} {
		if status, answer := k.post("join", body); status != http.StatusBadRequest || !strings.Contains(answer, want) {
			t.Errorf("wanted %q, and got %d: %s", want, status, answer)
		}
	}
	k.post("join", k.wish(key, wire.Relay, relay.Addr, other.Addr, "ws://"+other.Addr+"/<script>"))
	if list := k.await(t, "a relay", func(l *serverlist.List) bool { return l.Relays != nil }); list.Relays[0] != relay {
		t.Errorf("it lists %+v", list.Relays[0])
	}
	if _, page := get(k.url + "?status"); strings.Contains(page, "<script>") || !strings.Contains(page, "&lt;script&gt;") {
		t.Errorf("the status page is %s", page)
	}
}

func TestTheKeeperDialsNoPrivateAddressAndLimitsEachSource(t *testing.T) {
	t.Parallel()
	bait := must(net.Listen("tcp", "127.0.0.1:0"))
	defer bait.Close()
	target := netip.MustParseAddrPort(bait.Addr().String())
	k := keep(t, PoolOptions{Dir: t.TempDir()})
	for _, addr := range []string{target.String(), fmt.Sprint("localhost:", target.Port()), "ws://" + target.String(), fmt.Sprint("[::ffff:127.0.0.1]:", target.Port())} {
		if _, answer := k.post("join", k.wish(newKey(), wire.Relay, addr)); !strings.Contains(answer, "not public") {
			t.Errorf("%s: %s", addr, answer)
		}
	}
	// Of a name's addresses, one that is allowed excuses no other.
	p := prober{allowed: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, lookUp: func(context.Context, string) ([]netip.AddrPort, error) {
		return []netip.AddrPort{target, netip.AddrPortFrom(netip.IPv6Loopback(), target.Port())}, nil
	}}
	if _, err := p.dial(t.Context(), "tcp", "two.example:1"); !errors.Is(err, errNotPublic) {
		t.Errorf("a name with two addresses: %v", err)
	}
	own := must(net.Dial("tcp", target.String()))
	defer own.Close()
	if first := must(bait.Accept()); first.RemoteAddr().String() != own.LocalAddr().String() {
		t.Error("the keeper has dialled")
	}
	limited := false
	for i := 0; i < 10*sourceBurst && !limited; i++ {
		status, _ := k.post("join", nil)
		limited = status == http.StatusTooManyRequests
	}
	if status, _ := get(k.url); !limited || status != http.StatusOK {
		t.Errorf("limited: %v; the list is then answered with %d", limited, status)
	}
}

func TestAKilledKeeperKeepsItsHistory(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	start := func(args ...string) (kill func(), firstLine string) {
		cmd := exec.CommandContext(t.Context(), "keystead-server", args...)
		stdout := must(cmd.StdoutPipe())
		must(0, cmd.Start())
		kill = sync.OnceFunc(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
		t.Cleanup(kill)
		return kill, strings.TrimSpace(must(bufio.NewReader(stdout).ReadString('\n')))
	}
	args := []string{"pool", "--dir", dir, "--listen", "127.0.0.1:0", "--probe-every", "100ms", "--allow-private"}
	kill, address := start(args...)
	k := keptAt(address)
	start("both", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--join", address)
	before := k.await(t, "one server in both roles", func(l *serverlist.List) bool { return l.Relays != nil && l.Mailboxes != nil })
	request := must(http.NewRequest(http.MethodGet, k.url, nil))
	request.Header.Set("If-None-Match", before.Tag())
	if response := must(http.DefaultClient.Do(request)); response.Body.Close() != nil || response.StatusCode != http.StatusNotModified { //nolint:bodyclose // It is closed.
		t.Errorf("an edition's own tag is answered with %s", response.Status)
	}
	refused := func(want string) {
		t.Helper()
		if out, err := exec.CommandContext(t.Context(), "keystead-server", args...).CombinedOutput(); err == nil || !bytes.Contains(out, []byte(want)) {
			t.Errorf("wanted %q, and got %v: %s", want, err, out)
		}
	}
	refused("running already")
	kill()

	// The next keeper has a new charter, no publisher's key, and a clock that has gone back.
	offline := filepath.Join(t.TempDir(), publisherFile)
	must(0, os.Rename(filepath.Join(dir, publisherFile), offline))
	must(exec.CommandContext(t.Context(), "keystead-server", "list", "charter", filepath.Join(dir, charterFile), "--key", offline).Output())
	next := &keeper{PoolOptions: PoolOptions{Dir: dir, ProbeEvery: time.Minute, Logger: slog.New(slog.DiscardHandler), Now: func() time.Time { return time.Now().Add(-time.Hour) }}}
	next.metrics = newKeeperMetrics(newRegistry())
	unlock := must(next.open(&net.TCPAddr{}))
	if stored := next.served.Load(); !bytes.Equal(stored.text, before.Marshal()) {
		t.Errorf("after a kill it serves %s", stored.text)
	}
	next.Dir = filepath.Join(dir, "gone")
	if next.publish() == nil || next.served.Load().list.Serial != before.Serial {
		t.Error("it serves an edition that it could not store")
	}
	next.Dir = dir
	backup := must(os.ReadFile(filepath.Join(dir, historyFile)))
	must(0, next.publish())
	if after := next.served.Load().list; after.MayFollow(before) != nil || after.Serial <= before.Serial || !slices.Equal(after.Mailboxes, before.Mailboxes) {
		t.Errorf("after %s comes %s", before.Marshal(), after.Marshal())
	}
	unlock()

	// A history from a backup goes on from a server's copy of the list.
	latest := next.served.Load()
	must(0, os.WriteFile(filepath.Join(dir, historyFile), backup, 0o600))
	must(0, os.WriteFile(filepath.Join(dir, "edition.json"), latest.text, 0o600))
	next = &keeper{PoolOptions: next.PoolOptions, metrics: next.metrics}
	next.ProbeEvery = time.Hour // so that the list changes
	unlock = must(next.open(&net.TCPAddr{}))
	if must(0, next.publish()); next.served.Load().list.MayFollow(latest.list) != nil {
		t.Errorf("after %s comes %s", latest.text, next.served.Load().text)
	}
	unlock()
	must(0, os.Remove(filepath.Join(dir, historyFile)))
	refused("from a backup")
}

func TestAProbeTriesEachCarrier(t *testing.T) {
	t.Parallel()
	s := launch(t, Options{Role: wire.Mailbox})
	web := httptest.NewServer(s.WebSocket(nil))
	defer web.Close()
	firewall := must(net.Listen("tcp", "127.0.0.1:0")) // It passes TCP alone.
	defer firewall.Close()
	go func() {
		for in, err := firewall.Accept(); err == nil; in, err = firewall.Accept() {
			out := must(net.Dial("tcp", s.entry.Addr))
			go func() { _, _ = io.Copy(in, out); _ = in.Close() }()
			go func() { _, _ = io.Copy(out, in); _ = out.Close() }()
		}
	}()
	addrs := []string{s.entry.Addr, "ws://" + web.Listener.Addr().String(), firewall.Addr().String()}
	r := newProber(true).probe(t.Context(), pool.Registration{Key: s.entry.Key, Addrs: addrs, Roles: []wire.Role{wire.Mailbox}})
	if !slices.Equal(r.Passed, addrs) || len(r.Notes) != 1 || !strings.HasPrefix(r.Notes[0], addrs[2]+": no answer by UDP") {
		t.Errorf("%+v", r)
	}
}

func TestAVouchedServerJoinsAndLeaves(t *testing.T) {
	t.Parallel()
	dir, operator, key := t.TempDir(), newKey(), newKey()
	k := keep(t, PoolOptions{Dir: dir, AllowPrivate: true, MetricsListen: "127.0.0.1:0"})
	o := Options{Role: wire.Relay, Key: key, Operator: "acme", Join: Join{Address: k.address, Size: 8, Vouch: serverlist.Vouch(operator, publicHalf(key))}}
	s := launch(t, o)
	k.await(t, "a stranger", func(l *serverlist.List) bool { return l.Relays != nil && l.Traits(wire.Relay, s.entry.Key).Weight == 8 })
	must(exec.CommandContext(t.Context(), "keystead-server", "list", "charter", filepath.Join(dir, charterFile),
		"--key", filepath.Join(dir, publisherFile), "--operator", fmt.Sprintf("acme=%x", publicHalf(operator))).Output())
	k.await(t, "a vouch", func(l *serverlist.List) bool {
		return l.Vouched(wire.Relay, s.entry.Key) && l.Traits(wire.Relay, s.entry.Key).Weight == 16
	})
	s.stop()
	o.Join.Leave = true
	moved := launch(t, o).entry
	k.await(t, "a move and a leave", func(l *serverlist.List) bool {
		return l.Relays[0] == moved && l.Retiring != nil && l.Traits(wire.Relay, moved.Key).Until != 0
	})
	status := "http://" + strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, MetricsFile)))))
	get(k.url + "?status") // It waits for the edition to have been counted.
	if _, text := get(status + "/metrics"); !strings.Contains(text, `keystead_pool_servers{state="draining"} 1`) {
		t.Errorf("metrics:\n%s", text)
	}
}

func TestOnlyTheCharterLetsDevicesDialPrivateAddresses(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	k := keep(t, PoolOptions{Dir: dir, AllowPrivate: true})
	launch(t, Options{Role: wire.Relay, Join: Join{Address: k.address}})
	list := k.await(t, "a relay", func(l *serverlist.List) bool { return l.Relays != nil })
	if err := probe(t.Context(), list.Relays[0], false); err != nil {
		t.Error(err)
	}
	k.stop()
	must(exec.CommandContext(t.Context(), "keystead-server", "list", "charter", filepath.Join(dir, charterFile), "--key", filepath.Join(dir, publisherFile), "--private=false").Output())
	if err := RunPool(t.Context(), PoolOptions{Dir: dir, Listen: "127.0.0.1:0", AllowPrivate: true}); err == nil || !strings.Contains(err.Error(), "--private") {
		t.Errorf("under a charter without it: %v", err)
	}
	// A keeper that lists such an address anyway sends no device there, and cannot say that it may.
	list.Charter = must(serverlist.Parse(must(os.ReadFile(filepath.Join(dir, charterFile))))).Charter
	keeperKey := must(server.LoadKey(dir))
	list.Sign(keeperKey, time.Now())
	if err := probe(t.Context(), must(serverlist.Parse(list.Marshal())).Relays[0], false); !errors.Is(err, transport.ErrNotPublic) {
		t.Errorf("a device's dial: %v", err)
	}
	list.Charter.Private = true
	list.Sign(keeperKey, time.Now())
	if _, err := serverlist.Parse(list.Marshal()); !errors.Is(err, serverlist.ErrCharter) {
		t.Errorf("the keeper's own word: %v", err)
	}
}

func TestBothOnOnePortIsAGateway(t *testing.T) {
	t.Parallel()
	k := keep(t, PoolOptions{Dir: t.TempDir(), AllowPrivate: true})
	far := launch(t, Options{Role: wire.Mailbox, Join: Join{Address: k.address}}).entry
	k.await(t, "a mailbox", func(l *serverlist.List) bool { return l.Mailboxes != nil })
	cmd := exec.CommandContext(t.Context(), "keystead-server", "both", "--dir", t.TempDir(), "--listen", "127.0.0.1:0", "--join", k.address, "--gateway-allow", "127.0.0.1")
	must(0, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() })
	list := k.await(t, "a relay", func(l *serverlist.List) bool { return l.Relays != nil })
	if !list.Can(wire.Relay, list.Relays[0].Key, serverlist.Gateway) {
		t.Fatalf("the list is %s", list.Marshal())
	}
	direct := must(transport.Dialer{AsksTicket: true}.Connect(t.Context(), far, wire.Name{}))
	defer direct.Close()
	conn := must(transport.Dialer{}.Connect(t.Context(), list.Relays[0], wire.Name{}))
	defer conn.Close()
	must(0, conn.SetDeadline(time.Now().Add(2*time.Minute)))
	for answered := false; !answered; time.Sleep(20 * time.Millisecond) { // It may not have the edition yet.
		exchange, _ := datagram.NewExchange(direct.Ticket(wire.Name{}), &wire.Ping{})
		must(conn.Write(wire.Append(nil, &wire.Forward{To: wire.TargetOf(wire.Mailbox, far.Key), Data: exchange.Try(rand.Reader, time.Now(), 0)[0]})))
		progress, _ := exchange.Take(must(wire.Read(conn)).(*wire.Forwarded).Data)
		answered = progress.Answer != nil
	}
}

func TestAServerRegistersWhereTheListHasMoved(t *testing.T) {
	t.Parallel()
	k, dir, former := keep(t, PoolOptions{Dir: t.TempDir(), AllowPrivate: true}), t.TempDir(), httptest.NewServer(http.NotFoundHandler())
	defer former.Close()
	_, edition := get(k.url)
	must(0, os.WriteFile(filepath.Join(dir, "edition.json"), []byte(edition), 0o600))
	launch(t, Options{Role: wire.Relay, Dir: dir, Join: Join{Address: fmt.Sprintf("%s#%x", former.URL, k.publisher)}})
	k.await(t, "a relay", func(l *serverlist.List) bool { return l.Relays != nil })
}
