package replica_test

import (
	"crypto/rand"
	"errors"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/compaction/past"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/peering/peers"
	"keystead.example/keystead/internal/vault/recovery/backup"
	"keystead.example/keystead/internal/vault/replica"
	"keystead.example/keystead/lab/memdisk"
)

// recoveredFromBackup returns a new device that is made from a backup of this one, and keeps the others.
func (d *device) recoveredFromBackup() *device { return d.recoveredAs("new", true) }

func (d *device) recoveredAs(name string, keepOthers bool) *device {
	n := d.backupFor(name)
	d.vault.ok(n.Recover(d.vault.paper, n.keys, crypt.Wrapped{}, keepOthers))
	n.commit()
	return n
}

func (d *device) backupFor(name string) *device {
	v, disk := d.vault, new(memdisk.Tables)
	v.ok(backup.Dump(d.disk, func(w kv.Write) error { disk.Apply(w); return nil }))
	n := v.device(crypt.NewDevice(rand.Reader, name), disk)
	v.ok(n.LoadBackup())
	return n
}

// showsChain sends all of a device's admissions, in pages if they are many, and its removals.
func (d *device) showsChain(to *device) {
	for _, page := range d.Letters.ChainPages([]*replica.Peer{peers.Asker(new(format.SignedStatement), nil)}) {
		m, err := to.Open(d.Seal(page, to.keys.Identity.LinkDH))
		d.vault.ok(err)
		if to.Gate.IsChainPage(m) {
			to.TakeChainPage(m)
		}
	}
	d.send(to, d.Enclose(new(format.Letter), append(d.Roster().Chain(d.Self()), d.Roster().Of(format.Remove)...), nil))
}

func (d *device) expectWaiting(want ...string) {
	d.vault.Helper()
	var got []string
	for _, m := range d.reopened().Strangers.Unapproved() {
		if got = append(got, m.Name); d.Roster().Get(m.ID).Paired() {
			d.vault.Errorf("%s waits, and is paired", m.Name)
		}
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		d.vault.Errorf("%q wait for approval, want %q", got, want)
	}
}

func (d *device) approves(id format.DeviceID) {
	d.vault.Helper()
	d.vault.ok(d.Approve(id))
	d.commit()
}

func TestADeviceThatARollHasMissedWaitsUnderAnyKeys(t *testing.T) {
	t.Parallel()
	for renewals := range 4 {
		_, d := newVault(t, 1)
		laptop := d[0]
		recovered := laptop.recoveredFromBackup()
		phone, _ := laptop.welcome("phone")
		meet(laptop, phone)
		phone.put("first")
		for range renewals {
			phone.showsChain(recovered)
			phone.renew()
		}
		phone.put("last")
		phone.showsChain(recovered)
		if recovered.expectWaiting("phone"); recovered.Roster().Get(phone.ID()) != nil {
			t.Fatal("a stranger's own word for its admission is stored")
		}
		refusing := recovered.reopened()
		refusing.removes(phone.ID())
		phone.showsChain(refusing)
		if refusing.expectWaiting(); refusing.peer(phone) != nil {
			t.Error("it is a peer after the removal")
		}
		recovered.approves(phone.ID())
		meet(recovered, phone)
		if recovered.expectWaiting(); len(recovered.Peers()) != 2 || phone.peer(recovered) == nil {
			t.Errorf("after %d renewals and the approval, it has %d peers", renewals, len(recovered.Peers()))
		}
		recovered.expect("first", "last")
	}
}

func TestADeviceThatARollHasMissedIsSuspendedOnEveryDevice(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 2)
	laptop, tablet := d[0], d[1]
	recovered := laptop.recoveredFromBackup()
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone, tablet)
	phone.put("bank")
	meet(phone, tablet)
	meet(recovered, tablet)
	recovered.expectWaiting("phone")
	for _, on := range []*device{recovered, tablet} {
		if on.expectNo("bank"); on.peer(phone) != nil {
			t.Errorf("the phone is a peer of %s", on.Self().Name)
		}
	}
	tablet.approves(phone.ID())
	tablet.renew()
	watch, _ := tablet.welcome("watch")
	meet(tablet, watch, phone)
	if watch.showsChain(recovered); recovered.peer(watch) == nil {
		t.Error("a device that was paired after the roll is no peer")
	}
	meet(recovered, tablet, phone)
	recovered.expectWaiting()
	recovered.expect("bank")
}

func TestApprovingADeviceLetsInNeitherItsSponsorNorWhatItPaired(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 1)
	laptop := d[0]
	recovered := laptop.recoveredFromBackup()
	tablet, _ := laptop.welcome("tablet")
	meet(laptop, tablet)
	watch, _ := tablet.welcome("watch")
	meet(tablet, watch)
	ring, _ := watch.welcome("ring")
	meet(watch, ring)
	watch.put("bank")
	recovered.removes(laptop.ID())
	watch.showsChain(recovered)
	recovered.expectWaiting("watch")
	recovered.approves(watch.ID())
	meet(recovered, watch)
	recovered.expectWaiting("ring", "tablet")
	recovered.expect("bank")
}

