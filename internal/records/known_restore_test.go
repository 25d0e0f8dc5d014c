package records

import (
	"errors"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

func TestARestoreOfTheSecondReleaseOutlivesAnEmptiedTrash(t *testing.T) {
	run := func(withReserves bool) error {
		a, b := pair(t)
		a.remove("site")
		meet(a, b)
		if withReserves {
			a.save(a.Undelete(a.now, a.random, "site"))
		} else {
			a.save(a.draft(a.now, a.random, func(e *editor) error {
				r := a.lookup("site")
				e.emit(e.header(r.id, 1), []staged{r.heads(nil).over(cell{key: keyState, value: string(stateRestored) + "site"})}, nil)
				return nil
			}))
		}
		a.want("site", "username", "me", "password", "first")
		b.save(b.EmptyTrash(b.now, b.random, must(b.Get("site")).ID))
		meet(a, b)
		if !currentOrHeld(a.State)["first"] {
			return errors.New("the restored password is gone")
		}
		return nil
	}
	if err := run(true); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "L8-a-restore-on-the-last-release-is-lost-to-a-purge", run(false))
}
