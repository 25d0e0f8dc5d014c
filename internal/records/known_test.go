package records

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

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
