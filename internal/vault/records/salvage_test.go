package records_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestAcceptedSalvageSparesAValueThatItNeverReplaced(t *testing.T) {
	a, thief := recordstest.PairOf(t)
	c := recordstest.NewDevice(t, 3)
	recordstest.Meet(a, c)
	c.Set("bank", "password", "concurrent")
	for i := range records.FormerDepth + 2 {
		thief.Set("bank", "password", fmt.Sprint(i))
	}
	a.Receive(c.Batches...)
	thief.Receive(c.Batches...)
	// The thief's purge of the other value leaves a snapshot that looks as if his own had replaced it.
	thief.Save(edit.Draft(thief.State, thief.Now, thief.Random, func(e *edit.Editor) error {
		other := c.Batches[1].Decode(new([]byte))[0]
		e.EmitPurge(other.Header().Record, []codec.ChangeID{other.ID()})
		return nil
	}))
	thief.CompactShallow()
	a.Salvage(thief.State, recordstest.Everything, func(o records.Origin) bool { return o.Author == thief.ID })
	snapshot, _ := a.Snapshot()
	a.State = recordstest.Load(t, nil, records.Base{Snapshot: snapshot})
	a.Accept(a.Held()...)
	a.Want("bank", "password", fmt.Sprint(records.FormerDepth+1))
	recordstest.Equal(t, "the other value is current", recordstest.LiveValues(a.State)[[3]string{"bank", "password", "concurrent"}], true)
	recordstest.Equal(t, "conflicts", recordstest.Must(a.Get("bank")).Conflicts, []string{"password"})
}

// The value is replaced only once it has been salvaged. Had that come first, the old record's purge would spare it too.
func TestSalvagedValueOfARecordMadeAnewSparesTheFirstRecord(t *testing.T) {
	a, thief := recordstest.PairOf(t)
	a.Set("bank", "password", "first record")
	thief.Receive(a.Batches...)
	thief.Purge("bank")
	thief.Compact() // This frees the family, so the new record is a twin of the first.
	for i := range records.FormerDepth + 3 {
		thief.Set("bank", "password", fmt.Sprint(i))
	}
	last := thief.Batches[len(thief.Batches)-1]
	thief.CompactShallow()
	// The snapshot has forgotten the oldest values, so the line of the last one breaks.
	a.Salvage(thief.State, recordstest.Everything, func(o records.Origin) bool { return o == last.Origin })
	thief.Set("bank", "password", "later")
	a.Receive(thief.Batches[len(thief.Batches)-1])
	recordstest.Equal(t, "the first record's value is current", recordstest.LiveValues(a.State)[[3]string{"bank", "password", "first record"}], true)
	thief.Purge("bank")
	a.Receive(thief.Newest())
	recordstest.Equal(t, "it outlives the second record's purge", recordstest.LiveValues(a.State)[[3]string{"bank", "password", "first record"}], true)
}
