package keystead_test

import (
	"slices"
	"testing"

	"keystead.example/keystead"
)

func TestAPurgeWaitsForTheRefillAndReusesNoNumber(t *testing.T) {
	virtual(t, testAPurgeWaitsForTheRefillAndReusesNoNumber)
}

func testAPurgeWaitsForTheRefillAndReusesNoNumber(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	w.set(all[0], "junk", "x")
	d := w.strandedBy(all[0], func() {
		all[0].Connect()
		w.converge(all...)
	})
	if _, err := d.Purge("junk"); err == nil {
		t.Error("the purge did not wait")
	}
	d.Connect()
	w.eventually("catching up", func() bool { return !w.status(d).Restored })
	w.purge(d, "junk")
	w.converge(d, all[1])
	if found := all[1].Findings(); slices.ContainsFunc(found, func(f keystead.Finding) bool { return f.Kind == "equivocation" }) {
		t.Errorf("a number was used twice: %v", found)
	}
}
