package content_test

import (
	"crypto/rand"
	"testing"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/replica/replicatest"
)

func TestALockedDeviceKeepsItsCountsUntilAnEditCastsDoubtOnThem(t *testing.T) {
	v, all := replicatest.NewVault(t, 2)
	laptop, phone := all[0], all[1]
	for _, d := range all {
		d.Edit(func(s *records.State) (records.Draft, error) {
			return edit.Put(s, v.Wall, rand.Reader, edit.Change{Path: "bank", Set: map[string]string{"password": d.Self().Name}})
		})
	}
	replicatest.Meet(all...)
	laptop.Expect("bank")
	laptop.Current.WatchRecords()
	laptop.Lock()
	if _, known := laptop.Current.TakeChangedPaths(); known {
		t.Error("the records are still in memory")
	}
	if s := laptop.Reporter.Status(); s.Conflicts != 1 || s.Uncounted {
		t.Errorf("%d conflicts, in doubt: %v", s.Conflicts, s.Uncounted)
	}
	phone.Put("mail")
	if phone.Tell(laptop); !laptop.Reporter.Status().Uncounted {
		t.Error("the counts pass for exact after an edit that it cannot read")
	}
}
