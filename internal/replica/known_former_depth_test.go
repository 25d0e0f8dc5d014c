package replica_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/records"
)

func TestAnEarlierReleasesCheckpointTakesNoOldValueFromAnUpgradedDevice(t *testing.T) {
	t.Parallel()
	const values = records.FormerDepth + 4
	v, d := newVault(t, 2)
	upgraded, earlier := d[0], d[1]
	for i := range values {
		upgraded.edit(func(s *records.State) (records.Draft, error) {
			return s.Put(v.wall, rand.Reader, records.Change{Path: "bank", Set: map[string]string{"password": fmt.Sprint(i)}})
		})
	}
	meet(d...)
	earlier.put("junk")
	earlier.purge("junk")
	state, err := earlier.Records()
	v.ok(err)
	state.KeepFormerDepth()
	earlier.WriteCheckpoint()
	meet(d...)

	state, err = upgraded.Records()
	v.ok(err)
	history, err := state.History("bank")
	v.ok(err)
	var wrong error
	if len(history) < values {
		wrong = fmt.Errorf("the history has %d values of %d", len(history), values)
	}
	knownbug.Shows(t, "L10-an-earlier-release-still-drops-old-values", wrong)
}
