package records

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/codec"
)

// Stored snapshots hold tombstones, so their label must outlast any renaming.
// The value was worked out from docs/spec/records.md, with Python's hashlib.
func TestTombstoneIsPinned(t *testing.T) {
	c := &Change{raw: codec.Header{Record: 0xaaf1c809ebb59171}.Append(nil)}
	if got, want := tombstoneAt(c, "fk"), tombstone(0x191ce0f630f5859a); got != want {
		t.Errorf("the tombstone is %x, want %x", got, want)
	}
}
