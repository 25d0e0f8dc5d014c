package replica_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

// removeFromADrawer has a tablet that is far behind remove the laptop. That suspends a phone with an edit under the
// laptop's checkpoint, to which the locked nas has erased. purge must purge "leaked", and leave the laptop a checkpoint.
func removeFromADrawer(t *testing.T, purge func(laptop, phone *replicatest.Device)) (tablet, nas *replicatest.Device) {
	return removeFromADrawerAfter(t, nil, nil, purge)
}

// removeFromADrawerAfter also takes what happens just before and just after all three last meet.
func removeFromADrawerAfter(t *testing.T, first, apart func(laptop, tablet *replicatest.Device), purge func(laptop, phone *replicatest.Device)) (tablet, nas *replicatest.Device) {
	v, all := replicatest.NewVault(t, 3)
	laptop, nas, tablet := all[0], all[1], all[2]
	laptop.Put("leaked")
	laptop.Put("mail")
	if first != nil {
		first(laptop, tablet)
	}
	replicatest.Meet(all...)
	if apart != nil {
		apart(laptop, tablet)
	}
	nas.Lock()
	phone, _ := laptop.Invite("phone")
	replicatest.Meet(laptop, phone, nas)
	replicatest.Meet(laptop, phone, nas)
	phone.Put("shop")
	replicatest.Meet(laptop, phone, nas)
	purge(laptop, phone)
	waitWith(laptop, nas)
	if nas.Attic.Lasts() == 0 {
		t.Fatal("the nas has not erased")
	}
	tablet.Put("wallet")
	v.OK(tablet.RemoveAsEarlier(laptop.ID()))
	tablet.Step()
	nas.HearsRemovals(tablet)
	tablet.Peer(nas).Asks = false // An earlier release erases without asking.
	v.OK(nas.KeepAsEarlier(laptop.ID()))
	nas.Step()
	for range 4 {
		replicatest.Meet(tablet, nas)
		tablet.Upkeep(false)
		tablet.Background.WriteCheckpoint()
		tablet.Step()
	}
	return tablet, nas
}

// heldAt returns what is held against a record.
func heldAt(d *replicatest.Device, path string) []records.Value {
	state, err := d.Records()
	d.World.OK(err)
	return slices.DeleteFunc(state.Held(), func(v records.Value) bool { return v.Path != path })
}

func TestAPurgeThatMayHaveBeenGivenUpIsHeldAsADelete(t *testing.T) {
	t.Parallel()
	tablet, nas := removeFromADrawer(t, func(laptop, _ *replicatest.Device) {
		laptop.Purge("leaked")
		laptop.World.OK(laptop.WriteCheckpointOverParts())
	})
	nas.Unlock(nas.Keys.Author)
	replicatest.Meet(tablet, nas)
	for _, d := range []*replicatest.Device{tablet, nas} {
		d.Expect("leaked", "mail", "wallet")
		if held := heldAt(d, "leaked"); len(held) != 1 || held[0].Value != "deleted" || len(heldAt(d, "mail"))+len(heldAt(d, "wallet")) > 0 {
			t.Errorf("%+v is held against the purged record, or something against another", held)
		}
	}
}

func TestAPurgeThatItsInvalidatedCheckpointTellsOfIsRepeated(t *testing.T) {
	t.Parallel()
	tablet, nas := removeFromADrawer(t, func(laptop, _ *replicatest.Device) {
		laptop.Purge("leaked")
		laptop.Background.WriteCheckpoint()
		laptop.Put("junk")
		laptop.Purge("junk")
		laptop.Background.WriteCheckpoint()
	})
	nas.Unlock(nas.Keys.Author)
	replicatest.Meet(tablet, nas)
	for _, d := range []*replicatest.Device{tablet, nas} {
		if d.Expect("mail", "wallet"); len(heldAt(d, "leaked")) > 0 {
			t.Errorf("%+v is held", heldAt(d, "leaked"))
		}
	}
}

func TestASuspendedDevicesPurgeIsNotRepeated(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawer(t, func(laptop, phone *replicatest.Device) {
		phone.Purge("leaked")
		replicatest.Meet(laptop, phone)
		laptop.Put("junk")
		laptop.Purge("junk")
		laptop.Background.WriteCheckpoint()
	})
	tablet.Expect("leaked", "mail", "wallet")
}

func TestASuspendedDeviceCannotPutItsPurgeDownToAnother(t *testing.T) {
	t.Parallel()
	tablet, _ := removeFromADrawer(t, func(laptop, phone *replicatest.Device) {
		laptop.Put("later")
		replicatest.Meet(laptop, phone)
		phone.Purge("leaked")
		phone.World.OK(phone.WriteCheckpointBlaming(phone.Graph().Tips(laptop.ID())[0]))
		phone.Step()
		replicatest.Meet(laptop, phone)
	})
	tablet.Expect("leaked", "mail", "wallet")
}

func TestAHeldDeleteIsListedUnderWhoeverMayHavePurged(t *testing.T) {
	t.Parallel()
	for name, purge := range map[string]func(laptop, phone *replicatest.Device) *replicatest.Device{
		"the author of a checkpoint that tells nothing": func(laptop, _ *replicatest.Device) *replicatest.Device {
			laptop.Purge("leaked")
			laptop.World.OK(laptop.WriteCheckpointOverParts())
			return laptop
		},
		"the suspended device that a checkpoint tells of": func(laptop, phone *replicatest.Device) *replicatest.Device {
			phone.Purge("leaked")
			replicatest.Meet(laptop, phone)
			laptop.Put("junk")
			laptop.Purge("junk")
			laptop.Background.WriteCheckpoint()
			return phone
		},
	} {
		t.Run(name, func(t *testing.T) {
			var suspect format.DeviceID
			tablet, _ := removeFromADrawer(t, func(laptop, phone *replicatest.Device) { suspect = purge(laptop, phone).ID() })
			if held := heldAt(tablet, "leaked"); len(held) != 1 || held[0].Writer != suspect {
				t.Errorf("%+v is held, want one delete under %v", held, suspect)
			}
		})
	}
}
