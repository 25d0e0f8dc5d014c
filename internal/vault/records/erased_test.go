package records_test

import (
	"testing"

	"keystead.example/keystead/internal/vault/records/recordstest"
)

func TestAPurgedOldPasswordIsNotHeldWhenItsAuthorIsRemoved(t *testing.T) {
	a, desk := recordstest.Pair(t)
	desk.Set("site", "password", "old secret")
	desk.Set("site", "password", "present")
	recordstest.Meet(a, desk)
	a.PurgeHistory("site")
	a.Hold(desk, 0)
	eachMerge(t, a, a, func(d *recordstest.Device) {
		recordstest.Equal(t, "held", recordstest.Texts(d.Held()), []string{"present"})
		d.AcceptAllHeld()
		d.Want("site", "username", "me", "password", "present")
		d.WantCounts(1, 0, 0)
		recordstest.Equal(t, "keeps it", d.Keeps("old secret"), false)
	})
	eachMerge(t, a, a, func(d *recordstest.Device) {
		d.Discard(d.Held()...)
		d.PurgeHistory("site")
		d.Want("site", "username", "me", "password", "first")
		d.WantCounts(1, 0, 0)
		recordstest.Equal(t, "keeps it after another purge", d.Keeps("old secret"), false)
	})
}
