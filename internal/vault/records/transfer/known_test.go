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

func TestKnownPartsThatAreSettledOnTwoDevicesStaySettled(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Load(item(10, "one"))
	a.Load(item(20, "one", "url", otherSite, "notes", "new"))
	recordstest.Meet(a, b)
	a.Choose(conflictIn(a, "url").Values[0])
	b.Choose(conflictIn(b, "notes").Values[0])
	recordstest.Meet(a, b)
	knownbug.Shows(t, "what-a-whole-import-still-gets-wrong", wrongIf(len(a.Conflicts()) > 0, "the conflicts are open again"))
}

func TestKnownAPasswordThatCrossesAnImportKeepsItsName(t *testing.T) {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Load(item(10, "one"))
	recordstest.Meet(a, b)
	a.Set("bank", "password", "ann's")
	b.Load(item(20, "bob's", "username", "bob"))
	recordstest.Meet(a, b)
	a.Keep("bank", false)
	got := recordstest.Must(a.Get("bank")).Fields
	knownbug.Shows(t, "what-a-whole-import-still-gets-wrong", wrongIf(got["password"] != got["username"]+"'s", "one account has the other's password"))
}
