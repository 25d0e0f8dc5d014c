package pairing

import (
	"fmt"
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

func namedCode() (*Code, []wire.Path) {
	list := new(serverlist.List)
	for i := range byte(9) {
		list.Relays = append(list.Relays, wire.Server{Addr: fmt.Sprintf("relay%d.example.org:443", i), Key: wire.Key{1, i}, Token: "t"})
		list.Mailboxes = append(list.Mailboxes, wire.Server{Addr: fmt.Sprintf("wss://example.org/%d", i), Key: wire.Key{2, i}})
	}
	c := NewCode(crypt.Secret{1}, format.Hash{2}, format.DeviceID{3})
	paths := c.Paths(list, 3)
	c.NameServers(paths)
	return c, paths
}

func TestACodeLeadsToTwoOfTheSponsorsServersOfEachRole(t *testing.T) {
	c, sponsors := namedCode()
	text := c.Text()
	parsed, err := ParseCode(text[:200] + "\r\n" + text[200:] + "\n")
	if err != nil {
		t.Fatal(err)
	}
	roles := map[wire.Role]int{}
	for _, p := range parsed.NewcomerPaths(nil, 3) {
		if roles[p.Role]++; !slices.Contains(sponsors, p) {
			t.Errorf("the sponsor is not at %+v", p)
		}
	}
	// That many bytes fit a QR code of 73 modules, which fits 80 columns.
	if roles[wire.Relay] != 2 || roles[wire.Mailbox] != 2 || len(text) > 458 {
		t.Errorf("a code of %d bytes names %v", len(text), roles)
	}
	for cut := len(c.Words()) + 1; cut < len(text); cut++ {
		if _, err := ParseCode(text[:cut]); err == nil {
			t.Errorf("a code cut to %d bytes is accepted", cut)
		}
	}
}

func FuzzWholeCode(f *testing.F) {
	c, _ := namedCode()
	f.Add(c.Text()[len(c.Words()):])
	f.Fuzz(func(t *testing.T, rest string) {
		parsed, err := ParseCode(c.Words() + rest)
		if err != nil {
			return
		}
		again, err := ParseCode(parsed.Text())
		if err != nil || !slices.Equal(again.NewcomerPaths(nil, 3), parsed.NewcomerPaths(nil, 3)) {
			t.Fatalf("the code does not survive being written again: %v", err)
		}
	})
}

func TestACodeNamesAServerOfEachRoleThatABrowserCanDial(t *testing.T) {
	list := new(serverlist.List)
	for i := range byte(40) {
		list.Relays = append(list.Relays, wire.Server{Addr: fmt.Sprintf("relay%d.example.org:443", i), Key: wire.Key{1, i}})
		list.Mailboxes = append(list.Mailboxes, wire.Server{Addr: fmt.Sprintf("mailbox%d.example.org:443", i), Key: wire.Key{2, i}})
	}
	list.Relays[7].Also, list.Mailboxes[9].Also = "wss://example.org/relay", "wss://example.org/mailbox"
	c := NewCode(crypt.Secret{1}, format.Hash{2}, format.DeviceID{3})
	sponsors := c.Paths(list, 3)
	c.NameServers(sponsors)
	parsed, err := ParseCode(c.Text())
	if err != nil {
		t.Fatal(err)
	}
	usable := slices.DeleteFunc(parsed.NewcomerPaths(nil, 3), func(p wire.Path) bool { return !p.Server.HasWebSocket() || !slices.Contains(sponsors, p) })
	if len(usable) != 2 {
		t.Errorf("a browser meets its sponsor at %v", usable)
	}
}

func TestACodeSaysWhichServersMustBePublic(t *testing.T) {
	list := &serverlist.List{Relays: []wire.Server{{Addr: "a.example:1", Key: wire.Key{1}, PublicOnly: true}, {Addr: "b.example:1", Key: wire.Key{2}}}}
	c := NewCode(crypt.Secret{1}, format.Hash{2}, format.DeviceID{3})
	c.NameServers(c.Paths(list, 3))
	parsed, err := ParseCode(c.Text())
	if err != nil {
		t.Fatal(err)
	}
	if got := parsed.NewcomerPaths(nil, 3); !slices.Equal(got, c.Paths(list, 3)) {
		t.Errorf("the newcomer goes to %+v", got)
	}
}
