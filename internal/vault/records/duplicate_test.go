package records

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// wantOwnExportSkipped checks that a vault has all of its own export.
func wantOwnExportSkipped(t interface{ Fatalf(string, ...any) }, s *State) {
	entries := s.Export()
	review, err := s.ReviewImport(entries)
	outcomes, skipped := review.Outcomes, review.Skipped
	if i := slices.IndexFunc(outcomes, func(o Outcome) bool { return o != Duplicate }); i >= 0 || err != nil {
		t.Fatalf("it would add %+v (%v)", entries[max(i, 0)], err)
	}
	if i := slices.IndexFunc(skipped, func(s Skipped) bool { return s.LacksValues }); i >= 0 {
		t.Fatalf("it lacks values of %+v", entries[skipped[i].Index])
	}
}

func TestAVaultHasAllOfItsOwnExport(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		for _, d := range newWorld(t).devices {
			wantOwnExportSkipped(t, d.State)
		}
	})
}

func TestAHiddenAttachmentMakesNoNewRecord(t *testing.T) {
	a, b := pair(t)
	for _, d := range []*device{a, b} {
		d.save(d.Attach(d.now, d.random, "site", "scan", chunkStore{}.seal(d, []byte{byte(d.random.Uint64())})))
	}
	meet(a, b)
	equal(t, "attachments", len(a.Export()[0].Files), 2)
	wantOwnExportSkipped(t, a.State)
}

func TestTheTrashIsExportedUnderItsOwnPaths(t *testing.T) {
	a := newDevice(t, 1)
	for _, password := range []string{"1", "2"} {
		a.set("site", "password", password)
		a.save(a.Delete(a.now, a.random, "site"))
	}
	a.set("site", "password", "3")
	var paths []string
	for _, e := range a.Export() {
		paths = append(paths, e.Path)
	}
	equal(t, "paths", paths, []string{"site", "site", "site"})
	wantOwnExportSkipped(t, a.State)
}
