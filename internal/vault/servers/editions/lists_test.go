package editions_test

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/vault/replica/replicatest"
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
