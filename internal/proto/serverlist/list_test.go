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

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun/property"
)

func fleet(n, operators int) []wire.Server {
	out := make([]wire.Server, n)
	for i := range out {
		addr := fmt.Sprintf("s%d.example:443", i)
		out[i] = wire.Server{Addr: addr, Key: sha256.Sum256([]byte(addr)), Operator: fmt.Sprint("op", i%operators)}
	}
	return out
}

func edition(publisher byte, second int64, relays int) *List {
	at := time.Unix(second, 0)
	l := &List{Relays: fleet(relays, 30), Mailboxes: fleet(40, 10)}
	if publisher == 0 {
		l.Serial = SerialAt(at)
	} else {
		l.Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{publisher}, 32)), at)
	}
	return l
}

func TestSignatureCoversEveryField(t *testing.T) {
	if got, err := Parse(edition(1, 5, 3).Marshal()); err != nil || !reflect.DeepEqual(got, edition(1, 5, 3)) {
		t.Fatalf("round trip: %v, %v", got, err)
	}
	for i, edit := range []func(*List){
		func(l *List) { l.Serial++ },
		func(l *List) { l.Publisher = edition(2, 5, 3).Publisher },
		func(l *List) { l.Relays[0].Addr = "other.example:443" },
		func(l *List) { l.Relays[0].Key[0]++ },
		func(l *List) { l.Mailboxes[0].Operator = "x" },
		func(l *List) { l.Mailboxes[0].Token = "x" },
		func(l *List) { l.Relays, l.Mailboxes = l.Mailboxes, l.Relays },
	} {
		l := edition(1, 5, 3)
		edit(l)
		if _, err := Parse(l.Marshal()); !errors.Is(err, ErrSignature) {
			t.Errorf("edit %d: %v", i, err)
		}
		if draft, err := ParseDraft(l.Marshal()); err != nil || draft.Signed() {
			t.Errorf("edit %d as a draft: %v", i, err)
		}
	}
}

func TestMayReplace(t *testing.T) {
	for name, c := range map[string]struct {
		old, next *List
		want      error
	}{
		"first":           {nil, edition(0, 1, 3), nil},
		"newer":           {edition(1, 1, 3), edition(1, 2, 4), nil},
		"same":            {edition(1, 1, 3), edition(1, 1, 3), nil},
		"edited by hand":  {edition(0, 1, 3), edition(0, 1, 4), nil},
		"now signed":      {edition(0, 1, 3), edition(1, 2, 3), nil},
		"older":           {edition(1, 2, 3), edition(1, 1, 3), ErrOlder},
		"older unsigned":  {edition(0, 2, 3), edition(0, 1, 3), ErrOlder},
		"serial reused":   {edition(1, 1, 3), edition(1, 1, 4), ErrOlder},
		"other publisher": {edition(1, 1, 3), edition(2, 2, 3), ErrPublisher},
		"stripped":        {edition(1, 1, 3), edition(0, 2, 3), ErrPublisher},
	} {
		if err := c.next.MayReplace(c.old); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestBadLists(t *testing.T) {
	key := `"key":"` + strings.Repeat("ab", 32) + `"`
	relays := func(s string) string { return `{"version":1,"relays":[` + s + `]}` }
	for text, want := range map[string]string{
		``:                            "not a valid list",
		`{}`:                          `needs "version"`,
		`{"later":1,"version":4}`:     "newer keystead",
		`{"version":1,"relay":[]}`:    `unknown field "relay"`,
		`{"version":1} x`:             "after the list",
		strings.Repeat(" ", 1<<21):    "larger than",
		`{"version":1,"signature":1}`: "not a valid list",

		`{"version":1,"signature":"00"}`:                                    "publisher",
		relays(`{"addr":"a",` + key + `}`):                                  "relay 1: addr",
		relays(`{"addr":"http://a",` + key + `}`):                           "relay 1: addr",
		relays(`{"addr":"a:1","key":"ab"}`):                                 "64 hexadecimal",
		relays(`{"addr":"a:1","operator":"\u001b[2J",` + key + `}`):         "printable",
		relays(`{"addr":"a:1",` + key + `},{"addr":"wss://b",` + key + `}`): "same key as relay 1",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q: got %v, want %q", text, err, want)
		}
	}
}

func rankRelays(secret [32]byte, servers []wire.Server, depth int) []wire.Server {
	return (&List{Relays: servers}).Rank(secret, wire.Relay, depth)
}

func TestRankProperties(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		operators := rapid.IntRange(1, 8).Draw(t, "operators")
		servers := fleet(rapid.IntRange(operators, 30).Draw(t, "n"), operators)
		secret := sha256.Sum256(rapid.SliceOf(rapid.Byte()).Draw(t, "secret"))
		all := rankRelays(secret, servers, 100)
		depth := rapid.IntRange(0, len(servers)).Draw(t, "depth")
		if got := rankRelays(secret, rapid.Permutation(servers).Draw(t, "order"), depth); !slices.Equal(got, all[:depth]) {
			t.Fatal("the rank depends on depth or on the list's order")
		}
		seen := map[string]bool{}
		for _, s := range all[:operators] {
			seen[s.Operator] = true
		}
		if len(seen) != operators {
			t.Fatal("an operator was used twice before another was used")
		}
		if got := rankRelays(secret, all[:len(all)-1], 100); !slices.Equal(got, all[:len(all)-1]) {
			t.Fatal("dropping an unused server moved the vault")
		}
	})
}

