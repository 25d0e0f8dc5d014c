package gateway

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"time"

	"keystead.example/keystead/internal/host/public"
	"keystead.example/keystead/internal/host/wholefile"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// File, in a relay's folder, holds the servers of recent editions.
const File = "gateway.json"

const (
	// ListedFor is how long a server that has left the list is still sent to. A device that has slept may know no others.
	ListedFor = 30 * 24 * time.Hour
	// reviewEvery is how often the dates of the listed servers are renewed, and the others dropped.
	reviewEvery = 24 * time.Hour

	// An address is asked for its key again after proveEvery, and is no longer used after provedFor. Addresses change hands.
	proveEvery, provedFor = time.Hour, 2 * time.Hour
	// One that is silent for so long may have moved, and is looked up again as often.
	silentFor = 30 * time.Second
	// A server with no proved address is tried once in retryAfter. Each address has proveWithin, and only the first maxAddrs are tried.
	retryAfter, proveWithin, maxAddrs = 2 * time.Second, 3 * time.Second, 4
	// maxWaiting bounds the datagrams that wait for one server's proof.
	maxWaiting = 64
)

// listed is what the list has said of a server.
type listed struct {
	Role  wire.Role
	Key   []byte
	Addrs []string
	Seen  time.Time
}

// target is a server that may be sent to. All is guarded by Gateway.mu.
type target struct {
	listed
	addr      netip.AddrPort // that has proved the key, at provedAt
	provedAt  time.Time
	triedAt   time.Time
	unheard   time.Time     // when the first datagram was sent that nothing has followed
	forbidden bool          // the last look-up gave only addresses that MaySend refuses
	proving   chan struct{} // closed when the proof that is under way ends
	waiting   [][]byte
}

func (t *target) usable(now time.Time) bool {
	return t.addr.IsValid() && now.Sub(t.provedAt) < provedFor
}

// find returns a target or nil, and begins its proof if one is due. It needs g.mu.
func (g *Gateway) find(name wire.Target, now time.Time) *target {
	g.review(now)
	t := g.targets[name]
	if t == nil || t.proving != nil || g.ctx.Err() != nil {
		return t
	}
	due := now.Sub(t.triedAt) >= retryAfter
	if t.usable(now) {
		doubted := now.Sub(t.provedAt) >= proveEvery || !t.unheard.IsZero() && now.Sub(t.unheard) >= silentFor
		due = doubted && now.Sub(t.triedAt) >= silentFor
	}
	if due {
		t.proving = make(chan struct{})
		server := t.listed
		g.workers.Go(func() { g.prove(t, server) })
	}
	return t
}

// prove finds the first of a server's addresses that may be sent to and holds its key.
func (g *Gateway) prove(t *target, server listed) {
	var proved netip.AddrPort
	found := g.resolve(server.Addrs)
	allowed := slices.DeleteFunc(slices.Clone(found), func(a netip.AddrPort) bool { return !public.MaySend(a, g.config.Allowed) })
	for _, addr := range allowed[:min(len(allowed), maxAddrs)] {
		if g.holdsKey(addr, wire.Key(server.Key)) {
			proved = addr
			break
		}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.triedAt, t.forbidden = time.Now(), len(found) > 0 && len(allowed) == 0; t.forbidden {
		g.warning.Do(func() {
			g.config.Logger.Warn("a listed server has no public address, so nothing is forwarded to it; --gateway-allow allows a range", "server", server.Addrs[0])
		})
	}
	if proved.IsValid() {
		t.addr, t.provedAt = proved, t.triedAt
		for _, b := range t.waiting {
			g.send(t, b, t.triedAt)
		}
	}
	close(t.proving)
	t.proving, t.waiting = nil, nil
}

func (g *Gateway) resolve(names []string) (addrs []netip.AddrPort) {
	for _, name := range names {
		ctx, cancel := context.WithTimeout(g.ctx, proveWithin)
		found, _ := g.config.LookUp(ctx, name) // Another name may do.
		cancel()
		for _, a := range found {
			addrs = append(addrs, netip.AddrPortFrom(a.Addr().Unmap(), a.Port()))
		}
	}
	return addrs
}

func (g *Gateway) holdsKey(addr netip.AddrPort, key wire.Key) bool {
	ctx, cancel := context.WithTimeout(g.ctx, proveWithin)
	defer cancel()
	conn, err := g.config.Dial(ctx, "tcp", addr.String())
	if err != nil {
		return false
	}
	defer conn.Close()
	return tls.Client(conn, wire.ClientTLS(key)).HandshakeContext(ctx) == nil
}

// Review takes in the list's latest edition. It is due whenever that changes, or one that nobody used would go unrecorded.
func (g *Gateway) Review() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.review(time.Now())
}

func (g *Gateway) review(now time.Time) {
	list := g.config.List()
	if list == g.list && now.Sub(g.reviewedAt) < reviewEvery || g.ctx.Err() != nil {
		return
	}
	// The edition that is replaced has been in force until now.
	for _, edition := range []*serverlist.List{g.list, list} {
		g.note(edition, now)
	}
	g.list, g.reviewedAt = list, now
	maps.DeleteFunc(g.targets, func(_ wire.Target, t *target) bool { return now.Sub(t.Seen) > ListedFor })
	g.workers.Go(g.save)
}

func (g *Gateway) note(edition *serverlist.List, now time.Time) {
	if edition == nil {
		return
	}
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		for _, s := range edition.Servers(role) {
			name := wire.TargetOf(role, s.Key)
			plain, _ := s.Addrs()
			if t := g.targets[name]; t != nil && wire.Key(t.Key) == s.Key && slices.Equal(t.Addrs, plain) {
				t.Seen = now
			} else if delete(g.targets, name); len(plain) > 0 {
				g.targets[name] = &target{listed: listed{role, s.Key[:], plain, now}}
			}
		}
	}
}

func (g *Gateway) load() {
	var all []listed
	data, err := os.ReadFile(filepath.Join(g.config.Dir, File))
	if err == nil {
		err = json.Unmarshal(data, &all)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.config.Logger.Warn("the servers of earlier editions are not known, so nothing is forwarded to them", "error", err)
		return
	}
	for _, server := range all {
		if len(server.Key) == len(wire.Key{}) && len(server.Addrs) > 0 {
			g.targets[wire.TargetOf(server.Role, wire.Key(server.Key))] = &target{listed: server}
		}
	}
}

func (g *Gateway) save() {
	g.saving.Lock()
	defer g.saving.Unlock()
	var all []listed
	g.mu.Lock()
	for _, t := range g.targets {
		all = append(all, t.listed)
	}
	g.mu.Unlock()
	err := wholefile.Write(filepath.Join(g.config.Dir, File), os.Rename, func(f *os.File) error { return json.NewEncoder(f).Encode(all) })
	if err != nil {
		g.config.Logger.Warn("cannot record the servers of this edition", "error", err)
	}
}
