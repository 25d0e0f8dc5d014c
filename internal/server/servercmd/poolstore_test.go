package servercmd

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/server/listcopy"
	"keystead.example/keystead/internal/server/pool"
)

func TestARestoredKeeperGoesOnFromTheEditionThatItIsGiven(t *testing.T) {
	t.Parallel()
	dir, now, operator := t.TempDir(), time.Now(), newKey()
	start := func() (k *keeper, stop func()) {
		k = &keeper{PoolOptions: PoolOptions{
			Dir: dir, URL: "http://pool.example/", ProbeEvery: time.Minute, Logger: slog.New(slog.DiscardHandler), Now: func() time.Time { return now },
		}, metrics: newKeeperMetrics(newRegistry())}
		stop = must(k.open(&net.TCPAddr{}))
		must(0, k.publish())
		return k, stop
	}
	k, stop := start()
	charter := k.charter.Clone()
	charter.SignCharter(must(server.ReadKey(k.file(publisherFile))), publicHalf(k.key), map[string]serverlist.Operator{"acme": {Key: publicHalf(operator)}}, false)
	must(0, replaceFile(k.file(charterFile), charter.Marshal()))
	must(0, k.readOrders())
	admit := func(key wire.Key, host string, vouched, leaving bool) {
		now = now.Add(time.Second)
		r := pool.Registration{
			Pool: charter.Charter.Publisher, Time: now, Key: key, Addrs: []string{host + ".example:443", host + ".example:7443"},
			Roles: []wire.Role{wire.Mailbox, wire.Relay}, Can: []string{serverlist.Editions, serverlist.Gateway}, Size: 1, Leaving: leaving,
		}
		if vouched {
			r.Operator, r.Vouch = "acme", serverlist.Vouch(operator, key)
		}
		must(0, k.pool.Admit(r, &pool.Report{Addrs: r.Addrs, Passed: r.Addrs, Network: host}, now))
	}
	var keys []wire.Key
	for i := range 9 {
		if keys = append(keys, publicHalf(newKey())); i < 5 {
			admit(keys[i], fmt.Sprint("early", i), i == 0, false)
		}
	}
	must(0, k.publish())
	backup := must(os.ReadFile(k.file(historyFile)))

	// After the backup anchors are named, and servers join, move, lie and leave.
	for i := 5; i < len(keys); i++ {
		admit(keys[i], fmt.Sprint("late", i), i < 7, false)
	}
	admit(keys[1], "moved", false, false)
	k.pool.Convict(keys[2])
	admit(keys[8], "late8", false, true)
	now = now.Add(8 * 24 * time.Hour)
	must(0, k.publish())
	latest := k.signed
	if stop(); latest.CountAnchors() != [4]int{0, 1, 1, 1} {
		t.Fatalf("the list is %s", latest.Marshal())
	}
	must(0, os.WriteFile(k.file(historyFile), backup, 0o600))
	must(0, os.WriteFile(k.file(listcopy.File), latest.Marshal(), 0o600))
	k, stop = start()
	defer stop()
	next := k.signed
	if next.CountAnchors() != latest.CountAnchors() {
		t.Errorf("the anchors that have ended, and those of each group, were %v and are %v", latest.CountAnchors(), next.CountAnchors())
	}
	if !slices.Equal(next.Mailboxes, latest.Mailboxes) || !slices.Equal(next.Relays, latest.Relays) || !slices.Equal(next.Retiring, latest.Retiring) {
		t.Errorf("after %s comes %s", latest.Marshal(), next.Marshal())
	}
	if old := k.pool.Find(keys[0]); old.State(now) != pool.Serving || !next.Can(wire.Relay, keys[5], serverlist.Gateway) {
		t.Errorf("a server has lost its age or its gateway: %s", next.Marshal())
	}
}

func TestARestoredKeeperCatchesUpByItself(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	k := keep(t, PoolOptions{Dir: dir, AllowPrivate: true})
	join := func(o Options) wire.Key {
		o.Role, o.Key = wire.Mailbox, newKey()
		k.post("join", k.wish(o.Key, wire.Mailbox, launch(t, o).entry.Addr))
		return publicHalf(o.Key)
	}
	lists := func(key wire.Key) func(*serverlist.List) bool {
		return func(l *serverlist.List) bool { _, listed := l.Find(wire.Mailbox, key); return listed }
	}
	k.await(t, "a mailbox", lists(join(Options{})))
	backup := must(os.ReadFile(filepath.Join(dir, historyFile)))
	late := join(Options{})
	latest := k.await(t, "a second", lists(late))
	k.stop()

	must(0, os.WriteFile(filepath.Join(dir, historyFile), backup, 0o600))
	k = keepElsewhere(t, PoolOptions{Dir: dir, AllowPrivate: true})
	holder := Options{Dir: t.TempDir(), Follow: fmt.Sprintf("%s/#%x", k.url, k.publisher)}
	must(0, os.WriteFile(filepath.Join(holder.Dir, listcopy.File), latest.Marshal(), 0o600))
	if next := k.await(t, "a third, which hands on the latest edition", lists(join(holder))); !lists(late)(next) {
		t.Error("its next edition lacks a mailbox that the latest had")
	}
}

