package edit_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
)

// A record that has outlived a purge has no current value, so only the order of its history says which to restore.
func TestTheLastValueIsListedFirstAfterACrossedRestoreWhateverTheClocksSaid(t *testing.T) {
	laptop, phone := recordstest.Pair(t)
	for i, password := range []string{"second", "third", "last"} {
		const hour = 3_600_000
		laptop.Save(edit.Put(laptop.State, laptop.Now+int64(10-i)*hour, laptop.Random, edit.Change{Path: "site", Set: map[string]string{"password": password}}))
	}
	laptop.Remove("site")
	recordstest.Meet(laptop, phone)
	laptop.Restore("site")
	phone.Purge("site")
	recordstest.Meet(laptop, phone)
	var listed []string
	for _, v := range recordstest.Must(phone.History("site")) {
		if v.Field == "password" {
			listed = append(listed, v.Value)
		}
	}
	recordstest.Equal(t, "history", listed, []string{"last", "third", "second", "first"})
}
