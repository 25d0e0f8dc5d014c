package servers_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica/replicatest"
	"keystead.example/keystead/internal/vault/servers"
)

func edition(publisher byte, day int) *serverlist.List {
	list := &serverlist.List{URL: "https://list.invalid/", Mailboxes: []wire.Server{{Addr: "mailbox.invalid:1", Key: wire.Key{byte(day)}}}}
	list.Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{publisher}, ed25519.SeedSize)), time.Date(2026, 1, day, 0, 0, 0, 0, time.UTC))
	return list
}

func TestOnlyALaterEditionByThePinnedPublisherIsTakenAndPassedOn(t *testing.T) {
	v, all := replicatest.NewVault(t, 2)
	laptop, phone := all[0], all[1]
	v.OK(laptop.ReplaceServers(edition(1, 2).Marshal()))
	replicatest.Meet(all...)
	if laptop.TakeEdition(edition(1, 1)) == nil || laptop.TakeEdition(edition(2, 3)) == nil {
		t.Error("an older edition, or another publisher's, is taken")
	}
	v.OK(laptop.TakeEdition(edition(1, 3)))
	replicatest.Meet(all...)
	if got := phone.Reopened().Editions.Servers(); got.Serial != edition(1, 3).Serial {
		t.Errorf("after a restart the peer is on edition %d", got.Serial)
	}
}

func TestOneDeviceAsksThePublisherUnlessAnotherIsCutOff(t *testing.T) {
	v, all := replicatest.NewVault(t, 3)
	v.OK(all[0].ReplaceServers(edition(1, 1).Marshal()))
	replicatest.Meet(all...)
	for _, d := range all {
		fetch, _ := d.Editions.Due(true)
		d.Editions.Fetched(fetch.Began, true, "")
	}
	asking := func(cutOff bool) (count int) {
		for _, d := range all {
			if _, due := d.Editions.Due(cutOff); due {
				count++
			}
		}
		return count
	}
	if asking(true) != 0 {
		t.Error("a device asks again at once")
	}
	v.Wall += edition(1, 1).RefreshEvery().Milliseconds()
	replicatest.Meet(all...)
	if asking(false) != 1 || asking(true) != len(all) {
		t.Errorf("%d ask, and %d if they are cut off", asking(false), asking(true))
	}
}

func TestWithAnchorsOnlyTheEditionsThatPeersHaveStatedAreKept(t *testing.T) {
	v, all := replicatest.NewVault(t, 2)
	list := edition(1, 1)
	for group := range uint8(serverlist.AnchorGroups) {
		list.Mailboxes = append(list.Mailboxes, wire.Server{Addr: "anchor.invalid:1", Key: wire.Key{9, group}})
		v.OK(list.StartAnchor(wire.Key{9, group}, group+1))
	}
	next := func() *serverlist.List {
		list = list.Clone()
		list.Sign(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)), time.Time{})
		return list
	}
	v.OK(all[0].ReplaceServers(next().Marshal()))
	stated := list.Serial
	replicatest.Meet(all...)
	for range 5 {
		v.OK(all[0].TakeEdition(next()))
	}
	earlier, _ := all[0].Places.EarlierLists()
	earlier = slices.DeleteFunc(earlier, func(l servers.EarlierList) bool { return l.Replaced != nil })
	if len(earlier) != 1 || earlier[0].Serial != stated {
		t.Errorf("it keeps %d earlier editions", len(earlier))
	}
}
