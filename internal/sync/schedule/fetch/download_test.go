package fetch

import (
	"crypto/rand"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/peer"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// behind is a device that has heard of a peer's edit, by a relay and by a direct link, and has yet to get it.
type behind struct {
	*Downloader
	author        *peer.Peer
	relay, direct *link.Link
	catchUp       func()
}

func newBehind(t *testing.T) behind {
	_, devices := replicatest.NewVault(t, 2)
	reader, author := devices[0], devices[1]
	author.Put("mail")
	author.Send(reader, exchange.New(author.Replica, rand.Reader).Letter(format.Tell))
	c, x := &clock.Clock{Now: time.Hour}, exchange.New(reader.Replica, rand.Reader)
	links := link.NewTable(c)
	b := behind{Downloader: New(c, links, peer.NewTable(c, links, reader.Replica, x), reader.Replica, x), author: &peer.Peer{Known: reader.Peer(author)}}
	b.peers.All, b.catchUp = []*peer.Peer{b.author}, func() { author.Tell(reader) }
	b.relay, b.direct = links.Add(wire.Path{Role: wire.Relay}, crypt.Secret{}), links.Add(wire.Path{Role: wire.Direct}, crypt.Secret{})
	for _, l := range links.All {
		l.Open = true
		b.Spoke(b.author, link.Contact{Link: l, Conn: 1})
	}
	return b
}

// asks returns the paths on which the downloader now sends anything.
func (b behind) asks() (roles []wire.Role) {
	b.Download()
	sends, _ := b.links.Drain()
	for _, send := range sends {
		roles = append(roles, send.Path.Role)
	}
	return roles
}

var byRelay, directly = []wire.Role{wire.Relay}, []wire.Role{wire.Direct}

func TestWhichSourceIsAskedFirst(t *testing.T) {
	for _, c := range []struct {
		name   string
		before func(behind)
		want   []wire.Role
	}{
		{"the cheapest", func(behind) {}, directly},
		{"a path that has failed goes last", func(b behind) { b.direct.FailedAt[link.PageLane], b.relay.PromptAt = b.clock.Now, b.clock.Now }, byRelay},
		{"one that sent bad data waits", func(b behind) { b.FailSource(b.author.Source(b.direct, false)) }, byRelay},
		{"a busy author is left alone", func(b behind) { b.author.BusyUntil = b.clock.Now + 1 }, nil},
		{"nothing is missing", func(b behind) { b.catchUp() }, nil},
	} {
		b := newBehind(t)
		c.before(b)
		if got := b.asks(); !slices.Equal(got, c.want) {
			t.Errorf("%s: asks by %v, want %v", c.name, got, c.want)
		}
	}
}

func TestWhatEndsARequest(t *testing.T) {
	for _, c := range []struct {
		name     string
		then     func(behind)
		want     []wire.Role
		fetching bool
	}{
		{"nothing before its deadline", func(b behind) { stall, _, _ := b.Deadlines(link.PageLane); b.clock.Now = stall - 1 }, nil, true},
		{"its deadline", func(b behind) { b.clock.Now, _, _ = b.Deadlines(link.PageLane) }, byRelay, true},
		{"not while the peer's link is full", func(b behind) {
			b.clock.Now, _, _ = b.Deadlines(link.PageLane)
			b.author.FullUntil = b.clock.Now + tuning.LiveFor
		}, nil, true},
		{"its link closes", func(b behind) { b.author.LoseSources(b.direct); b.LoseLink(b.direct) }, byRelay, true},
		{"the peer's own word of a restart", func(b behind) { b.Restarted(b.author) }, directly, true},
		{"not another server's word of one", func(b behind) { b.reconnected(b.author.Source(b.relay, false)) }, nil, true},
		{"the peer is removed", func(b behind) { b.peers.All = nil; b.KeepOnly(nil) }, nil, false},
		{"the edit comes another way", func(b behind) { b.catchUp() }, nil, false},
	} {
		b := newBehind(t)
		b.asks()
		c.then(b)
		if got := b.asks(); !slices.Equal(got, c.want) || b.Fetching() != c.fetching {
			t.Errorf("%s: asks by %v, fetching %v", c.name, got, b.Fetching())
		}
	}
}
