package records_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestAChangeAppliesOnceAnyOfItsHeldRevisionsDoes(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("bank", "password", "new")
	late := b.Batches[1]
	batches := []records.Batch{a.Batches[0], late}
	for i := range 4 {
		heir := recordstest.NewDevice(t, byte(3+i))
		heir.Receive(a.Batches...)
		heir.HandOver(edit.HowToCopy{}, late)
		batches = append(batches, heir.Batches[1])
	}
	for i := range batches[1:] {
		batches[1+i].Held = true
	}
	// The second checkpoint has the first three sources only from the first.
	base := recordstest.Checkpoint(t, batches, recordstest.Checkpoint(t, batches[:4]))
	recordstest.Equal(t, "held", recordstest.Must(recordstest.Load(t, nil, base).Get("bank")).Held, []string{"password"})
	for _, lifted := range batches[1:] {
		base.Lifted = func(o records.Origin) bool { return o == lifted.Origin }
		got := recordstest.Must(recordstest.Load(t, nil, base).Get("bank"))
		recordstest.Equal(t, "password", got.Fields["password"], "new")
		recordstest.Equal(t, "held", len(got.Held), 0)
	}
}

// Each held value that a read looks at allocates, so allocations count them.
func TestAReadDoesNotLookAtTheHeldValuesOfOtherRecords(t *testing.T) {
	allocations := func(others int) float64 {
		laptop, phone := recordstest.Pair(t)
		seq := phone.Seq
		for i := range others {
			phone.Set(fmt.Sprint("other", i), "password", "late")
		}
		phone.Set("site", "password", "late")
		recordstest.Meet(laptop, phone)
		laptop.Hold(phone, seq)
		recordstest.Equal(t, "held", recordstest.Must(laptop.Get("site")).Held, []string{"password"})
		return testing.AllocsPerRun(10, func() {
			recordstest.Must(laptop.Get("site"))
			laptop.HeldAt("absent")
		})
	}
	recordstest.Equal(t, "allocations beside 500 held records", allocations(500), allocations(1))
}

func TestAHeldRemovalDoesNotNameWhatHasBeenPurged(t *testing.T) {
	laptop, phone := recordstest.Pair(t)
	laptop.Save(edit.Attach(laptop.State, laptop.Now, laptop.Random, "site", "diagnosis", recordstest.ChunkStore{}.Seal(laptop, []byte("123"))))
	recordstest.Meet(laptop, phone)
	seq := phone.Seq
	phone.Save(edit.Detach(phone.State, phone.Now, phone.Random, "site", "diagnosis"))
	before := recordstest.NewDevice(t, 3)
	before.Receive(laptop.Batches...)
	laptop.Purge("site")
	for d, want := range map[*recordstest.Device]int{before: 1, laptop: 0} {
		d.Receive(phone.Batches...)
		d.Hold(phone, seq)
		recordstest.Equal(t, "held", len(d.Held()), want)
	}
}

func TestAHeldRemovalOfAPurgedValueDoesNotTurnAgainstTheNextOne(t *testing.T) {
	laptop, phone := recordstest.Pair(t)
	put := func(d *recordstest.Device, c edit.Change) {
		c.Path = "site"
		d.Save(edit.Put(d.State, d.Now, d.Random, c))
	}
	put(laptop, edit.Change{Set: map[string]string{"password": "old"}})
	desk := recordstest.NewDevice(t, 3)
	recordstest.Meet(laptop, phone)
	desk.Receive(laptop.Batches...)
	seq := phone.Seq
	put(phone, edit.Change{Unset: []string{"password"}})
	put(desk, edit.Change{Set: map[string]string{"note": "outlives the purge"}})
	laptop.Purge("site")
	laptop.Receive(desk.Batches...)
	laptop.Receive(phone.Batches...)
	laptop.Hold(phone, seq)
	for _, value := range []string{"new", "newer"} {
		put(laptop, edit.Change{Set: map[string]string{"password": value}})
		recordstest.Equal(t, "held", len(laptop.Held()), 0)
	}
}
