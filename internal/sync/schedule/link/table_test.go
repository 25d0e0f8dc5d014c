package link

import (
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/exchange"
	"keystead.example/keystead/internal/sync/schedule/clock"
	"keystead.example/keystead/internal/sync/schedule/tuning"
)

const ms = time.Millisecond

func relay(trip time.Duration) *Link {
	return &Link{Path: wire.Path{Role: wire.Relay}, Wanted: true, Open: true, Welcomed: true, RTT: trip}
}

func mailbox(trip time.Duration) *Link {
	l := relay(trip)
	l.Role, l.Box = wire.Mailbox, &Box{Mailbox: new(exchange.Mailbox)}
	return l
}

func failing(l *Link) *Link { l.Failing = true; return l }
func standby(l *Link) *Link { l.Standby = true; return l }
func leased(l *Link) *Link  { l.Leased = true; return l }
func closed(l *Link) *Link  { l.Open, l.Welcomed = false, false; return l }

func tableOf(links ...*Link) *Table {
	table := NewTable(&clock.Clock{Now: time.Hour})
	table.All = links
	return table
}

func TestPatience(t *testing.T) {
	for _, c := range []struct {
		name            string
		links           []*Link
		late, ago, want time.Duration
		crowded         bool
	}{
		{name: "nothing measured", want: tuning.MinPatience},
		{name: "a slow server cannot set the pace", links: []*Link{mailbox(2000 * ms), mailbox(100 * ms)}, want: 300 * ms},
		{name: "a mailbox's measure is fresher than a relay's", links: []*Link{relay(50 * ms), mailbox(100 * ms)}, want: 300 * ms},
		{name: "distance is no crowd", links: []*Link{relay(600 * ms)}, want: 1800 * ms},
		{name: "a late answer is", links: []*Link{relay(50 * ms)}, late: 900 * ms, want: 1800 * ms, crowded: true},
		{name: "for a while", links: []*Link{relay(50 * ms)}, late: 900 * ms, ago: tuning.LateFor, want: 150 * ms},
		{name: "and within bounds", late: time.Minute, want: tuning.MaxPatience, crowded: true},
	} {
		table := tableOf(c.links...)
		if c.late != 0 {
			table.NoteLate(c.late)
		}
		if table.clock.Now += c.ago; table.Patience() != c.want || table.Crowded() != c.crowded {
			t.Errorf("%s: waits %v, crowded %v", c.name, table.Patience(), table.Crowded())
		}
	}
}

func TestWhatIsExpectedOfRelays(t *testing.T) {
	for _, c := range []struct {
		name              string
		links             []*Link
		open, hoped, lost bool
	}{
		{"a list with none", []*Link{mailbox(ms)}, false, false, false},
		{"being dialled", []*Link{closed(relay(0))}, false, true, false},
		{"by datagram alone", []*Link{leased(relay(ms))}, false, true, false},
		{"one of two is down", []*Link{failing(closed(relay(0))), relay(ms)}, true, true, false},
		{"all are down", []*Link{failing(closed(relay(0)))}, false, false, true},
	} {
		table := tableOf(c.links...)
		if open, hoped, lost := table.RelayOpen(), table.RelayHoped(), table.Relayless(); open != c.open || hoped != c.hoped || lost != c.lost {
			t.Errorf("%s: open %v, hoped %v, lost %v", c.name, open, hoped, lost)
		}
	}
}

func TestOneOfTwoWaysToAMailboxWrites(t *testing.T) {
	for _, c := range []struct {
		name          string
		first, second *Link
		firstWrites   bool
	}{
		{"both in use", mailbox(ms), mailbox(ms), true},
		{"the first on standby", standby(mailbox(ms)), mailbox(ms), false},
		{"both on standby", standby(mailbox(ms)), standby(mailbox(ms)), true},
		{"the second failing", mailbox(ms), failing(mailbox(ms)), true},
	} {
		table := tableOf(c.first, c.second)
		if first, second := table.Writes(c.first), table.Writes(c.second); first != c.firstWrites || second == first {
			t.Errorf("%s: the first writes %v, the second %v", c.name, first, second)
		}
	}
}

func TestOneMailboxHedges(t *testing.T) {
	for _, c := range []struct {
		name  string
		links []*Link
		want  []int
	}{
		{"connections lose nothing", []*Link{mailbox(ms), mailbox(ms)}, []int{0, 0}},
		{"datagrams may", []*Link{leased(mailbox(ms)), leased(mailbox(ms))}, []int{spareBacklog, 0}},
	} {
		var got []int
		table := tableOf(c.links...)
		for _, l := range c.links {
			got = append(got, int(table.Hedge(l, new(wire.ReadBox)).Backlog))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: asks for %v bytes", c.name, got)
		}
	}
}

func TestOutputIsHandedOverOnce(t *testing.T) {
	table := tableOf(relay(ms), mailbox(ms))
	table.Broadcast(table.All, []byte("envelope"))
	table.Reject(nil, errors.New("bad bundle"))
	if sends, rejections := table.Drain(); len(sends) != 2 || sends[1].Path.Role != wire.Mailbox || len(rejections) != 1 {
		t.Errorf("sent %v, rejected %v", sends, rejections)
	}
	if sends, rejections := table.Drain(); sends != nil || rejections != nil {
		t.Errorf("again sent %v, rejected %v", sends, rejections)
	}
}
