package transfer_test

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

func wrongIf(wrong bool, format string, args ...any) error {
	if wrong {
		return fmt.Errorf(format, args...)
	}
	return nil
}

func TestKnownAPurgedRowStaysOut(t *testing.T) {
	d := recordstest.NewDevice(t, 1)
	d.Load(row("one"))
	d.Purge("bank")
	d.Load(row("one"))
	knownbug.Shows(t, "a-purged-row-comes-back", wrongIf(len(d.List(true)) > 0, "the purged login is back"))
}
