package records

import (
	"fmt"
	"testing"
)

func TestAChangeAppliesOnceAnyOfItsHeldRevisionsDoes(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "password", "new")
	late := b.batches[1]
	batches := []Batch{a.batches[0], late}
	for i := range 4 {
		heir := newDevice(t, byte(3+i))
		heir.receive(a.batches...)
		heir.handOver(Copying{}, late)
		batches = append(batches, heir.batches[1])
	}
	for i := range batches[1:] {
		batches[1+i].Held = true
	}
	// The second checkpoint has the first three sources only from the first.
	base := checkpoint(t, batches, checkpoint(t, batches[:4]))
	equal(t, "held", must(load(t, nil, base).Get("bank")).Held, []string{"password"})
	for _, lifted := range batches[1:] {
		base.Lifted = func(o Origin) bool { return o == lifted.Origin }
		got := must(load(t, nil, base).Get("bank"))
		equal(t, "password", got.Fields["password"], "new")
		equal(t, "held", len(got.Held), 0)
	}
}

// Each held value that a read looks at allocates, so allocations count them.
func TestAReadDoesNotLookAtTheHeldValuesOfOtherRecords(t *testing.T) {
	allocations := func(others int) float64 {
		laptop, phone := pair(t)
		seq := phone.seq
		for i := range others {
			phone.set(fmt.Sprint("other", i), "password", "late")
		}
		phone.set("site", "password", "late")
		meet(laptop, phone)
		laptop.hold(phone, seq)
		equal(t, "held", must(laptop.Get("site")).Held, []string{"password"})
		return testing.AllocsPerRun(10, func() {
			must(laptop.Get("site"))
			laptop.HeldAt("absent")
		})
	}
	equal(t, "allocations beside 500 held records", allocations(500), allocations(1))
}

func TestAHeldRemovalDoesNotNameWhatHasBeenPurged(t *testing.T) {
	laptop, phone := pair(t)
	laptop.save(laptop.Attach(laptop.now, laptop.random, "site", "diagnosis", chunkStore{}.seal(laptop, []byte("123"))))
	meet(laptop, phone)
	seq := phone.seq
	phone.save(phone.Detach(phone.now, phone.random, "site", "diagnosis"))
	before := newDevice(t, 3)
	before.receive(laptop.batches...)
	laptop.purge("site")
	for d, want := range map[*device]int{before: 1, laptop: 0} {
		d.receive(phone.batches...)
		d.hold(phone, seq)
		equal(t, "held", len(d.Held()), want)
	}
}
