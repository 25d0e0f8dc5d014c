package records

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheFirstBodiesOfALargeRecordShowNoOldPassword(t *testing.T) {
	run := func(noteSize int) error {
		entry := Entry{Path: "bank", Fields: map[string]string{"password": "current"}}
		for i := range 10 {
			past := map[string]string{"password": fmt.Sprint("old", i), "note": strings.Repeat(fmt.Sprint(i), noteSize)}
			entry.History = append(entry.History, Past{Fields: past})
		}
		d := newDevice(t, 1)
		draft, _, err := d.Import(d.now, d.random, []Entry{entry})
		d.save(draft, err)
		equal(t, "the password after the whole import", must(d.Get("bank")).Fields["password"], "current")
		for n := range d.batches {
			for _, e := range load(t, d.batches[:n+1]).Export() {
				if got := e.Fields["password"]; got != "current" {
					return fmt.Errorf("after %d bodies of %d, the password is %q", n+1, len(d.batches), got)
				}
			}
		}
		return nil
	}
	if err := run(30 << 10); err != nil {
		t.Fatalf("with a record that fits one body: %v", err)
	}
	if err := run(50 << 10); err != nil {
		t.Error(err)
	}
}

func TestTheFirstBodiesOfALargeRecordThatComesBackShowNoOldPassword(t *testing.T) {
	d := newDevice(t, 1)
	for i := range 10 {
		d.set("bank", "password", fmt.Sprint(i, strings.Repeat("-", 100<<10)))
	}
	d.purge("bank")
	v, n := d.Vanished(), len(d.batches)
	for _, b := range d.batches {
		v.AddEdit(b)
	}
	draft, _, err := v.Unpurge(d.now, d.random, Unpurging{Holds: storesAll})
	d.save(draft, err)
	equal(t, "it takes several bodies", len(draft.Bodies) > 1, true)
	for ; n < len(d.batches); n++ {
		for _, e := range load(t, d.batches[:n+1]).Export() {
			equal(t, "the password", e.Fields["password"][:1], "9")
		}
	}
}
