package edit_test

import (
	"errors"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// One device restores a record as earlier releases did, and the other sees that and purges it. The first is upgraded,
// and writes the restore's reserves, before or after it hears of the purge.
func TestLateReservesEndWithAPurgeThatSawTheirRestore(t *testing.T) {
	run := func(heard bool) error {
		a, b := inTheTrash(t)
		a.Save(edit.Draft(a.State, a.Now, a.Random, func(e *edit.Editor) error {
			r, restored := a.Lookup("site"), codec.Cell{Key: codec.KeyState, Value: string(codec.StateRestored) + "site"}
			e.Emit(e.Header(r.ID(), 1), []edit.Staged{edit.Over(r.Heads(nil), restored)}, nil)
			return nil
		}))
		recordstest.Meet(a, b)
		if b.Purge("site"); heard {
			recordstest.Meet(a, b)
		}
		if ids := edit.Unreserved(a.State, func(records.Origin) bool { return true }); len(ids) > 0 {
			a.Save(edit.Reserve(a.State, a.Now, a.Random, ids))
		}
		if recordstest.Meet(a, b); len(b.Held())+len(b.List(true)) > 0 {
			return fmt.Errorf("the device that purged it holds %d of its values", len(b.Held()))
		}
		return nil
	}
	if err := errors.Join(run(true), run(false)); err != nil {
		t.Fatal(err)
	}
}
