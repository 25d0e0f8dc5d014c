package records

import (
	"fmt"
	"strings"
	"testing"
)

func TestTheFirstBodiesOfAnImportHaveOnlyWholeRecords(t *testing.T) {
	entries := make([]Entry, 400)
	for i := range entries {
		entries[i] = Entry{Path: fmt.Sprint("site", i), Fields: map[string]string{"password": "current"}}
		for j := range 10 {
			entries[i].History = append(entries[i].History, Past{Fields: map[string]string{"password": fmt.Sprint(strings.Repeat("old", 100), j)}})
		}
	}
	d := newDevice(t, 1)
	draft, _, err := d.Import(d.now, d.random, entries)
	if d.save(draft, err); len(d.batches) < 3 {
		t.Fatal("the import is too small")
	}
	for n := range d.batches {
		for _, e := range load(t, d.batches[:n+1]).Export() {
			equal(t, "the password of "+e.Path, e.Fields["password"], "current")
		}
	}
	equal(t, "records", len(d.Paths(true)), len(entries))
}
