package keystead_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/servercmd"
	"keystead.example/keystead/internal/testrun"
)

// community is a publisher, the servers that it lists, and a clock that all their devices share.
type community struct {
	*world
	site    *httptest.Server
	key     ed25519.PrivateKey
	edition serverlist.List
	running map[wire.Key]*volunteer

	served          atomic.Pointer[[]byte]
	answering       atomic.Pointer[func()] // runs once, when an answer has been chosen and not yet sent
	asked, sentList atomic.Int32
	skew, delay     atomic.Int64
}

// volunteer is a server that can be stopped and started again.
type volunteer struct {
	retries int
	options servercmd.Options
	stop    func()
}

func newKey() ed25519.PrivateKey {
	_, key, _ := ed25519.GenerateKey(nil)
	return key
}

func newCommunity(t *testing.T, relays, mailboxes int) *community {
	c := &community{world: &world{TB: t}, key: newKey(), running: map[wire.Key]*volunteer{}}
	c.site = c.website(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-time.After(time.Duration(c.delay.Load())):
		case <-r.Context().Done():
		}
		data := *c.served.Load()
		if meanwhile := c.answering.Swap(nil); meanwhile != nil {
			(*meanwhile)()
		}
		tag := fmt.Sprintf(`"%x"`, sha256.Sum256(data))
		if c.asked.Add(1); r.Header.Get("If-None-Match") != tag {
			c.sentList.Add(1)
		}
		w.Header().Set("ETag", tag)
		http.ServeContent(w, r, "servers.json", time.Time{}, bytes.NewReader(data))
	})
	c.site.StartTLS()
	c.edition = serverlist.List{URL: c.site.URL, Refresh: time.Hour}
	c.recruit(relays, mailboxes)
	c.publish()
	c.list = c.edition.Marshal()
	return c
}

func (c *community) run(v *volunteer) wire.Server {
	ctx, cancel := context.WithCancel(context.Background())
	ready, done := make(chan wire.Server, 1), make(chan error, 1)
	v.options.Ready = func(s wire.Server) { ready <- s }
	go func() { done <- c.runServer(ctx, v.options) }()
	v.stop = sync.OnceFunc(func() { cancel(); c.ok(<-done) })
	select {
	case s := <-ready:
		c.Cleanup(v.stop)
		v.options.Listen, c.running[s.Key] = s.Addr, v
		return s
	case err := <-done:
		// While it was down, another test's connection may have been given its port.
		if errors.Is(err, syscall.EADDRINUSE) && v.retries < 600 {
			v.retries++
			time.Sleep(100 * time.Millisecond)
			return c.run(v)
		}
		c.Fatal(err)
		return wire.Server{}
	}
}

func (c *community) recruit(relays, mailboxes int) {
	start := func(role wire.Role) wire.Server {
		return c.run(&volunteer{options: servercmd.Options{Role: role, Dir: c.TempDir(), Listen: "127.0.0.1:0"}})
	}
	for range relays {
		c.edition.Relays = append(c.edition.Relays, start(wire.Relay))
	}
	for range mailboxes {
		c.edition.Mailboxes = append(c.edition.Mailboxes, start(wire.Mailbox))
	}
}

func (c *community) publish() {
	c.edition.Sign(c.key, time.Now())
	c.served.Store(new(c.edition.Marshal()))
}

// replaceAll lists other servers, and returns the old ones, which still run.
func (c *community) replaceAll() []wire.Server {
	old := slices.Concat(c.edition.Relays, c.edition.Mailboxes)
	c.edition.Relays, c.edition.Mailboxes = nil, nil
	c.recruit(1, 1)
	c.publish()
	return old
}

func (c *community) stop(servers []wire.Server) {
	for _, s := range servers {
		c.running[s.Key].stop()
	}
}

func (c *community) pass(d time.Duration) { c.skew.Add(int64(d)) }

func (c *community) blank() *device {
	d := c.world.blank()
	d.hooks.PublisherTLS = c.site.Client().Transport.(*http.Transport).TLSClientConfig
	d.options.Now = func() time.Time { return time.Now().Add(time.Duration(c.skew.Load())) }
	return d
}

// devices returns n paired devices that agree, and are offline.
func (c *community) devices(n int) []*device {
	first := c.blank()
	var err error
	first.Vault, c.paper, err = keystead.Create(c.context(first), first.options, c.setup("d0"))
	c.ok(err)
	first.Connect()
	all := []*device{first}
	for i := 1; i < n; i++ {
		all = append(all, c.pair(first, c.blank(), fmt.Sprint("d", i)))
	}
	c.converge(all...)
	for _, d := range all {
		d.Disconnect()
	}
	return all
}