func TestRankSpreadsLoad(t *testing.T) {
	servers, load := fleet(20, 5), map[wire.Key]int{}
	for i := range 5000 {
		for _, s := range rankRelays(sha256.Sum256(fmt.Append(nil, i)), servers, 2) {
			load[s.Key]++
		}
	}
	for _, s := range servers {
		if n := load[s.Key]; n < 400 || n > 600 {
			t.Errorf("%s serves %d vaults, want about 500", s.Addr, n)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(edition(0, 1, 2).Marshal())
	f.Add(edition(1, 1, 0).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		l, err := Parse(data)
		if err != nil {
			return
		}
		if again, err := Parse(l.Marshal()); err != nil || !reflect.DeepEqual(l, again) {
			t.Fatalf("does not survive a round trip: %v", err)
		}
	})
}

func BenchmarkParseAndRank(b *testing.B) {
	data := edition(1, 1, 300).Marshal()
	for b.Loop() {
		l, err := Parse(data)
		if err != nil {
			b.Fatal(err)
		}
		l.Rank([32]byte{1}, wire.Relay, 6)
		l.Rank([32]byte{1}, wire.Mailbox, 6)
	}
}

func TestErrorsGiveTheLineAndNoGoTypes(t *testing.T) {
	good := strings.Join([]string{
		`{`, `"version": 1,`, `"serial": 5,`, `"relays": [`,
		`{"addr":"a:1","key":"` + strings.Repeat("ab", 32) + `"},`,
		`{"addr":"b:1","key":"` + strings.Repeat("cd", 32) + `"}`,
		`],`, `"mailboxes": []`, `}`, ``,
	}, "\r\n")
	if _, err := Parse([]byte(byteOrderMark + good)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ old, new, want string }{
		{`5,`, `5`, "line 4: not a valid list: invalid character"},
		{`5,`, `"5",`, `line 3: not a valid list: "serial" must be a whole number`},
		{`"b:1"`, `7443`, `line 6: not a valid list: "addr" must be text`},
		{`"b:1"`, `"b` + "\n", `line 6: not a valid list: invalid character`},
		{`"b:1"`, `"b"`, "line 6: relay 2: addr"},
		{`"addr":"b:1"`, `"serial":1`, `line 6: unknown field "serial"`},
		{`"mailboxes"`, `"addr"`, `line 8: unknown field "addr"`},
		{`[]`, `{}`, `line 8: not a valid list: "mailboxes" must be a list`},
		{`[]`, `["a:1"]`, `line 8: not a valid list: each of the "mailboxes" must be an object`},
		{"[]\r\n}", `[]`, "line 8: not a valid list: the text ends too soon"},
		{good, `[]`, "line 1: not a valid list: the whole must be an object"},
		{`{`, "\xff\xfe{", "UTF-16"},
	} {
		_, err := Parse([]byte(strings.Replace(good, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "json:") {
			t.Errorf("with %s: got %v, want %s", c.new, err, c.want)
		}
	}
}
