package replica_test

import (
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/serverlist"
	"keystead.example/keystead/internal/wire"
)

// manyActs is more than a cut lists of the acts that decide nothing.
const manyActs = 460

// relist has the device adopt so many server lists, and returns the serial of the last.
func (d *device) relist(times int) (serial uint64) {
	d.vault.Helper()
	for range times {
		serial = d.Servers().Serial + 1
		list := serverlist.List{Serial: serial, Mailboxes: []wire.Server{{Addr: fmt.Sprint("mailbox.invalid:", serial), Key: wire.Key{1}}}}
		d.vault.ok(d.SetServers(list.Marshal()))
	}
	d.commit()
	return serial
}

// The first list is a paired device's, and is superseded only by one for which the cut has no room.
func TestARenewalKeepsTheLatestOfManyServerLists(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	latest := d[1].relist(manyActs)
	if d[1].renew(); d[1].Servers().Serial != latest {
		t.Errorf("the vault is back on list %d of %d", d[1].Servers().Serial, latest)
	}
}

func TestRemovingADeviceWithThePaperKeyKeepsItsEarlierRemovals(t *testing.T) {
	t.Parallel()
	for _, before := range []int{0, manyActs} {
		v, d := newVault(t, 3)
		laptop, nas, phone := d[0], d[1], d[2]
		laptop.relist(before)
		meet(d...)
		v.ok(laptop.Remove(phone.ID()))
		laptop.relist(manyActs - before)
		if meet(laptop, nas); nas.Status().Head != laptop.Status().Head || nas.peer(phone) != nil {
			t.Fatal("the NAS has not heard of the removal")
		}
		_, err := nas.Overrule(v.paper, laptop.ID())
		v.ok(err)
		if nas.commit(); nas.peer(phone) != nil {
			t.Errorf("the phone, removed after %d lists, is paired again", before)
		}
	}
}

func TestThePaperKeyBringsBackTheVictimOfAPostdatedRemoval(t *testing.T) {
	t.Parallel()
	for _, paperFirst := range []bool{true, false} {
		v, d := newVault(t, 4)
		laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
		overrule := func(on *device) {
			_, err := on.Overrule(v.paper, thief.ID())
			v.ok(err)
		}
		v.ok(laptop.Remove(thief.ID()))
		laptop.commit()
		v.wall += time.Hour.Milliseconds()
		v.ok(thief.Remove(nas.ID()))
		thief.commit()
		v.wall -= time.Hour.Milliseconds()
		if meet(thief, tablet); paperFirst {
			overrule(tablet)
		} else {
			v.ok(tablet.Remove(thief.ID()))
		}
		tablet.commit()
		meet(tablet, laptop)
		if overrule(laptop); !laptop.Roster().Get(nas.ID()).Paired() {
			t.Errorf("the thief's victim stays removed; the paper key came first: %v", paperFirst)
		}
	}
}
