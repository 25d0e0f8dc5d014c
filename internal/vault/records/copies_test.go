package records

import (
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
)

func refOf(o Origin) format.Ref { return format.Ref{Author: o.Author, Seq: o.Seq, Hash: o.Rev} }

// handOver saves a copy of each batch, as a store that is paired again does.
func (d *device) handOver(how Copying, batches ...Batch) {
	for _, b := range batches {
		draft, _ := d.Copy(b.Body, how)
		before := len(d.batches)
		d.save(draft, nil)
		for i := before; i < len(d.batches); i++ {
			d.batches[i].Original = refOf(b.Origin)
		}
	}
	d.State = load(d.t, d.batches)
}

// copies drafts a copy of each batch.
func (s *State) copies(how Copying, batches ...Batch) (all Draft) {
	for _, b := range batches {
		draft, _ := s.Copy(b.Body, how)
		all.Bodies = append(all.Bodies, draft.Bodies...)
	}
	return all
}

func (d *device) accept(values ...Value) { d.save(d.Accept(d.now, d.random, idsOf(values)...)) }

// pairOf returns two devices that both have the record "bank".
func pairOf(t tester) (a, b *device) {
	a, b = newDevice(t, 1), newDevice(t, 2)
	a.set("bank", "password", "old")
	meet(a, b)
	return a, b
}

func TestHeldCopyIsPutDownToItsAuthor(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "password", "late")
	a.handOver(Copying{Hold: true}, b.batches...)
	a.compact()
	a.want("bank", "password", "old")
	equal(t, "held", texts(a.Held()), []string{"late"})
	equal(t, "writer", a.Held()[0].Writer, b.id)
	equal(t, "held fields", must(a.Get("bank")).Held, []string{"password"})
}

func TestAppliedCopyIsPutDownToItsSigner(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "password", "new")
	a.handOver(Copying{}, b.batches...)
	equal(t, "writer", must(a.History("bank"))[0].Writer, a.id)
}

func TestCopyDoesNotOutliveThePurgeOfItsOriginal(t *testing.T) {
	a, b := pairOf(t)
	b.set("mail", "password", "secret")
	a.handOver(Copying{}, b.batches...)
	b.purge("mail")
	purged := checkpoint(t, b.batches)
	for name, s := range map[string]*State{
		"as a body":     load(t, above(a.batches, purged), purged),
		"in a snapshot": load(t, nil, purged, checkpoint(t, a.batches)),
	} {
		equal(t, name, s.Paths(true), []string{"bank"})
	}
}

func TestOriginalDoesNotOutliveThePurgeOfItsCopy(t *testing.T) {
	for _, bare := range []bool{false, true} {
		a, b := pairOf(t)
		b.set("mail", "password", "secret")
		if bare {
			a.handOver(Copying{}, b.Bare()...)
		} else {
			a.handOver(Copying{}, b.batches...)
		}
		a.purge("mail")
		purged := checkpoint(t, a.batches)
		equal(t, "records", load(t, above(b.batches, purged), purged).Paths(true), []string{"bank"})
	}
}

func TestBareCopyCannotTakeAnotherChangesPlace(t *testing.T) {
	a, thief := pairOf(t)
	a.set("bank", "password", "good")
	thief.set("bank", "password", "evil")
	genuine, forged := a.batches[1], thief.Bare()[1]
	if forged.Author != thief.id {
		t.Fatal("the test has picked the record's creation")
	}
	copy(forged.Body[bodyStart+1:], genuine.decode(new([]byte))[0].id[:])

	for _, order := range [][]Batch{{a.batches[0], forged, genuine}, {a.batches[0], genuine, forged}} {
		equal(t, "value", must(load(t, order).Get("bank")).Fields["password"], "good")
	}
	s := load(t, []Batch{a.batches[0], forged})
	s.Apply(genuine)
	equal(t, "unordered", s.Unordered(), true)

	// A removed device's copy may get into a snapshot before the change that it imitates.
	forged.Held = true
	early := checkpoint(t, []Batch{a.batches[0], forged})
	equal(t, "value", must(load(t, []Batch{genuine}, early).Get("bank")).Fields["password"], "good")
}

