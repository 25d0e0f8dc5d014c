package records

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func (d *device) move(from, to string) { d.save(d.Move(d.now, d.random, from, to)) }

// twinned returns two devices that have each created "new", and have not met.
func twinned(t *testing.T) (a, b *device) {
	a, b = newDevice(t, 1), newDevice(t, 2)
	a.set("new", "password", "from a")
	a.set("new", "url", "a.example")
	b.set("new", "password", "from b")
	return a, b
}

func TestRecordsMadeUnderOneNameAndRenamedStayApart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		devices := []*device{newDevice(t, 1), newDevice(t, 2), newDevice(t, 3)}
		logins := rapid.IntRange(2, 12).Draw(t, "logins")
		for i := range logins {
			d, scratch := pick(t, devices), somePath.Draw(t, "scratch")
			d.set(scratch, "password", fmt.Sprint(i))
			d.move(scratch, fmt.Sprint("login", i))
			if rapid.Bool().Draw(t, "meet") {
				d.receive(pick(t, devices).batches...)
			}
		}
		meet(devices...)
		// On the way, a device may well show two of them as one.
		late := newDevice(t, 4)
		late.receive(rapid.Permutation(devices[0].batches).Draw(t, "order")...)
		for _, d := range append(devices, late) {
			for i := range logins {
				d.want(fmt.Sprint("login", i), "password", fmt.Sprint(i))
			}
			d.wantCounts(logins, 0, 0)
		}
	})
}

func TestTwinThatLeavesTakesOnlyItsOwnValues(t *testing.T) {
	for name, leave := range map[string]func(*device){
		"move":   func(d *device) { d.move("new", "bank") },
		"delete": func(d *device) { d.remove("new") },
		"purge":  func(d *device) { d.purge("new") },
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twinned(t)
			b.receive(a.batches...)
			b.wantCounts(1, 1, 0)
			leave(a)
			meet(a, b)
			b.want("new", "password", "from b")
			equal(t, "conflicts", len(b.Conflicts()), 0)
		})
	}
}

func TestTwinsThatWereEditedAsOneStayOne(t *testing.T) {
	a, b := twinned(t)
	meet(a, b)
	b.set("new", "password", "agreed")
	b.compact()
	b.move("new", "bank")
	meet(a, b)
	for _, d := range []*device{a, b} {
		d.want("bank", "password", "agreed", "url", "a.example")
		d.wantCounts(1, 0, 0)
		equal(t, "listed", paths(d.List(true)), []string{"bank"})
	}
	b.purge("bank")
	meet(a, b)
	snapshot, _ := a.Snapshot()
	for _, secret := range []string{"from a", "from b", "agreed", "a.example"} {
		equal(t, secret+" in the snapshot", bytes.Contains(snapshot, []byte(secret)), false)
	}
}

func TestSavingAnOldVersionSparesATwinThatHasLeft(t *testing.T) {
	a, b := twinned(t)
	c := newDevice(t, 3)
	c.receive(append(a.batches, b.batches...)...)
	opened := must(c.Get("new"))
	a.move("new", "bank")
	b.move("new", "shop")
	meet(a, b, c)
	c.save(c.Put(c.now, c.random, Change{Path: "new", Set: map[string]string{"password": "typed"}, Base: opened.Version}))
	got := [2]string{must(c.Get("bank")).Fields["password"], must(c.Get("shop")).Fields["password"]}
	if got != [2]string{"typed", "from b"} && got != [2]string{"from a", "typed"} {
		t.Fatalf("the passwords are %q", got)
	}
	c.wantCounts(2, 0, 0)
}

// Earlier releases derived the whole of a record's ID from its path. This is their record "a", with k = v.
const earlierBody = "0100000000000000000000000000000000002eaaf1c809275a81f90001d00f0004" +
	"000001630800000000000003e8000002666b0176000001700161000001730165"

func TestRecordOfAnEarlierReleaseIsATwinToo(t *testing.T) {
	earlier := Batch{Body: must(hex.DecodeString(earlierBody))}
	equal(t, "digest", load(t, []Batch{earlier}).LiveDigest().String(),
		"9ead4e7c7b6b3fd617181d2e9d6c8df2a879c7ce2a976688872de910d20e8e4f")
	a := newDevice(t, 1)
	a.set("a", "k", "other")
	a.receive(earlier)
	a.wantCounts(1, 1, 0)
}
