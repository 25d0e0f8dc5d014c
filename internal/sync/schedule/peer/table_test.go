package peer

import (
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/gauge"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/link"
	"keystead.example/keystead/internal/sync/schedule/tuning"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

const now = time.Hour

// newTable returns a table with one peer, and an open link for each letter of roles: direct, relay, mailbox, or a relay on standby.
// The peer has been heard wherever heard has an x, and has last spoken by the last of those.
func newTable(t *testing.T, roles, heard string) (*Table, *Peer) {
	_, devices := replicatest.NewVault(t, 2)
	c, p := &clock.Clock{Now: now}, &Peer{Known: devices[0].Peer(devices[1])}
	table := NewTable(c, link.NewTable(c), devices[0].Replica, nil)
	table.All = []*Peer{p}
	place, _ := devices[0].Places.Rendezvous()
	for i, letter := range roles {
		l := table.links.Add(wire.Path{Role: map[rune]wire.Role{'d': wire.Direct, 'r': wire.Relay, 's': wire.Relay, 'm': wire.Mailbox}[letter]}, place)
		if l.Open, l.Standby = true, letter == 's'; letter == 'm' {
			l.Box = new(link.Box)
		}
		if heard[i] == 'x' {
			p.Via, p.Presence = p.Source(l, false), Here
			p.Via.Heard = true
		}
	}
	return table, p
}

// marks shows which of a table's links are among some.
func marks(table *Table, links []*link.Link) string {
	var b strings.Builder
	for _, l := range table.links.All {
		mark := byte('.')
		for _, chosen := range links {
			if chosen == l {
				mark = 'x'
			}
		}
		b.WriteByte(mark)
	}
	return b.String()
}

func TestWhichLinksCarryALetter(t *testing.T) {
	for _, c := range []struct {
		name, roles, heard string
		copied             bool
		push, toPeer       string
	}{
		{"nobody is here", "rrrms", ".....", false, "xxx..", "xxx.."},
		{"two relays are enough", "rrrm", "x...", false, "xx..", "x..."},
		{"besides a direct link", "rrd", "x.x", false, "xxx", "..x"},
		{"a peer that reaches only standby", "rrs", "..x", false, "xxx", "..x"},
		{"mailboxes stand in", "mmm", ".x.", false, "xx.", ".x."},
		{"a copy may be anywhere", "rrrm", "x...", true, "xxx.", "xxx."},
	} {
		table, p := newTable(t, c.roles, c.heard)
		if c.copied {
			p.CopiedAt = now
		}
		if push, toPeer := marks(table, table.PushLinks()), marks(table, table.LinksTo(table.All)); push != c.push || toPeer != c.toPeer {
			t.Errorf("%s: of %s, an edit goes by %s and a statement by %s", c.name, c.roles, push, toPeer)
		}
	}
}

func TestAPeerIsHereWhileALinkToItIsLeft(t *testing.T) {
	for heard, want := range map[string]Presence{"x.": Here, "xx": Here, ".x": Unsure} {
		table, p := newTable(t, "rr", heard)
		lost := table.links.All[1]
		if p.LoseSources(lost); p.Presence != want || p.HeardBy(lost) || ReachedBy(table.links.All[0])(p) != (want == Here) {
			t.Errorf("heard on %s: presence %v, by %v", heard, p.Presence, p.Via)
		}
	}
}

func TestAPeersFullLinkDelaysATimeout(t *testing.T) {
	for _, c := range []struct {
		name                string
		deadline, fullUntil time.Duration
		want                bool
	}{
		{"nothing was asked", 0, 0, false},
		{"late", now, 0, true},
		{"behind a queue", now, now + 1, false},
		{"the queue has gone", now, now, true},
		{"no queue excuses that long", now - gauge.LongestJam, now + 1, true},
	} {
		table, p := newTable(t, "r", "x")
		if p.FullUntil = c.fullUntil; table.TimedOutWith(p, c.deadline) != c.want {
			t.Errorf("%s: timed out is not %v", c.name, c.want)
		}
	}
}

func TestAPullRevivesNoSource(t *testing.T) {
	for purpose, tries := range map[format.Purpose]int{format.Tell: 1, format.Ask: 1, format.Pull: 0, format.PullChunks: 0} {
		src := Source{Fails: [link.Lanes]int{link.PageLane: tuning.MaxFails}}
		src.Revive(purpose)
		if src.Revive(purpose); src.Fails != [link.Lanes]int{link.PageLane: tuning.MaxFails - tries} {
			t.Errorf("two letters of purpose %v leave failures %v", purpose, src.Fails)
		}
	}
}