func (c *community) sync(d *device) {
	c.Helper()
	if err := d.Sync(c.context(d)); err != nil && !errors.Is(err, keystead.ErrLocalOnly) {
		c.Fatal(err)
	}
}

func (c *community) hasLatest(d *device) bool {
	list, err := d.Servers()
	return err == nil && bytes.Equal(list, c.edition.Marshal())
}

func TestOneDeviceFetchesAnEditionForItsLockedPeers(t *testing.T) {
	virtual(t, testOneDeviceFetchesAnEditionForItsLockedPeers)
}

func testOneDeviceFetchesAnEditionForItsLockedPeers(t *testing.T) {
	c := newCommunity(t, 2, 2)
	all := c.devices(3)
	head := c.status(all[0]).Head
	for _, d := range all {
		d.Lock()
		d.Connect()
	}
	c.recruit(1, 1)
	c.publish()
	// Half an hour on they all hear from each other, so each knows whose turn it is when the hour is up.
	c.pass(40 * time.Minute)
	for _, d := range all {
		c.sync(d)
	}
	before := c.sentList.Load()
	c.pass(25 * time.Minute)
	for _, d := range all {
		d.NetworkChanged()
	}
	c.eventually("the new edition on every device", func() bool {
		return !slices.ContainsFunc(all, func(d *device) bool { return !c.hasLatest(d) })
	})
	if sent := c.sentList.Load() - before; sent != 1 || c.status(all[0]).Head != head {
		t.Errorf("the publisher sent the list %d times, or the edition entered the history", sent)
	}
	c.reopen(all[1])
	if !c.hasLatest(all[1]) {
		t.Error("the edition was not stored")
	}
	c.quiet(all...)
}

func TestADeviceThatSleptThroughAChangeOfAllServersAndKeysFindsItsVault(t *testing.T) {
	virtual(t, testADeviceThatSleptThroughAChangeOfAllServersAndKeysFindsItsVault)
}

func testADeviceThatSleptThroughAChangeOfAllServersAndKeysFindsItsVault(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	awake, asleep := all[0], all[1]
	c.set(asleep, "mail", "from the sleeper")
	for range 2 {
		next := newKey()
		c.edition.HandOver(c.key, wire.Key(next[ed25519.SeedSize:]))
		c.key = next
		c.stop(c.replaceAll())
		c.pass(2 * time.Hour)
		c.set(awake, "bank", "from the other")
		c.sync(awake)
	}
	c.sync(asleep)
	c.sync(awake)
	c.expect(asleep, "bank", "from the other")
	c.expect(awake, "mail", "from the sleeper")
	c.quiet(all...)

	// A newcomer is told the edition in use, although the history has only the first.
	c.list = c.edition.Marshal()
	c.site.Close()
	if newcomer := c.pair(awake, c.blank(), "new"); !c.hasLatest(newcomer) {
		t.Error("the newcomer is on another edition")
	}
}

func TestAPeerThatCannotReachThePublisherIsNotLeftBehind(t *testing.T) {
	virtual(t, testAPeerThatCannotReachThePublisherIsNotLeftBehind)
}

func testAPeerThatCannotReachThePublisherIsNotLeftBehind(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 1, 1)
	all := c.devices(2)
	all[1].hooks.PublisherTLS = nil
	old := c.replaceAll()
	c.pass(2 * time.Hour)
	if c.sync(all[0]); !c.hasLatest(all[0]) {
		t.Fatal("the edition was not fetched")
	}
	c.set(all[0], "bank", "new")
	for range 3 {
		c.sync(all[0])
		c.sync(all[1])
	}
	c.expect(all[1], "bank", "new")
	c.stop(old)
	c.set(all[1], "mail", "new")
	c.sync(all[1])
	c.sync(all[0])
	c.expect(all[0], "mail", "new")
}

func TestAFalsePublisherMovesNobody(t *testing.T) { virtual(t, testAFalsePublisherMovesNobody) }

