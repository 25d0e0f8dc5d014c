package records

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// Salvaging has to guess a parent here. A wrong guess makes a concurrent password an old one, but must not erase it.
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
	if !slices.ContainsFunc(must(a.History("bank")), func(v Value) bool { return v.Value == "concurrent" }) {
		t.Error("the concurrent password is lost")
	}
	var wrong error
	if !liveValues(a.State)[[3]string{"bank", "password", "concurrent"}] {
		wrong = errors.New("the concurrent password is not current")
	}
	knownbug.Shows(t, "L4-a-kept-guess-ends-a-concurrent-value", wrong)
}
