package records_test

import (
	"encoding/hex"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// The bytes that version 1 wrote for one record, whose whole ID came from its path.
const (
	releasedBody     = "0100000000000000000000000000000000002eaaf1c809275a81f90001d00f0004000001630800000000000003e8000002666b0176000001700161000001730165"
	releasedSnapshot = "010100010000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000e179832ddd3d4e830001a69f2ea34e7e286b5a9a163f5f0f9fe36cec79010000002eaaf1c809275a81f90001d00f0004000001630800000000000003e8000002666b0176000001700161000001730165"
	releasedDigest   = "9ead4e7c7b6b3fd617181d2e9d6c8df2a879c7ce2a976688872de910d20e8e4f"
)

func TestReleasedBytesStillMeanTheSame(t *testing.T) {
	s := recordstest.Load(t, []records.Batch{{Body: recordstest.Must(hex.DecodeString(releasedBody))}})
	snapshot, _ := s.Snapshot()
	recordstest.Equal(t, "snapshot", hex.EncodeToString(snapshot), releasedSnapshot)
	recordstest.Equal(t, "digest", s.LiveDigest().String(), releasedDigest)
}