func testAFalsePublisherMovesNobody(t *testing.T) {
	c := newCommunity(t, 1, 1)
	stale, retiredKey, next := c.edition, c.key, newKey()
	c.edition.HandOver(c.key, wire.Key(next[ed25519.SeedSize:]))
	c.key = next
	c.publish()
	all := c.devices(1)
	if c.sync(all[0]); !c.hasLatest(all[0]) {
		t.Fatal("the true edition was not taken")
	}
	signed := func(l serverlist.List, key ed25519.PrivateKey) []byte {
		l.Sign(key, time.Now().Add(time.Hour))
		return l.Marshal()
	}
	for name, data := range map[string][]byte{
		"an older edition":      stale.Marshal(),
		"a key that was rolled": signed(stale, retiredKey),
		"another's key":         signed(stale, newKey()),
		"a stolen succession":   signed(c.edition, newKey()),
		"no signature":          (&serverlist.List{Serial: 1 << 50, Relays: stale.Relays}).Marshal(),
		"no servers":            signed(serverlist.List{URL: stale.URL, Succession: c.edition.Succession}, c.key),
		"an altered edition":    bytes.Replace(signed(c.edition, c.key), []byte("127.0.0.1"), []byte("127.0.0.2"), 1),
		"no list":               bytes.Repeat([]byte(" "), 2*serverlist.MaxSize),
	} {
		c.served.Store(&data)
		c.pass(2 * time.Hour)
		asked := c.asked.Load()
		if c.sync(all[0]); !c.hasLatest(all[0]) || c.asked.Load() == asked {
			t.Fatalf("%s was taken, or was not fetched", name)
		}
	}
	c.quiet(all...)
}

// Edits go on while every server restarts in turn, and then while the list is replaced bit by bit.
func TestServersThatComeAndGoCostNoEditAndNoAlarm(t *testing.T) {
	virtual(t, testServersThatComeAndGoCostNoEditAndNoAlarm)
}

func testServersThatComeAndGoCostNoEditAndNoAlarm(t *testing.T) {
	testrun.Long(t)
	c := newCommunity(t, 4, 4)
	all := c.devices(3)
	all[0].Connect()
	all[1].Connect()
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	work := func() {
		for range 5 {
			path := fmt.Sprint("site", len(want))
			want[path] = fmt.Sprint(random.Uint64())
			c.set(all[random.IntN(len(all))], path, want[path])
		}
	}
	for _, s := range slices.Concat(c.edition.Relays, c.edition.Mailboxes) {
		work()
		c.running[s.Key].stop()
		work()
		c.run(c.running[s.Key])
	}
	for range 4 {
		leaving := []wire.Server{c.edition.Relays[0], c.edition.Mailboxes[0]}
		c.edition.Retiring = []wire.Key{leaving[0].Key, leaving[1].Key}
		c.recruit(1, 1)
		c.publish()
		c.pass(5 * time.Hour)
		work()
		c.sync(all[2])
		c.eventually("the new edition", func() bool { return c.hasLatest(all[0]) && c.hasLatest(all[1]) })
		c.stop(leaving)
		c.edition.Relays, c.edition.Mailboxes, c.edition.Retiring = c.edition.Relays[1:], c.edition.Mailboxes[1:], nil
	}
	all[2].Connect()
	c.converge(all...)
	for path, password := range want {
		for _, d := range all {
			c.expect(d, path, password)
		}
	}
	c.quiet(all...)
}

func TestOneSyncAsksAgainIfANewEditionLeavesItStranded(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := newCommunity(t, 1, 1)
		d := c.devices(2)[0]
		c.sync(d)
		c.stop(c.replaceAll())
		between := c.edition.Marshal()
		c.stop(c.replaceAll())
		c.served.Store(&between)
		c.answering.Store(new(func() { c.served.Store(new(c.edition.Marshal())) }))
		if _ = d.Sync(c.context(d)); !c.hasLatest(d) {
			t.Error("the device stays on an edition whose servers are gone")
		}
	})
}

func TestARecoveryAsksForTheLatestEditionAtOnce(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c := newCommunity(t, 1, 1)
		laptop, phone := c.devices(1)[0], c.blank()
		c.sync(laptop)
		backup := c.backupOf(laptop)
		c.replaceAll()
		var err error
		recovery := keystead.Recovery{PaperKey: c.paper, Name: "phone", Passphrase: passphrase}
		phone.Vault, err = keystead.Recover(c.context(phone), phone.options, vouched(recovery), bytes.NewReader(backup))
		c.ok(err)
		if c.sync(phone); !c.hasLatest(phone) {
			t.Error("its first sync succeeds on the backup's edition, which the lost devices may have left")
		}
	})
}
