package records_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// The vault is large enough for Load to use every processor, which Apply never does.
func TestLoadingInSharesEqualsApplyingInTurn(t *testing.T) {
	a, b, entries := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2), recordstest.SampleEntries(8*records.ShareRecords)
	a.Load(entries...)
	recordstest.Meet(a, b)
	for i, e := range entries[:300] {
		a.Set(e.Path, "password", fmt.Sprint("a", i))
		if i%3 == 0 {
			b.Set(e.Path, "password", fmt.Sprint("b", i))
		}
	}
	recordstest.Meet(a, b)
	a.WantCounts(len(entries), 100, 0)
	for _, s := range []*records.State{recordstest.Load(t, a.Batches), recordstest.Load(t, nil, recordstest.Checkpoint(t, a.Batches))} {
		recordstest.Equal(t, "digest", s.LiveDigest(), a.LiveDigest())
		recordstest.Equal(t, "list", s.List(true), a.List(true))
		recordstest.Equal(t, "conflicts", s.Conflicts(), a.Conflicts())
		recordstest.Equal(t, "counts", fmt.Sprint(s.Counts()), fmt.Sprint(a.Counts()))
	}
}
