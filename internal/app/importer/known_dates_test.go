package importer

import (
	"fmt"
	"testing"

	"keystead.example/keystead/internal/knownbug"
)

// The password was set in 2019, and the item last edited in 2026.
func TestAnEnpassPasswordIsDatedByItsOwnChange(t *testing.T) {
	const file = `{"items":[{"template_type":"login.default","category":"login","title":"bank","updated_at":1780000000,
		"fields":[{"type":"password","label":"Password","value":"now","value_updated_at":1560000000}]}]}`
	entry := mustRead(t, []byte(file), Options{}).Entries[0]
	set := entry.Modified
	if entry.Fields["password"] != "now" || set.Year() != 2026 {
		t.Fatalf("the entry is %+v", entry)
	}
	if n := len(entry.History); n > 0 && entry.History[n-1].Fields["password"] == "now" {
		set = entry.History[n-1].Time
	}
	var wrong error
	if set.Year() != 2019 {
		wrong = fmt.Errorf("the password is dated %d", set.Year())
	}
	knownbug.Shows(t, "an-imported-password-is-dated-by-its-items-last-edit", wrong)
}
