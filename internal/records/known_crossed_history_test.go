package records

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestARestoreThatCrossesAnEmptiedTrashKeepsOldPasswords(t *testing.T) {
	run := func(emptied bool) error {
		a, b := pair(t)
		a.set("site", "password", "second")
		a.remove("site")
		meet(a, b)
		a.restore("site")
		if emptied {
			emptyTrashApart(t, a, b)
			b.accept(b.Held()...)
		}
		meet(a, b)
		a.want("site", "username", "me", "password", "second")
		if !slices.ContainsFunc(must(a.History("site")), func(v Value) bool { return v.Value == "first" }) {
			return errors.New("the first password is not in the record's history")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatalf("with the trash left alone: %v", err)
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", run(true))
}
