package replica_test

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/serverlist"
	"keystead.example/keystead/internal/proto/wire"
)

// manyActs is more than a cut lists of the acts that decide nothing.
const manyActs = 460

// relist has the device adopt so many server lists, and returns the serial of the last.
func (d *device) relist(times int) (serial uint64) {
	d.vault.Helper()
	for range times {
		serial = d.Editions.Servers().Serial + 1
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
	if d[1].renew(); d[1].Editions.Servers().Serial != latest {
		t.Errorf("the vault is back on list %d of %d", d[1].Editions.Servers().Serial, latest)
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
		if meet(laptop, nas); nas.Reporter.Status().Head != laptop.Reporter.Status().Head || nas.peer(phone) != nil {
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
			_, err := on.Overrule(v.paper, thief.ID(), laptop.ID(), nas.ID(), tablet.ID())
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

func (d *device) recover() {
	d.vault.Helper()
	d.keys = crypt.NewDevice(rand.Reader, d.keys.Identity.Name)
	d.vault.ok(d.Recover(d.vault.paper, d.keys, crypt.Wrapped{}, true))
	d.commit()
}

func (d *device) expectNo(path string) {
	d.vault.Helper()
	state, err := d.Records()
	d.vault.ok(err)
	if _, err := state.Get(path); err == nil {
		d.vault.Errorf("%s shows %s", d.Self().Name, path)
	}
}

// at does something with the clock set wrong.
func (v *vault) at(skew time.Duration, do func()) {
	v.wall += skew.Milliseconds()
	do()
	v.wall -= skew.Milliseconds()
}

func TestARemovalReachesARecoveryWhateverTheClocksSay(t *testing.T) {
	t.Parallel()
	for _, remove := range []func(*device, format.DeviceID){(*device).removes, (*device).overrules} {
		for _, ahead := range []time.Duration{-time.Hour, 0, time.Hour} {
			v, d := newVault(t, 3)
			laptop, phone, nas := d[0], d[1], d[2]
			old := phone.ID()
			v.at(ahead, phone.recover)
			meet(phone, nas)
			v.wall += time.Minute.Milliseconds()
			remove(laptop, old)
			if meet(laptop, nas); laptop.peer(phone) != nil || nas.peer(phone) != nil {
				t.Errorf("a phone that was %v ahead stays paired", ahead)
			}
		}
	}
}

// The last release would take a repeat for a removal that the paper key cannot undo.
func TestARemovalWithATrueDateIsNotRepeated(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 4)
	thief, nas, tablet := d[1], d[2], d[3]
	v.ok(thief.Remove(nas.ID()))
	thief.commit()
	meet(thief, tablet)
	v.ok(tablet.Remove(thief.ID()))
	if removals := tablet.Roster().Get(nas.ID()).Removals; len(removals) != 1 {
		t.Errorf("the NAS has %d removals", len(removals))
	}
}

func TestAClockThatWasOnceFastPutsNoThiefsEditInTime(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, thief, nas := d[0], d[1], d[2]
	v.at(2*time.Hour, func() { nas.put("note"); nas.tell(laptop) })
	v.ok(laptop.Remove(thief.ID()))
	laptop.commit()
	laptop.Restate()
	letter := &format.Letter{Statement: laptop.Statement().Raw}
	v.wall += time.Hour.Milliseconds()
	nas.Tick()
	thief.put("evil")
	meet(thief, nas)
	nas.expect("evil")
	v.wall += 2 * time.Hour.Milliseconds()
	nas.Tick()
	laptop.send(nas, laptop.Enclose(new(format.Letter), laptop.Roster().Of(format.Remove), nil))
	laptop.send(nas, letter)
	meet(laptop, nas)
	nas.expectNo("evil")
}

func TestThePaperKeysRemovalDoesNotInheritAFastClock(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, thief, nas := d[0], d[1], d[2]
	v.at(365*24*time.Hour, laptop.recover)
	laptop.Tick()
	meet(d...)
	_, err := laptop.Overrule(v.paper, thief.ID())
	v.ok(err)
	laptop.commit()
	v.wall += time.Minute.Milliseconds()
	nas.Tick()
	thief.put("evil")
	meet(thief, nas)
	nas.expect("evil")
	meet(laptop, nas)
	nas.expectNo("evil")
}

func TestThePaperKeyOnASecondRemoverBringsBackTheVictim(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 4)
	laptop, thief, nas, tablet := d[0], d[1], d[2], d[3]
	v.ok(laptop.Remove(thief.ID()))
	laptop.commit()
	v.ok(thief.Remove(nas.ID()))
	thief.commit()
	meet(thief, tablet)
	v.ok(tablet.Remove(thief.ID()))
	tablet.commit()
	meet(tablet, laptop)
	_, err := tablet.Overrule(v.paper, thief.ID(), laptop.ID(), nas.ID())
	if v.ok(err); !tablet.Roster().Get(nas.ID()).Paired() {
		t.Error("the thief's victim stays removed")
	}
}

func TestARepeatedRemovalOfAFolderDoesNotBlameIt(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 3)
	laptop, thief, nas := d[0], d[1], d[2]
	v.ok(laptop.Remove(thief.ID()))
	laptop.commit()
	thief.welcome("intruder")
	v.at(time.Hour, func() { v.ok(thief.Remove(laptop.ID())) })
	thief.commit()
	meet(thief, nas)
	v.ok(nas.Remove(thief.ID()))
	if dropped, blamed := nas.Removals.Dropped(laptop.Removals.Verdicts()); len(dropped) != 1 || blamed {
		t.Errorf("pairing the laptop again would let in %d devices; blamed: %v", len(dropped), blamed)
	}
}

func TestAFolderKeepsItsVerdictOnTheMachineThatItWasCopiedFrom(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 2)
	old, nas, moved := d[0], d[1], d[0].reopened()
	moved.keys = crypt.NewDevice(rand.Reader, "moved")
	v.ok(moved.Renew(moved.keys, crypt.Wrapped{}, true))
	moved.commit()
	meet(moved, old, nas)
	v.ok(moved.Remove(old.ID()))
	v.ok(old.Remove(moved.ID()))
	old.commit()
	meet(old, nas)
	if dropped, blamed := nas.Removals.Dropped(moved.Removals.Verdicts()); len(dropped) != 1 || blamed {
		t.Errorf("pairing the folder again would let in %d devices; blamed: %v", len(dropped), blamed)
	}
}