func TestARestoredKeeperAsksItsMembersBeforeItSigns(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	k := keep(t, PoolOptions{Dir: dir, AllowPrivate: true})
	o := Options{Role: wire.Mailbox, Key: newKey(), Dir: t.TempDir(), Join: Join{Address: k.address}}
	member := launch(t, o)
	first := k.await(t, "a mailbox", func(l *serverlist.List) bool { return l.Mailboxes != nil })
	backup, oldCharter := must(os.ReadFile(filepath.Join(dir, historyFile))), must(os.ReadFile(filepath.Join(dir, charterFile)))

	charter := must(serverlist.Parse(oldCharter))
	charter.SignCharter(must(server.ReadKey(filepath.Join(dir, publisherFile))), first.Charter.Keeper, nil, true)
	must(0, replaceFile(filepath.Join(dir, charterFile), charter.Marshal()))
	launch(t, Options{Role: wire.Mailbox, Join: Join{Address: k.address}})
	latest := k.await(t, "a second, and a charter", func(l *serverlist.List) bool { return len(l.Mailboxes) == 2 && l.Charter.Number == 2 })
	k.stop()
	member.stop()
	must(0, os.WriteFile(filepath.Join(o.Dir, listcopy.File), latest.Marshal(), 0o600))
	backup = bytes.ReplaceAll(backup, []byte(`["`+member.entry.Addr+`"]`), []byte(`["`+launch(t, o).entry.Addr+`"]`)) // It has a new port.

	// It comes back on another port, so nobody registers. The later date changes the list at once.
	must(0, os.WriteFile(filepath.Join(dir, historyFile), backup, 0o600))
	must(0, os.WriteFile(filepath.Join(dir, charterFile), oldCharter, 0o600))
	k = keepElsewhere(t, PoolOptions{Dir: dir, AllowPrivate: true, Now: func() time.Time { return time.Now().Add(48 * time.Hour) }})
	next := k.await(t, "a new edition", func(l *serverlist.List) bool { return l.Serial > latest.Serial })
	if len(next.Mailboxes) != 2 || next.MayFollow(latest) != nil {
		t.Errorf("after %s comes %s", latest.Marshal(), next.Marshal())
	}
}

// restoredKeeper returns a keeper that has just started on a backup whose one mailbox is at an address, and the edition that
// it has forgotten, which has a second. Nothing of it runs by itself. A week has passed, so its list would change.
func restoredKeeper(t *testing.T, key wire.Key, addr string) (_ *keeper, backedUp, latest *serverlist.List) {
	dir, now := t.TempDir(), time.Now().Add(-8*24*time.Hour)
	start := func() (*keeper, func()) {
		k := &keeper{PoolOptions: PoolOptions{
			Dir: dir, URL: "http://pool.example/", AllowPrivate: true, ProbeEvery: time.Minute, Logger: slog.New(slog.DiscardHandler), Now: func() time.Time { return now },
		}, prober: newProber(true), metrics: newKeeperMetrics(newRegistry())}
		return k, must(k.open(&net.TCPAddr{}))
	}
	k, stop := start()
	admit := func(key wire.Key, addr string) *serverlist.List {
		now = now.Add(time.Second)
		r := pool.Registration{Pool: k.charter.Charter.Publisher, Time: now, Key: key, Addrs: []string{addr}, Roles: []wire.Role{wire.Mailbox}, Size: 1}
		must(0, k.pool.Admit(r, &pool.Report{Addrs: r.Addrs, Passed: r.Addrs}, now))
		must(0, k.publish())
		return k.signed
	}
	backedUp = admit(key, addr)
	backup := must(os.ReadFile(k.file(historyFile)))
	latest = admit(publicHalf(newKey()), "late.example:443")
	stop()
	must(0, os.WriteFile(k.file(historyFile), backup, 0o600))
	now = time.Now()
	k, stop = start()
	t.Cleanup(stop)
	k.waits = maxWaits
	return k, backedUp, latest
}

// waitOut runs rounds until the wait is over, or many more than that should take.
func (k *keeper) waitOut(t *testing.T) {
	for i := 0; i < 4*maxWaits && k.waits > 0; i++ {
		k.askMembers(t.Context())
		k.round(t.Context())
		must(0, k.publish())
	}
}

func TestARestoredKeeperThatReachesNoServerSignsNothing(t *testing.T) {
	t.Parallel()
	other := launch(t, Options{Role: wire.Mailbox}) // It has another key, so the member is not reached.
	k, backedUp, _ := restoredKeeper(t, publicHalf(newKey()), other.entry.Addr)
	if k.waitOut(t); k.signed.Serial != backedUp.Serial {
		t.Errorf("it has signed %s", k.signed.Marshal())
	}
}

// A keeper that reaches its members, none of which has a later edition, cannot tell that it has been restored. It must use up its whole wait.
func TestARestoredKeeperSignsOnlyAfterItsWaitIfNoMemberShowsAnEdition(t *testing.T) {
	t.Parallel()
	o := Options{Role: wire.Mailbox, Key: newKey()}
	k, backedUp, latest := restoredKeeper(t, publicHalf(o.Key), launch(t, o).entry.Addr)
	rounds := 0
	for ; k.signed.Serial == backedUp.Serial && rounds < 4*maxWaits; rounds++ {
		k.askMembers(t.Context())
		k.round(t.Context())
		must(0, k.publish())
	}
	if rounds < maxWaits || k.signed.Serial <= latest.Serial {
		t.Errorf("after %d rounds it has the serial %d, beside the forgotten %d", rounds, k.signed.Serial, latest.Serial)
	}
}

// keepElsewhere starts a keeper again, whose charter has its earlier port.
func keepElsewhere(t *testing.T, o PoolOptions) kept {
	var port string
	notePort := func(_ []string, a slog.Attr) slog.Attr {
		if a.Key == "listen" {
			port = a.Value.String()
		}
		return a
	}
	o.Logger = slog.New(slog.NewTextHandler(io.Discard, &slog.HandlerOptions{ReplaceAttr: notePort}))
	k := keep(t, o)
	k.url = "http://" + port
	return k
}
