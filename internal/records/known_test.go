package records

import (
	"errors"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestChangeAppliesOnceAnyOfThreeHeldRevisionsDoes(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "password", "new")
	late := b.batches[1]
	batches, last := []Batch{a.batches[0], late}, newDevice(t, 4)
	for _, heir := range []*device{newDevice(t, 3), last} {
		heir.receive(a.batches...)
		heir.handOver(Copying{}, late)
		batches = append(batches, heir.batches[1])
	}
	for i := range batches[1:] {
		batches[1+i].Held = true
	}
	base := checkpoint(t, batches)
	base.Lifted = func(o Origin) bool { return o.Author == last.id }
	a.State = load(t, nil, base)
	var wrong error
	if got := must(a.Get("bank")); got.Fields["password"] != "new" {
		equal(t, "it is held, and reads warn", got.Held, []string{"password"})
		wrong = fmt.Errorf("the password is %q", got.Fields["password"])
	}
	knownbug.Shows(t, "L4-third-held-copy", wrong)
}

func TestEditAfterAKeptGuessSparesAValueThatItNeverSaw(t *testing.T) {
	a, thief := pairOf(t)
	b, c := newDevice(t, 3), newDevice(t, 4)
	meet(a, b)
	b.set("bank", "password", "concurrent")
	thief.set("bank", "password", "first")
	c.receive(thief.batches...)
	c.set("bank", "password", "second")
	thief.receive(b.batches...)
	thief.purge("bank")
	meet(thief, c)
	c.compact()
	a.receive(b.batches...)
	a.Salvage(c.State, everything, func(o Origin) bool { return o.Author == thief.id || o.Author == c.id })
	snapshot, _ := a.Snapshot()
	a.State = load(t, nil, Base{Snapshot: snapshot})
	a.want("bank", "password", "concurrent")
	c.set("bank", "password", "third")
	a.receive(c.batches[len(c.batches)-1])
	var wrong error
	if !liveValues(a.State)[[3]string{"bank", "password", "concurrent"}] {
		wrong = errors.New("the concurrent password is not current")
	}
	knownbug.Shows(t, "L4-a-kept-guess-ends-a-concurrent-value", wrong)
}
