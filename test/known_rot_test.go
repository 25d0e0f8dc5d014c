package keystead_test

import (
	"errors"
	"io"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

func TestABackupGoesOnBesideARottedSnapshot(t *testing.T) {
	t.Parallel()
	w, all, snapshot, _ := withSnapshotAndSpine(t, 2)
	w.rotAndNotice(all[1], snapshot)
	err := all[1].Backup(io.Discard)
	if errors.Is(err, keystead.ErrPartial) {
		err = nil
	} else {
		w.is(err, keystead.ErrDamaged)
	}
	knownbug.Shows(t, "what-a-rotted-snapshot-still-costs", err)
}
