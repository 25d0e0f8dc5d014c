package transfer_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func wrongIf(wrong bool, format string, args ...any) error {
	if wrong {
		return fmt.Errorf(format, args...)
	}
	return nil
}

func TestKnownAPurgeThatCrossesAnImportLeavesNoID(t *testing.T) {
	for _, trashed := range []bool{false, true} {
		a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
		if a.Load(item(10, "first")); trashed {
			a.Remove("bank")
		}
		recordstest.Meet(a, b)
		a.Load(item(20, "first"))
		b.Purge("bank")
		recordstest.Meet(a, b)
		b.Save(edit.Sweep(b.State, b.Now, b.Random, recordstest.Everything))
		b.Compact()
		recordstest.Equal(t, "records", len(b.List(true)), 0)
		knownbug.Shows(t, "smaller-faults-of-a-second-import", wrongIf(b.Keeps("item-1"), "the item's ID is still stored"))
	}
}
