package records_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// twinned returns two devices that have each created "new", and have not met.
func twinned(t *testing.T) (a, b *recordstest.Device) {
	a, b = recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Set("new", "password", "from a")
	a.Set("new", "url", "a.example")
	b.Set("new", "password", "from b")
	return a, b
}

func TestRecordsMadeUnderOneNameAndRenamedStayApart(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		devices := []*recordstest.Device{recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2), recordstest.NewDevice(t, 3)}
		logins := rapid.IntRange(2, 12).Draw(t, "logins")
		for i := range logins {
			d, scratch := recordstest.Pick(t, devices), recordstest.SomePath.Draw(t, "scratch")
			d.Set(scratch, "password", fmt.Sprint(i))
			d.Move(scratch, fmt.Sprint("login", i))
			if rapid.Bool().Draw(t, "meet") {
				d.Receive(recordstest.Pick(t, devices).Batches...)
			}
		}
		recordstest.Meet(devices...)
		// On the way, a device may well show two of them as one.
		late := recordstest.NewDevice(t, 4)
		late.Receive(rapid.Permutation(devices[0].Batches).Draw(t, "order")...)
		for _, d := range append(devices, late) {
			for i := range logins {
				d.Want(fmt.Sprint("login", i), "password", fmt.Sprint(i))
			}
			d.WantCounts(logins, 0, 0)
		}
	})
}

func TestTwinThatLeavesTakesOnlyItsOwnValues(t *testing.T) {
	for name, leave := range map[string]func(*recordstest.Device){
		"move":   func(d *recordstest.Device) { d.Move("new", "bank") },
		"delete": func(d *recordstest.Device) { d.Remove("new") },
		"purge":  func(d *recordstest.Device) { d.Purge("new") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twinned(t)
			b.Receive(a.Batches...)
			b.WantCounts(1, 1, 0)
			leave(a)
			recordstest.Meet(a, b)
			b.Want("new", "password", "from b")
			recordstest.Equal(t, "conflicts", len(b.Conflicts()), 0)
		})
	}
}

func TestTwinsThatWereEditedAsOneStayOne(t *testing.T) {
	a, b := twinned(t)
	recordstest.Meet(a, b)
	b.Set("new", "password", "agreed")
	b.Compact()
	b.Move("new", "bank")
	recordstest.Meet(a, b)
	for _, d := range []*recordstest.Device{a, b} {
		d.Want("bank", "password", "agreed", "url", "a.example")
		d.WantCounts(1, 0, 0)
		recordstest.Equal(t, "listed", recordstest.Paths(d.List(true)), []string{"bank"})
	}
	b.Purge("bank")
	recordstest.Meet(a, b)
	snapshot, _ := a.Snapshot()
	for _, secret := range []string{"from a", "from b", "agreed", "a.example"} {
		recordstest.Equal(t, secret+" in the snapshot", bytes.Contains(snapshot, []byte(secret)), false)
	}
}

func TestSavingAnOldVersionSparesATwinThatHasLeft(t *testing.T) {
	a, b := twinned(t)
	c := recordstest.NewDevice(t, 3)
	c.Receive(append(a.Batches, b.Batches...)...)
	opened := recordstest.Must(c.Get("new"))
	a.Move("new", "bank")
	b.Move("new", "shop")
	recordstest.Meet(a, b, c)
	c.Save(edit.Put(c.State, c.Now, c.Random, edit.Change{Path: "new", Set: map[string]string{"password": "typed"}, Base: opened.Version}))
	got := [2]string{recordstest.Must(c.Get("bank")).Fields["password"], recordstest.Must(c.Get("shop")).Fields["password"]}
	if got != [2]string{"typed", "from b"} && got != [2]string{"from a", "typed"} {
		t.Fatalf("the passwords are %q", got)
	}
	c.WantCounts(2, 0, 0)
}

// Earlier releases derived the whole of a record's ID from its path. This is their record "a", with k = v.
const earlierBody = "0100000000000000000000000000000000002eaaf1c809275a81f90001d00f0004" +
	"000001630800000000000003e8000002666b0176000001700161000001730165"

func TestRecordOfAnEarlierReleaseIsATwinToo(t *testing.T) {
	earlier := records.Batch{Body: recordstest.Must(hex.DecodeString(earlierBody))}
	recordstest.Equal(t, "digest", recordstest.Load(t, []records.Batch{earlier}).LiveDigest().String(),
		"9ead4e7c7b6b3fd617181d2e9d6c8df2a879c7ce2a976688872de910d20e8e4f")
	a := recordstest.NewDevice(t, 1)
	a.Set("a", "k", "other")
	a.Receive(earlier)
	a.WantCounts(1, 1, 0)
}
