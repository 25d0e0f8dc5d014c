package records_test

import (
	"slices"
	"testing"

	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestARecordThatMovesAsideIsNamedAsChanged(t *testing.T) {
	a, _ := recordstest.Pair(t)
	a.Remove("site")
	a.Set("site", "password", "second")
	all := a.Paths(true)
	trashed := all[len(all)-1]
	a.Watch()
	for _, step := range []func(){
		func() { a.Set(trashed+"x", "password", "third"); a.Move(trashed+"x", trashed) },
		func() { a.Move(trashed, "elsewhere") },
	} {
		step()
		if got, _ := a.TakeChanged(); !slices.Contains(got, trashed) || !slices.Contains(got, trashed+"~") {
			t.Errorf("the changed paths are %q, and the vault has %q", got, a.Paths(true))
		}
	}
}
