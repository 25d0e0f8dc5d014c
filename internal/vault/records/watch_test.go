package records

import (
	"slices"
	"testing"
)

func TestARecordThatMovesAsideIsNamedAsChanged(t *testing.T) {
	a, _ := pair(t)
	a.remove("site")
	a.set("site", "password", "second")
	all := a.Paths(true)
	trashed := all[len(all)-1]
	a.Watch()
	for _, step := range []func(){
		func() { a.set(trashed+"x", "password", "third"); a.move(trashed+"x", trashed) },
		func() { a.move(trashed, "elsewhere") },
	} {
		step()
		if got, _ := a.TakeChanged(); !slices.Contains(got, trashed) || !slices.Contains(got, trashed+"~") {
			t.Errorf("the changed paths are %q, and the vault has %q", got, a.Paths(true))
		}
	}
}