func TestADeviceThatTurnsUpAMonthAfterItsSponsorsRemovalWaits(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	laptop := d[0]
	recovered := laptop.recoveredFromBackup()
	tablet, _ := laptop.welcome("tablet")
	meet(laptop, tablet)
	recovered.removes(laptop.ID())
	v.at(31*24*time.Hour, func() { tablet.showsChain(recovered) })
	recovered.expectWaiting("tablet")

	// If the laptop was stolen, its thief can go on like that until the paper key leaves it out.
	recovered.overrules(laptop.ID())
	machine, _ := laptop.welcome("machine")
	machine.showsChain(recovered)
	recovered.expectWaiting()
}

func TestWhatARemovedDevicePairsIsNotListed(t *testing.T) {
	t.Parallel()
	for _, fromBackup := range []bool{true, false} {
		_, d := newVault(t, 2)
		laptop, phone := d[0], d[1]
		if fromBackup {
			laptop.removes(phone.ID())
			laptop = laptop.recoveredFromBackup()
		} else {
			laptop.recover()
			laptop.removes(phone.ID())
		}
		machine, _ := phone.welcome("tablet")
		meet(phone, machine)
		machine.showsChain(laptop)
		if laptop.expectWaiting(); laptop.peer(machine) != nil {
			t.Error("the thief's machine is a peer")
		}
	}
}

func TestADeviceThatTheBackupLacksCannotRemoveTheRecoveredOne(t *testing.T) {
	t.Parallel()
	_, d := newVault(t, 1)
	laptop := d[0]
	recovered := laptop.recoveredFromBackup()
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone)
	// An admission by an unknown signer makes the dismissal pass for one that had no room for its chain.
	_, others := newVault(t, 2)
	acts := slices.Concat(phone.Roster().Chain(phone.Self()), others[0].Roster().Of(format.Admit))
	acts = append(acts, phone.forgeRemoval(&format.Op{Cuts: []format.Cut{{Device: recovered.ID()}}}))
	phone.send(recovered, phone.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil))
	recovered.expectWaiting("phone")

	puppet, _ := phone.welcome("puppet")
	meet(phone, puppet)
	puppet.send(recovered, puppet.Enclose(&format.Letter{Purpose: format.Dismissal}, acts, nil))
	if recovered.expectWaiting("phone"); !recovered.Self().Paired() {
		t.Error("the recovered device is removed")
	}
}

func TestADeviceStillWaitsAfterItsSponsorIsRemoved(t *testing.T) {
	t.Parallel()
	for _, remover := range []string{"the recovered device", "a peer"} {
		t.Run(remover, func(t *testing.T) {
			v, d := newVault(t, 2)
			laptop, nas := d[0], d[1]
			recovered := laptop.recoveredFromBackup()
			tablet, _ := laptop.welcome("tablet")
			meet(laptop, tablet)
			tablet.put("bank")
			tablet.showsChain(recovered)
			if remover == "a peer" {
				nas.removes(laptop.ID())
			} else {
				recovered.removes(laptop.ID())
			}
			meet(recovered, nas)
			recovered.expectWaiting("tablet")

			refusing := recovered.reopened()
			refusing.removes(tablet.ID())
			refusing.expectWaiting()

			v.ok(recovered.Approve(tablet.ID()))
			recovered.commit()
			meet(recovered, tablet, nas)
			recovered.expectWaiting()
			recovered.expect("bank")
			nas.expect("bank")
		})
	}
}

func TestARemovedSponsorUnderANewNameDoesNotWait(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	laptop, old := d[0], d[0].ID()
	recovered := laptop.recoveredFromBackup()
	laptop.keys = crypt.NewDevice(rand.Reader, "tablet")
	v.ok(laptop.Renew(laptop.keys, crypt.Wrapped{}, false))
	laptop.commit()
	laptop.showsChain(recovered)
	recovered.expectWaiting("tablet")
	recovered.removes(old)
	recovered.expectWaiting()
}

func TestThePaperKeyRemovesADeviceThatWaits(t *testing.T) {
	t.Parallel()
	v, d := newVault(t, 1)
	recovered := d[0].recoveredFromBackup()
	tablet, _ := d[0].welcome("tablet")
	meet(d[0], tablet)
	tablet.showsChain(recovered)
	if _, err := recovered.Overrule(crypt.NewDevice(rand.Reader, "wrong"), tablet.ID()); !errors.Is(err, past.ErrPaperKey) {
		t.Fatalf("with another key: %v", err)
	}
	recovered.commit()
	recovered.expectWaiting("tablet")
	back, err := recovered.Overrule(v.paper, tablet.ID())
	v.ok(err)
	recovered.commit()
	tablet.showsChain(recovered)
	if recovered.expectWaiting(); len(back) > 0 || recovered.peer(tablet) != nil {
		t.Errorf("%d devices are back, and the tablet's peer is %v", len(back), recovered.peer(tablet))
	}
}
