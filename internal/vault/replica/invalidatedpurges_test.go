package replica_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
)

// removeFromADrawer has a tablet that is far behind remove the laptop. That suspends a phone with an edit under the
// laptop's checkpoint, to which the locked nas has erased. purge must purge "leaked", and leave the laptop a checkpoint.
func removeFromADrawer(t *testing.T, purge func(laptop, phone *device)) (tablet, nas *device) {
	return removeFromADrawerAfter(t, nil, nil, purge)
}

// removeFromADrawerAfter also takes what happens just before and just after all three last meet.
func removeFromADrawerAfter(t *testing.T, first, apart func(laptop, tablet *device), purge func(laptop, phone *device)) (tablet, nas *device) {
	v, all := newVault(t, 3)
	laptop, nas, tablet := all[0], all[1], all[2]
	laptop.put("leaked")
	laptop.put("mail")
	if first != nil {
		first(laptop, tablet)
	}
	meet(all...)
	if apart != nil {
		apart(laptop, tablet)
	}
	nas.Lock()
	phone, _ := laptop.welcome("phone")
	meet(laptop, phone, nas)
	meet(laptop, phone, nas)
	phone.put("shop")
	meet(laptop, phone, nas)
	purge(laptop, phone)
	laptop.waitWith(nas)
	if nas.Attic.Lasts() == 0 {
		t.Fatal("the nas has not erased")
	}
	tablet.put("wallet")
	v.ok(tablet.RemoveAsEarlier(laptop.ID()))
	tablet.commit()
	nas.hearsRemovals(tablet)
	v.ok(nas.KeepAsEarlier(laptop.ID()))
	nas.commit()
	for range 4 {
		meet(tablet, nas)
		tablet.Upkeep(false)
		tablet.Aside.WriteCheckpoint()
		tablet.commit()
	}
	return tablet, nas
}

// heldAt returns what is held against a record.
func (d *device) heldAt(path string) []records.Value {
	state, err := d.Records()
	d.vault.ok(err)
	return slices.DeleteFunc(state.Held(), func(v records.Value) bool { return v.Path != path })
}

func TestAPurgeThatMayHaveBeenGivenUpIsHeldAsADelete(t *testing.T) {
	t.Parallel()
	tablet, nas := removeFromADrawer(t, func(laptop, _ *device) {
		laptop.purge("leaked")
		laptop.vault.ok(laptop.WriteCheckpointOverParts())
	})
	nas.Unlock(nas.keys.Author)
	meet(tablet, nas)
	for _, d := range []*device{tablet, nas} {
		d.expect("leaked", "mail", "wallet")
		if held := d.heldAt("leaked"); len(held) != 1 || held[0].Value != "deleted" || len(d.heldAt("mail"))+len(d.heldAt("wallet")) > 0 {
			t.Errorf("%+v is held against the purged record, or something against another", held)
		}
	}
}

func TestAPurgeThatItsInvalidatedCheckpointTellsOfIsRepeated(t *testing.T) {
	t.Parallel()
	tablet, nas := removeFromADrawer(t, func(laptop, _ *device) {
		laptop.purge("leaked")
		laptop.Aside.WriteCheckpoint()
		laptop.put("junk")
		laptop.purge("junk")
		laptop.Aside.WriteCheckpoint()
	})
	nas.Unlock(nas.keys.Author)
	meet(tablet, nas)
	for _, d := range []*device{tablet, nas} {
		if d.expect("mail", "wallet"); len(d.heldAt("leaked")) > 0 {
			t.Errorf("%+v is held", d.heldAt("leaked"))
		}
	}
}

func TestASuspendedDevicesPurgeIsNotRepeated(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawer(t, func(laptop, phone *device) {
		phone.purge("leaked")
		meet(laptop, phone)
		laptop.put("junk")
		laptop.purge("junk")
		laptop.Aside.WriteCheckpoint()
	})
	tablet.expect("leaked", "mail", "wallet")
}

func TestASuspendedDeviceCannotPutItsPurgeDownToAnother(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawer(t, func(laptop, phone *device) {
		laptop.put("later")
		meet(laptop, phone)
		phone.purge("leaked")
		phone.vault.ok(phone.WriteCheckpointBlaming(phone.Graph().Tips(laptop.ID())[0]))
		phone.commit()
		meet(laptop, phone)
	})
	tablet.expect("leaked", "mail", "wallet")
}

func TestAHeldDeleteIsListedUnderWhoeverMayHavePurged(t *testing.T) {
	t.Parallel()
	for name, purge := range map[string]func(laptop, phone *device) *device{
		"the author of a checkpoint that tells nothing": func(laptop, _ *device) *device {
			laptop.purge("leaked")
			laptop.vault.ok(laptop.WriteCheckpointOverParts())
			return laptop
		},
		"the suspended device that a checkpoint tells of": func(laptop, phone *device) *device {
			phone.purge("leaked")
			meet(laptop, phone)
			laptop.put("junk")
			laptop.purge("junk")
			laptop.Aside.WriteCheckpoint()
			return phone
		},
	} {
		t.Run(name, func(t *testing.T) {
			var suspect format.DeviceID
			tablet, _ := removeFromADrawer(t, func(laptop, phone *device) { suspect = purge(laptop, phone).ID() })
			if held := tablet.heldAt("leaked"); len(held) != 1 || held[0].Writer != suspect {
				t.Errorf("%+v is held, want one delete under %v", held, suspect)
			}
		})
	}
}
