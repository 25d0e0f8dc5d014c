package edit_test

import (
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun/property"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestHeldCopyIsPutDownToItsAuthor(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("bank", "password", "late")
	a.HandOver(edit.HowToCopy{Hold: true}, b.Batches...)
	a.Compact()
	a.Want("bank", "password", "old")
	recordstest.Equal(t, "held", recordstest.Texts(a.Held()), []string{"late"})
	recordstest.Equal(t, "writer", a.Held()[0].Writer, b.ID)
	recordstest.Equal(t, "held fields", recordstest.Must(a.Get("bank")).Held, []string{"password"})
}

func TestAppliedCopyIsPutDownToItsSigner(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("bank", "password", "new")
	a.HandOver(edit.HowToCopy{}, b.Batches...)
	recordstest.Equal(t, "writer", recordstest.Must(a.History("bank"))[0].Writer, a.ID)
}

func TestCopyDoesNotOutliveThePurgeOfItsOriginal(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("mail", "password", "secret")
	a.HandOver(edit.HowToCopy{}, b.Batches...)
	b.Purge("mail")
	purged := recordstest.Checkpoint(t, b.Batches)
	for name, s := range map[string]*records.State{
		"as a body":     recordstest.Load(t, recordstest.Above(a.Batches, purged), purged),
		"in a snapshot": recordstest.Load(t, nil, purged, recordstest.Checkpoint(t, a.Batches)),
	} {
		recordstest.Equal(t, name, s.Paths(true), []string{"bank"})
	}
}

func TestOriginalDoesNotOutliveThePurgeOfItsCopy(t *testing.T) {
	for _, bare := range []bool{false, true} {
		a, b := recordstest.PairOf(t)
		b.Set("mail", "password", "secret")
		if bare {
			a.HandOver(edit.HowToCopy{}, b.Bare()...)
		} else {
			a.HandOver(edit.HowToCopy{}, b.Batches...)
		}
		a.Purge("mail")
		purged := recordstest.Checkpoint(t, a.Batches)
		recordstest.Equal(t, "records", recordstest.Load(t, recordstest.Above(b.Batches, purged), purged).Paths(true), []string{"bank"})
	}
}

func TestBareCopyCannotTakeAnotherChangesPlace(t *testing.T) {
	a, thief := recordstest.PairOf(t)
	a.Set("bank", "password", "good")
	thief.Set("bank", "password", "evil")
	genuine, forged := a.Batches[1], thief.Bare()[1]
	if forged.Author != thief.ID {
		t.Fatal("the test has picked the record's creation")
	}
	copy(forged.Body[codec.BodyStart+1:], genuine.Decode(new([]byte))[0].ID().Bytes())

	for _, order := range [][]records.Batch{{a.Batches[0], forged, genuine}, {a.Batches[0], genuine, forged}} {
		recordstest.Equal(t, "value", recordstest.Must(recordstest.Load(t, order).Get("bank")).Fields["password"], "good")
	}
	s := recordstest.Load(t, []records.Batch{a.Batches[0], forged})
	s.Apply(genuine)
	recordstest.Equal(t, "unordered", s.Unordered(), true)

	// A removed device's copy may get into a snapshot before the change that it imitates.
	forged.Held = true
	early := recordstest.Checkpoint(t, []records.Batch{a.Batches[0], forged})
	recordstest.Equal(t, "value", recordstest.Must(recordstest.Load(t, []records.Batch{genuine}, early).Get("bank")).Fields["password"], "good")
}

func TestAcceptKeepsANewerValue(t *testing.T) {
	a, b := recordstest.PairOf(t)
	for _, value := range []string{"late", "later"} {
		b.Set("bank", "password", value)
	}
	a.Now += 60_000
	a.Set("bank", "password", "newest")
	a.HandOver(edit.HowToCopy{Hold: true}, b.Batches...)
	a.Accept(a.Held()...)
	a.Want("bank", "password", "newest")
	recordstest.Equal(t, "conflict", recordstest.Texts(a.Conflicts()[0].Values), []string{"newest", "later"})
	a.WantCounts(1, 1, 0)
}

func TestAcceptOneAtATime(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Set("bank", "password", "late")
	b.Set("bank", "password", "later")
	a.HandOver(edit.HowToCopy{Hold: true}, b.Batches...)
	a.Accept(a.Held()[1])
	a.Want("bank", "password", "late")
	a.Accept(a.Held()...)
	a.Want("bank", "password", "later")
	a.WantCounts(1, 0, 0)
}

func TestAHandedOverPurgeStaysHeld(t *testing.T) {
	a, b := recordstest.PairOf(t)
	b.Purge("bank")
	a.Set("bank", "note", "newer")
	a.HandOver(edit.HowToCopy{Hold: true}, b.Batches...)
	a.AcceptAllHeld()
	a.Want("bank", "password", "old", "note", "newer")
	a.WantCounts(1, 0, 1)
}

func TestAcceptRefusesAValueThatIsNotHeld(t *testing.T) {
	a, _ := recordstest.PairOf(t)
	if _, err := edit.Accept(a.State, a.Now, a.Random, recordstest.IDsOf(recordstest.Must(a.History("bank")))...); err == nil {
		t.Error("accepted")
	}
}

// However a store's edits come back, the owner ends with what syncing them would have given.
func TestHandingOverIsLikeSyncing(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		a, b := recordstest.PairOf(t)
		serial := 0
		for range rapid.IntRange(1, 12).Draw(t, "edits") {
			d, path := rapid.SampledFrom([]*recordstest.Device{a, b}).Draw(t, "device"), rapid.SampledFrom([]string{"bank", "mail"}).Draw(t, "path")
			serial++
			d.Set(path, rapid.SampledFrom([]string{"password", "note"}).Draw(t, "field"), string(rune('a'+serial)))
		}
		synced := recordstest.Load(t, append(b.Batches[1:len(b.Batches):len(b.Batches)], a.Batches...))
		brought := b.Batches
		if rapid.Bool().Draw(t, "from a snapshot") {
			b.Compact()
			brought = b.BareWithPast()
		}
		hold := rapid.Bool().Draw(t, "held")
		if a.HandOver(edit.HowToCopy{Hold: hold}, brought...); hold {
			a.Accept(a.Held()...)
		}
		recordstest.Equal(t, "values", recordstest.LiveValues(a.State), recordstest.LiveValues(synced))
		recordstest.Equal(t, "held", len(a.Held()), 0)
	})
}

func FuzzBareBody(f *testing.F) {
	a, _ := recordstest.PairOf(f)
	a.Set("bank", "password", "new")
	for _, b := range a.Bare() {
		f.Add(b.Body, false)
	}
	f.Fuzz(func(t *testing.T, body []byte, held bool) {
		d, _ := recordstest.PairOf(t)
		d.Receive(records.Batch{Origin: records.Origin{Author: format.DeviceID{9}, Seq: 1}, Held: held, Original: format.Ref{Seq: 1}, Body: body})
		d.HandOver(edit.HowToCopy{Hold: held}, d.Bare()...)
		if draft, err := edit.Accept(d.State, d.Now, d.Random, recordstest.IDsOf(d.Held())...); err == nil {
			d.Save(draft, nil)
		}
		before := d.LiveDigest()
		d.Compact()
		recordstest.Equal(t, "digest after a snapshot", d.LiveDigest(), before)
	})
}
