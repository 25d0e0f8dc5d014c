package serverlist_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"strings"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func publisherKey(n byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{n}, ed25519.SeedSize))
}

// edition is signed by the last of some keys, each of which was handed the list by the one before.
func edition(serial int64, keys ...byte) *serverlist.List {
	l := &serverlist.List{
		URL: "https://lists.example/servers.json", Refresh: time.Hour, Retiring: []wire.Key{{2}},
		Relays: []wire.Server{{Addr: "a.example:1", Key: wire.Key{1}}, {Addr: "b.example:1", Key: wire.Key{2}}},
	}
	for i, next := range keys[1:] {
		l.HandOver(publisherKey(keys[i]), wire.Key(publisherKey(next)[ed25519.SeedSize:]))
	}
	l.Sign(publisherKey(keys[len(keys)-1]), time.UnixMilli(serial))
	return l
}

func TestWhichEditionsFollow(t *testing.T) {
	for name, c := range map[string]struct {
		old, next *serverlist.List
		want      error
	}{
		"a later one":                 {edition(5, 1), edition(6, 1), nil},
		"the same":                    {edition(5, 1), edition(5, 1), serverlist.ErrOlder},
		"an earlier one":              {edition(5, 1), edition(4, 1), serverlist.ErrOlder},
		"two keys on":                 {edition(5, 1), edition(6, 1, 2, 3), nil},
		"past a stolen key's serial":  {edition(1<<50, 1), edition(6, 1, 2), nil},
		"the key that was handed on":  {edition(5, 1, 2), edition(6, 1), serverlist.ErrPublisher},
		"another heir of the old key": {edition(5, 1, 2), edition(6, 1, 3), serverlist.ErrPublisher},
	} {
		next, err := serverlist.Parse(c.next.Marshal())
		if err == nil {
			err = next.MayFollow(c.old)
		}
		if !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestTheSignatureCoversWhatAnEditionAdds(t *testing.T) {
	text := string(edition(5, 1, 2).Marshal())
	for _, change := range [][2]string{{"lists.example", "other.example"}, {"1h0m0s", "2h"}, {`,"retiring":true`, ""}} {
		if _, err := serverlist.Parse([]byte(strings.Replace(text, change[0], change[1], 1))); !errors.Is(err, serverlist.ErrSignature) {
			t.Errorf("without %s: %v", change[0], err)
		}
	}
	// Anyone can sign an edition that names the true key as an earlier one.
	claimed := edition(5, 3, 2)
	claimed.Succession[0].Key = edition(5, 1).Publisher
	claimed.Sign(publisherKey(2), time.Now())
	if _, err := serverlist.Parse(claimed.Marshal()); !errors.Is(err, serverlist.ErrSignature) {
		t.Errorf("a hand-over that the earlier key did not sign: %v", err)
	}
}

func FuzzEdition(f *testing.F) {
	f.Add(edition(5, 1, 2).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = serverlist.Parse(data)
		l, err := serverlist.ParseDraft(data)
		if err != nil {
			return
		}
		if again, err := serverlist.ParseDraft(l.Marshal()); err != nil || !bytes.Equal(again.Marshal(), l.Marshal()) {
			t.Fatalf("a list does not read back: %v", err)
		}
	})
}
