package codec_test

import (
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func TestTheFirstBodiesOfAnImportHaveOnlyWholeRecords(t *testing.T) {
	entries := make([]transfer.Entry, 400)
	for i := range entries {
		entries[i] = transfer.Entry{Path: fmt.Sprint("site", i), Fields: map[string]string{"password": "current"}}
		for j := range 10 {
			entries[i].History = append(entries[i].History, transfer.Past{Fields: map[string]string{"password": fmt.Sprint(strings.Repeat("old", 100), j)}})
		}
	}
	d := recordstest.NewDevice(t, 1)
	draft, _, err := transfer.Import(d.State, d.Now, d.Random, entries)
	if d.Save(draft, err); len(d.Batches) < 3 {
		t.Fatal("the import is too small")
	}
	for n := range d.Batches {
		for _, e := range transfer.Export(recordstest.Load(t, d.Batches[:n+1])) {
			recordstest.Equal(t, "the password of "+e.Path, e.Fields["password"], "current")
		}
	}
	recordstest.Equal(t, "records", len(d.Paths(true)), len(entries))
}
