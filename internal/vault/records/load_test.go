package records

import (
	"fmt"
	"testing"
)

// The vault is large enough for Load to use every processor, which Apply never does.
func TestLoadingInSharesEqualsApplyingInTurn(t *testing.T) {
	a, b, entries := newDevice(t, 1), newDevice(t, 2), sampleEntries(8*shareRecords)
	a.load(entries...)
	meet(a, b)
	for i, e := range entries[:300] {
		a.set(e.Path, "password", fmt.Sprint("a", i))
		if i%3 == 0 {
			b.set(e.Path, "password", fmt.Sprint("b", i))
		}
	}
	meet(a, b)
	a.wantCounts(len(entries), 100, 0)
	for _, s := range []*State{load(t, a.batches), load(t, nil, checkpoint(t, a.batches))} {
		equal(t, "digest", s.LiveDigest(), a.LiveDigest())
		equal(t, "list", s.List(true), a.List(true))
		equal(t, "conflicts", s.Conflicts(), a.Conflicts())
		equal(t, "counts", fmt.Sprint(s.Counts()), fmt.Sprint(a.Counts()))
	}
}
