package records

import (
	"fmt"
	"testing"
)

func TestAcceptedSalvageSparesAValueThatItNeverReplaced(t *testing.T) {
	a, thief := pairOf(t)
	c := newDevice(t, 3)
	meet(a, c)
	c.set("bank", "password", "concurrent")
	for i := range FormerDepth + 2 {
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
	thief.compactShallow()
	a.Salvage(thief.State, everything, func(o Origin) bool { return o.Author == thief.id })
	snapshot, _ := a.Snapshot()
	a.State = load(t, nil, Base{Snapshot: snapshot})
	a.accept(a.Held()...)
	a.want("bank", "password", fmt.Sprint(FormerDepth+1))
	equal(t, "the other value is current", liveValues(a.State)[[3]string{"bank", "password", "concurrent"}], true)
	equal(t, "conflicts", must(a.Get("bank")).Conflicts, []string{"password"})
}

// The value is replaced only once it has been salvaged. Had that come first, the old record's purge would spare it too.
func TestSalvagedValueOfARecordMadeAnewSparesTheFirstRecord(t *testing.T) {
	a, thief := pairOf(t)
	a.set("bank", "password", "first record")
	thief.receive(a.batches...)
	thief.purge("bank")
	thief.compact() // This frees the family, so the new record is a twin of the first.
	for i := range FormerDepth + 3 {
		thief.set("bank", "password", fmt.Sprint(i))
	}
	last := thief.batches[len(thief.batches)-1]
	thief.compactShallow()
	// The snapshot has forgotten the oldest values, so the line of the last one breaks.
	a.Salvage(thief.State, everything, func(o Origin) bool { return o == last.Origin })
	thief.set("bank", "password", "later")
	a.receive(thief.batches[len(thief.batches)-1])
	equal(t, "the first record's value is current", liveValues(a.State)[[3]string{"bank", "password", "first record"}], true)
	thief.purge("bank")
	a.receive(thief.newest())
	equal(t, "it outlives the second record's purge", liveValues(a.State)[[3]string{"bank", "password", "first record"}], true)
}
