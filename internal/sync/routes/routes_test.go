package routes

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/internal/vault/servers"
)

// drawn returns the map of one place from a picture: relays, a space, and mailboxes, by rank.
// Each is o if it is open, x if it is failing, f if it is both, and a dot if it has not been tried.
func drawn(picture string) (*Map, []Health) {
	m, health := &Map{places: []*place{{}}}, []Health{}
	ranked := &m.places[0].relays
	for route, c := range picture {
		m.Routes, health = append(m.Routes, Route{}), append(health, Health{Open: c == 'o' || c == 'f', Failing: c == 'x' || c == 'f'})
		if c == ' ' {
			ranked = &m.places[0].mailboxes
		} else {
			*ranked = append(*ranked, route)
		}
	}
	return m, health
}

func TestChoose(t *testing.T) {
	for _, c := range []struct {
		name, health string
		Conditions
		want  string // U is a usual server, S stands in, and s is on standby
		reach Reach
	}{
		{"at the start", "..... ......", Conditions{}, "UU... UUU...", Reach{}},
		{"a short list", "x ox", Conditions{}, "U UU", Reach{}},
		{"one of each fails", "xo... oxo...", Conditions{}, "UUS.. UUUS..", Reach{}},
		{"their stand-ins open", "xoo.. oxoo..", Conditions{}, "UUS.. UUUS..", Reach{3, 4}},
		{"one that is full stays in use", "oo... fooo..", Conditions{}, "UU... UUUS..", Reach{0, 4}},
		{"a stand-in stays until a better one works", "oo... ...o..", Conditions{}, "UU... UUUS..", Reach{0, 4}},
		{"and then goes", "oo... o..o..", Conditions{}, "UU... UUU...", Reach{}},
		{"all are slow", "xx... xxo...", Conditions{Slow: true}, "UUSS. UUU...", Reach{}},
		{"a peer has gone deeper", "oo... ooo...", Conditions{Follow: Reach{3, 5}}, "UUS.. UUUSS.", Reach{}},
		{"no relays", "xxxxx ooo...", Conditions{NoRelays: true}, "UUSSS UUUS..", Reach{}},
		{"standby", "oo... oxo...", Conditions{Standby: true}, "UUsss UUUSss", Reach{}},
		{"a sweep leaves the outer ones on standby", "oo ooo.........", Conditions{Sweep: true, Standby: true}, "UU UUUSSSssssss", Reach{}},
		{"outer ones stand in", "oo xxxxxooxoo..", Conditions{Standby: true}, "UU UUUSSSSSSsss", Reach{0, 9}},
	} {
		m, health := drawn(c.health)
		c.Health = health
		choices, reach := m.Choose(c.Conditions)
		got := []byte(strings.NewReplacer("o", ".", "x", ".", "f", ".").Replace(c.health))
		for _, choice := range choices {
			switch {
			case choice.Standby:
				got[choice.Route] = 's'
			case choice.Spare:
				got[choice.Route] = 'S'
			default:
				got[choice.Route] = 'U'
			}
		}
		if string(got) != c.want || reach != c.reach || ParseReach(reach.Byte()) != reach {
			t.Errorf("%s: %q and %v, want %q and %v", c.name, got, reach, c.want, c.reach)
		}
	}
}

func TestWhatFailuresAddUpTo(t *testing.T) {
	for _, c := range []struct {
		health             string
		cutOff, relaysLost bool
		working            int
	}{
		{".. ......", false, false, 6},
		{"xo xf.ooo", false, false, 4},
		{"x. xxxxxx", false, true, 0},
		{"xf xxxxxx", true, true, 0},
		{"xx xxxxxxooo", false, true, 0},
		{" ooo", false, false, 3},
	} {
		m, health := drawn(c.health)
		working := m.Working(func(route int) bool { return health[route].Failing })
		if m.CutOff(health) != c.cutOff || m.RelaysLost(health) != c.relaysLost || working != c.working {
			t.Errorf("%q: cut off %v, relays lost %v, %d working", c.health, m.CutOff(health), m.RelaysLost(health), working)
		}
	}
}

func TestAPeerIsFoundAtAnyRankThatItUses(t *testing.T) {
	six, anyPeer := []int{1, 2, 3, 4, 5, 6}, func(*replica.Peer) bool { return true }
	m := &Map{sites: []Site{{Site: servers.Site{Joins: anyPeer}, Mailboxes: six, six: six, outer: []int{7, 8, 9, 10, 11, 12}}}}
	for _, c := range []struct {
		slot  int
		depth uint8
		found bool
	}{{1, 0, true}, {6, 0, true}, {12, 7, true}, {7, 0, false}, {7, 6, false}} {
		peer := &replica.Peer{Stated: new(format.SignedStatement)}
		peer.Stated.Reach = Reach{Mailboxes: c.depth}.Byte()
		if slices.Contains(m.KeptUpBy(peer), c.slot) != c.found {
			t.Errorf("%+v", c)
		}
	}
}

func TestPathsFollowFromTheSecretAlone(t *testing.T) {
	var servers []wire.Server
	for i := range 40 {
		servers = append(servers, wire.Server{Addr: fmt.Sprintf("m%d.example:1", i), Key: wire.Key{byte(i)}})
	}
	list := &serverlist.List{Relays: servers, Mailboxes: servers}
	deep := Paths(crypt.Secret{1}, list, wire.Mailbox, outerDepth)
	slices.Reverse(servers)
	// An earlier release, which knows six ranks, must be at the same six.
	if shallow := Paths(crypt.Secret{1}, list, wire.Mailbox, mailboxDepth); len(deep) != outerDepth || !slices.Equal(shallow, deep[:mailboxDepth]) {
		t.Errorf("%v is not the start of %v", shallow, deep)
	}
	channels := map[wire.Name]bool{}
	for _, path := range slices.Concat(deep, Paths(crypt.Secret{1}, list, wire.Relay, 40), Paths(crypt.Secret{2}, list, wire.Mailbox, 40)) {
		channels[path.Channel] = true
	}
	if len(channels) != outerDepth+80 {
		t.Error("a channel is used twice, so servers could link its uses")
	}
}

func TestGatewaysAreTheFirstRelaysThatCanBeOneAndCanBeDialled(t *testing.T) {
	list := new(serverlist.List)
	for i := range byte(30) {
		s := wire.Server{Addr: fmt.Sprint("relay.invalid:", i+1), Key: wire.Key{i}}
		if i%2 == 0 {
			s.Also = "wss://relay.invalid/"
		}
		if list.Relays = append(list.Relays, s); i%3 != 0 {
			list.SetTraits(wire.Relay, s.Key, serverlist.Traits{Can: []string{serverlist.Gateway}})
		}
	}
	want := slices.DeleteFunc(Paths(crypt.Secret{1}, list, wire.Relay, 30), func(p wire.Path) bool { return p.Server.Key[0]%2 != 0 || p.Server.Key[0]%3 == 0 })
	if got := Gateways(crypt.Secret{1}, list, wire.Server.HasWebSocket); !slices.Equal(got, want[:gatewayCount]) {
		t.Errorf("got %v", got)
	}
}
