package records_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestACopyThatCrossesAPurgeIsNotCurrent(t *testing.T) {
	check := func(purger, copier *recordstest.Device) {
		purger.Purge("site")
		purger.Receive(copier.Batches...)
		var wrong error
		if r, _ := purger.Get("site"); !r.Trashed && r.Fields["password"] != "" {
			recordstest.Equal(t, "conflicts", r.Conflicts, []string{"@path"})
			wrong = fmt.Errorf("the purged password %q is current", r.Fields["password"])
		}
		knownbug.Shows(t, "a-copied-value-outlives-a-purge-that-saw-its-original", wrong)
	}
	check(acceptedTwice(t))

	a, b := recordstest.Pair(t)
	b.Set("site", "notes", "unseen")
	b.RobbedAt(50)
	b.Discard(b.Held()...)
	b.PurgeHistory("site")
	check(a, b)
}
