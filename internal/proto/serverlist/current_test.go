package serverlist

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func keyOf(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func mustParse(t testing.TB, data []byte) *List {
	t.Helper()
	l, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// pool has ten operators, who vouch for three of each five servers. The strangers claim the most weight.
func pool(relays, mailboxes int) *List {
	all, operators := fleet(relays+mailboxes, 10), map[string]Operator{}
	l := &List{URL: "http://pool.example/", Refresh: time.Hour, Relays: all[:relays:relays], Mailboxes: all[relays:]}
	for _, role := range roles {
		for i := range l.Servers(role) {
			s := &l.Servers(role)[i]
			s.Also = "wss://" + s.Addr + "/"
			t := Traits{Weight: MaxWeight, Can: []string{Gateway}, Network: fmt.Sprint("n", i)}
			if i%5 < 3 {
				operators[s.Operator] = Operator{Key: publicHalf(keyOf(s.Operator))}
				t.Weight, t.Network, t.Vouch = 16, "", Vouch(keyOf(s.Operator), s.Key)
			}
			l.SetTraits(role, s.Key, t)
		}
	}
	l.SignCharter(keyOf("publisher"), publicHalf(keyOf("keeper")), operators, false)
	l.Sign(keyOf("keeper"), time.Unix(1e9, 0))
	return l
}

func TestVersion3ReadsBackHoweverItIsSpaced(t *testing.T) {
	l := pool(5, 5)
	l.Version = Version
	for _, data := range [][]byte{l.Marshal(), bytes.Join(bytes.Fields(l.Marshal()), nil), bytes.Replace(l.Marshal(), []byte("1h0m0s"), []byte("60m"), 1)} {
		if got := mustParse(t, data); !reflect.DeepEqual(got, l) {
			t.Errorf("got %+v", got)
		}
	}
	if got, err := ParseWritten(l.Written()); err != nil || !reflect.DeepEqual(got, l) {
		t.Errorf("from an act: %v", err)
	}
}

func TestAnUnknownKeyIsKeptAndSignedAndMovesNobody(t *testing.T) {
	before := pool(5, 5)
	text := strings.Replace(string(before.Marshal()), `"serial"`, `"later": {"a": [1, true, null]}, "serial"`, 1)
	text = strings.Replace(text, `"weight"`, `"Weight":7,"weight"`, 1)
	if _, err := Parse([]byte(text)); !errors.Is(err, ErrSignature) {
		t.Errorf("with keys that were not signed: %v", err)
	}
	draft, err := ParseDraft([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	draft.Sign(keyOf("keeper"), time.Now())
	after := mustParse(t, mustParse(t, draft.Marshal()).Marshal())
	if got := after.UnknownKeys(); !slices.Equal(got, []string{"Weight", "later"}) {
		t.Errorf("kept %q", got)
	}
	for i := range byte(50) {
		if !slices.Equal(after.Rank([32]byte{i}, wire.Relay, 5), before.Rank([32]byte{i}, wire.Relay, 5)) {
			t.Fatal("a vault has moved")
		}
	}
}

func TestTheSignatureCoversEveryKeyOfVersion3(t *testing.T) {
	l := pool(5, 5)
	l.Retiring, l.Relays[0].Operator = []wire.Key{l.Relays[1].Key}, "op0"
	l.SetTraits(wire.Relay, l.Relays[1].Key, Traits{Until: 12345})
	l.Sign(keyOf("keeper"), time.Unix(1e9, 0))
	for _, change := range [][2]string{
		{"wss://", "ws://"}, {`"weight":16`, `"weight":17`}, {Gateway, "other"}, {`"n3"`, `"n4"`}, {"12345", "12346"}, {`"retiring":true,`, ""},
		{"1h0m0s", "2h"}, {`"weight"`, `"anchor":1,"weight"`}, {`"number":1`, `"number":2`}, {`"serial"`, `"require":["x"],"serial"`}, {`"addr"`, `"token":"","later":0,"addr"`},
	} {
		if _, err := Parse(bytes.Replace(l.Marshal(), []byte(change[0]), []byte(change[1]), 1)); !errors.Is(err, ErrSignature) {
			t.Errorf("with %s for %s: %v", change[1], change[0], err)
		}
	}
}

func TestAKeeperCannotSayWhatOnlyThePublisherMay(t *testing.T) {
	keeper := keyOf("keeper")
	for name, forge := range map[string]func(*List){
		"the url":     func(l *List) { l.URL = "http://keeper.example/" },
		"an operator": func(l *List) { l.Charter.Operators["mine"] = Operator{Key: publicHalf(keeper)} },
		"more seats":  func(l *List) { l.Charter.Operators["op0"] = Operator{Key: l.Charter.Operators["op0"].Key, Seats: 2} },
		"its number":  func(l *List) { l.Charter.Number++ },
		"no charter":  func(l *List) { l.Charter = nil },
		"a succession": func(l *List) {
			l.HandOver(keeper, l.Charter.Publisher)
		},
		"a charter of its own": func(l *List) { l.SignCharter(keeper, publicHalf(keeper), l.Charter.Operators, false) },
		"a vouch":              func(l *List) { l.SetTraits(wire.Relay, l.Relays[3].Key, Traits{Vouch: Vouch(keeper, l.Relays[3].Key)}) },
		"another's vouch":      func(l *List) { l.SetTraits(wire.Relay, l.Relays[3].Key, l.Traits(wire.Relay, l.Relays[0].Key)) },
		"another operator":     func(l *List) { l.Relays[0].Operator = l.Relays[1].Operator },
		"a serial that would pass for a later charter's": func(l *List) { l.Serial = 1 << serialBits },
	} {
		l := pool(5, 5)
		forge(l)
		l.Sign(keeper, time.Unix(2e9, 0))
		if got, err := Unpack(l.Pack()); err == nil && got.MayFollow(pool(5, 5)) == nil {
			t.Errorf("%s is taken", name)
		}
	}
}

func TestALaterCharterOutranksWhateverTheLastKeeperSigned(t *testing.T) {
	stolen, next := pool(5, 5), pool(5, 5)
	stolen.Serial = 1<<serialBits - 2
	stolen.Sign(keyOf("keeper"), time.Now())
	next.SignCharter(keyOf("publisher"), publicHalf(keyOf("heir")), next.Charter.Operators, false)
	next.Sign(keyOf("heir"), time.Unix(1e9, 0))
	stolen, next = mustParse(t, stolen.Marshal()), mustParse(t, next.Marshal())
	if err := next.MayFollow(stolen); err != nil || next.Edition() <= stolen.Edition() {
		t.Errorf("the new keeper's edition does not follow: %v", err)
	}
	if err := stolen.MayFollow(next); !errors.Is(err, ErrOlder) {
		t.Errorf("the thief's edition: %v", err)
	}
}

func TestAnEditionThatRequiresAnUnknownFeatureIsNotFollowed(t *testing.T) {
	l := pool(5, 5)
	l.Require = []string{"teleport"}
	l.Sign(keyOf("keeper"), time.Unix(2e9, 0))
	if _, err := Parse(l.Marshal()); err == nil || !strings.Contains(err.Error(), "newer keystead") {
		t.Errorf("as a file: %v", err)
	}
	if handedOn, err := Unpack(l.Pack()); err != nil || handedOn.MayFollow(pool(5, 5)) == nil {
		t.Errorf("from a peer: %v", err)
	}
}

func TestStrangersStayFewWhateverTheyClaim(t *testing.T) {
	l := pool(30, 20)
	for i := range byte(200) {
		for role, limit := range map[wire.Role][2]int{wire.Relay: {1, 5}, wire.Mailbox: {2, 6}} {
			ranked := l.Rank([32]byte{i}, role, limit[1])
			if strangers := slices.DeleteFunc(ranked, func(s wire.Server) bool { return l.Vouched(role, s.Key) }); len(strangers) != limit[0] {
				t.Fatalf("%d strangers among a vault's first %d of role %s", len(strangers), limit[1], role)
			}
		}
	}
}

func TestBadListsOfVersion3(t *testing.T) {
	relay := func(s string) string {
		return "{\"version\":3,\n\"relays\":[{\"addr\":\"a:1\",\"key\":\"" + strings.Repeat("ab", 32) + "\",\n" + s + "}]}"
	}
	for text, want := range map[string]string{
		relay(`"weight":0`):              `line 3: "weight" must be from 1 to 65535`,
		relay(`"weight":"4"`):            `"weight" must be a whole number`,
		relay(`"later":1.5`):             "line 3: a number must be whole",
		relay(`"later":[[[[[[[1]]]]]]]`): "nested too deeply",
		relay(`"also":["b"]`):            `relay 1: addr "b"`,
		relay(`"also":["wss://"]`):       `relay 1: addr "wss://"`,
		relay(`"can":[7]`):               "list of texts",
		relay(`"network":"\u001b"`):      "printable",
		`{"version":3,"charter":{}}`:     "must be 64 hex",
		`{"version":3} x`:                "after the closing",
		strings.Replace(relay(`"token":"t"`), "3,", `3,"url":"http://a/",`, 1): "no server has a token",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", text, err, want)
		}
	}
	if plain, webSockets := mustParse(t, []byte(relay(`"also":["later://b","wss://c"]`))).Relays[0].Addrs(); len(plain) != 1 || len(webSockets) != 1 {
		t.Errorf("beside an unknown scheme it dials %q and %q", plain, webSockets)
	}
}

func TestTheLargestPoolFitsAnAct(t *testing.T) {
	l := mustParse(t, pool(1700, 300).Marshal())
	t.Logf("%d bytes, and %d packed", len(l.Marshal()), len(l.Written()))
	if len(l.Written()) > maxPacked {
		t.Errorf("it takes %d bytes", len(l.Written()))
	}
}

func FuzzVersion3(f *testing.F) {
	f.Add(pool(4, 1).Marshal())
	f.Add([]byte(`{"version":3,"later":{"a":[null,1]},"require":[]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = ParseListing(string(data))
		_, _ = Parse(data)
		l, err := ParseDraft(data)
		if err != nil {
			return
		}
		if again, err := ParseDraft(l.Marshal()); err != nil || !bytes.Equal(again.signed(), l.signed()) {
			t.Fatalf("a list does not read back: %v", err)
		}
	})
}

func BenchmarkPool(b *testing.B) {
	for _, size := range [][2]int{{300, 40}, {1700, 300}} {
		l := pool(size[0], size[1])
		packed := l.Pack()
		b.Run(fmt.Sprint("unpack/", size[0]+size[1]), func(b *testing.B) {
			for b.Loop() {
				if _, err := Unpack(packed); err != nil {
					b.Fatal(err)
				}
			}
		})
		b.Run(fmt.Sprint("rank/", size[0]+size[1]), func(b *testing.B) {
			for b.Loop() {
				l.Rank([32]byte{1}, wire.Relay, 5)
				l.Rank([32]byte{1}, wire.Mailbox, 12)
			}
		})
	}
}
