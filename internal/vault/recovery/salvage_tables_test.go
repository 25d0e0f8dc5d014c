package recovery_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/recovery"
)

// A checksum does not show where a key ends, so a wrong length can move the start of a value into its key.
func TestAKeyThatRunsIntoItsValueIsNoEntry(t *testing.T) {
	const id = "\x00\x01\x02\x03\x04\x05\x06\x07\x08\x09\x0a\x0b\x0c\x0d\x0e\x0f"
	for key, want := range map[string]bool{"attic began": true, "attic began\xa1\x78\x20a": false, "partial " + id: true, "acknowledged " + id: true} {
		if _, known := recovery.TableOf([]byte(key), []byte{1}); known != want {
			t.Errorf("%q is taken for a key: %v", key, known)
		}
	}
}
