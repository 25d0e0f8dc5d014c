package records_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestAnErasedEditDoesNotLiftAnOlderOneInTheLog(t *testing.T) {
	a, b := recordstest.Pair(t)
	a.Purge("site")
	a.Set("older", "password", "x")
	b.Now = a.Now + 60_000
	b.Set("newer", "password", "x")
	recordstest.Meet(a, b)
	a.Compact()
	recordstest.Equal(t, "first", a.Log(1)[0].Path, "newer")
}
