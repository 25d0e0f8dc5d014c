package records

import (
	"fmt"
	"slices"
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

func TestAcceptedSalvageSparesAValueThatItNeverReplaced(t *testing.T) {
	a, thief := pairOf(t)
	c := newDevice(t, 3)
	meet(a, c)
	c.set("bank", "password", "concurrent")
	for i := range HistoryDepth + 2 {
		thief.set("bank", "password", fmt.Sprint(i))
	}
	a.receive(c.batches...)
	thief.receive(c.batches...)
	// The thief's purge of the other value leaves a snapshot that looks as if his own had replaced it.
	thief.save(thief.draft(thief.now, thief.random, func(e *editor) error {
		other := c.batches[1].decode(new([]byte))[0]
		e.emitPurge(other.header().record, other.header().clock, []changeID{other.id})
		return nil
	}))
	thief.compact()
	a.Salvage(thief.State, everything, func(o Origin) bool { return o.Author == thief.id })
	a.accept(a.Held()...)
	var wrong error
	if !liveValues(a.State)[[3]string{"bank", "password", "concurrent"}] {
		equal(t, "it is in the history", slices.Contains(texts(must(a.History("bank"))), "concurrent"), true)
		wrong = fmt.Errorf("the values are %v", liveValues(a.State))
	}
	knownbug.Shows(t, "L4-salvaged-value-with-a-broken-line", wrong)
}