func TestAcceptKeepsANewerValue(t *testing.T) {
	a, b := pairOf(t)
	for _, value := range []string{"late", "later"} {
		b.set("bank", "password", value)
	}
	a.now += 60_000
	a.set("bank", "password", "newest")
	a.handOver(Copying{Hold: true}, b.batches...)
	a.accept(a.Held()...)
	a.want("bank", "password", "newest")
	equal(t, "conflict", texts(a.Conflicts()[0].Values), []string{"newest", "later"})
	a.wantCounts(1, 1, 0)
}

func TestAcceptOneAtATime(t *testing.T) {
	a, b := pairOf(t)
	b.set("bank", "password", "late")
	b.set("bank", "password", "later")
	a.handOver(Copying{Hold: true}, b.batches...)
	a.accept(a.Held()[1])
	a.want("bank", "password", "late")
	a.accept(a.Held()...)
	a.want("bank", "password", "later")
	a.wantCounts(1, 0, 0)
}

func TestAcceptedPurgeSparesANewerValue(t *testing.T) {
	a, b := pairOf(t)
	b.purge("bank")
	a.set("bank", "note", "newer")
	a.handOver(Copying{Hold: true}, b.batches...)
	a.accept(a.Held()...)
	a.want("bank", "note", "newer")
}

func TestAcceptRefusesAValueThatIsNotHeld(t *testing.T) {
	a, _ := pairOf(t)
	if _, err := a.Accept(a.now, a.random, idsOf(must(a.History("bank")))...); err == nil {
		t.Error("accepted")
	}
}

// However a store's edits come back, the owner ends with what syncing them would have given.
func TestHandingOverIsLikeSyncing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, b := pairOf(t)
		serial := 0
		for range rapid.IntRange(1, 12).Draw(t, "edits") {
			d, path := rapid.SampledFrom([]*device{a, b}).Draw(t, "device"), rapid.SampledFrom([]string{"bank", "mail"}).Draw(t, "path")
			serial++
			d.set(path, rapid.SampledFrom([]string{"password", "note"}).Draw(t, "field"), string(rune('a'+serial)))
		}
		synced := load(t, append(b.batches[1:len(b.batches):len(b.batches)], a.batches...))
		brought := b.batches
		if rapid.Bool().Draw(t, "from a snapshot") {
			b.compact()
			brought = b.BareWithPast()
		}
		hold := rapid.Bool().Draw(t, "held")
		if a.handOver(Copying{Hold: hold}, brought...); hold {
			a.accept(a.Held()...)
		}
		equal(t, "values", liveValues(a.State), liveValues(synced))
		equal(t, "held", len(a.Held()), 0)
	})
}

// liveValues returns every field's values, shown or in conflict.
func liveValues(s *State) map[[3]string]bool {
	values := map[[3]string]bool{}
	for _, path := range s.Paths(true) {
		for field, value := range must(s.Get(path)).Fields {
			values[[3]string{path, field, value}] = true
		}
	}
	for _, c := range s.Conflicts() {
		for _, v := range c.Values {
			values[[3]string{c.Path, c.Field, v.Value}] = true
		}
	}
	return values
}

func FuzzBareBody(f *testing.F) {
	a, _ := pairOf(f)
	a.set("bank", "password", "new")
	for _, b := range a.Bare() {
		f.Add(b.Body, false)
	}
	f.Fuzz(func(t *testing.T, body []byte, held bool) {
		d, _ := pairOf(t)
		d.receive(Batch{Origin: Origin{Author: format.DeviceID{9}, Seq: 1}, Held: held, Original: format.Ref{Seq: 1}, Body: body})
		d.handOver(Copying{Hold: held}, d.Bare()...)
		if draft, err := d.Accept(d.now, d.random, idsOf(d.Held())...); err == nil {
			d.save(draft, nil)
		}
		before := d.LiveDigest()
		d.compact()
		equal(t, "digest after a snapshot", d.LiveDigest(), before)
	})
}
