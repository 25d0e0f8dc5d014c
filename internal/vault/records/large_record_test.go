package records_test

import (
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestTheFirstBodiesOfALargeRecordShowNoOldPassword(t *testing.T) {
	run := func(noteSize int) error {
		entry := transfer.Entry{Path: "bank", Fields: map[string]string{"password": "current"}}
		for i := range 10 {
			past := map[string]string{"password": fmt.Sprint("old", i), "note": strings.Repeat(fmt.Sprint(i), noteSize)}
			entry.History = append(entry.History, transfer.Past{Fields: past})
		}
		d := recordstest.NewDevice(t, 1)
		draft, _, err := transfer.Import(d.State, d.Now, d.Random, []transfer.Entry{entry})
		d.Save(draft, err)
		recordstest.Equal(t, "the password after the whole import", recordstest.Must(d.Get("bank")).Fields["password"], "current")
		for n := range d.Batches {
			for _, e := range transfer.Export(recordstest.Load(t, d.Batches[:n+1])) {
				if got := e.Fields["password"]; got != "current" {
					return fmt.Errorf("after %d bodies of %d, the password is %q", n+1, len(d.Batches), got)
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
	d := recordstest.NewDevice(t, 1)
	for i := range 10 {
		d.Set("bank", "password", fmt.Sprint(i, strings.Repeat("-", 100<<10)))
	}
	d.Purge("bank")
	v, n := transfer.SearchPurged(d.State), len(d.Batches)
	for _, b := range d.Batches {
		v.AddEdit(b)
	}
	draft, _, err := v.Unpurge(d.Now, d.Random, transfer.Unpurging{Holds: recordstest.StoresAll})
	d.Save(draft, err)
	recordstest.Equal(t, "it takes several bodies", len(draft.Bodies) > 1, true)
	for ; n < len(d.Batches); n++ {
		for _, e := range transfer.Export(recordstest.Load(t, d.Batches[:n+1])) {
			recordstest.Equal(t, "the password", e.Fields["password"][:1], "9")
		}
	}
}
