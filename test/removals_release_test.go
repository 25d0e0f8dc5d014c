package keystead_test

import (
	"bytes"
	"slices"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// What release 0.4.0 applied and erased goes on applying. A thief's later edit that it still had whole is held.
func TestRemovalsOfRelease040AreJudgedAnew(t *testing.T) {
	virtual(t, testRemovalsOfRelease040AreJudgedAnew)
}

func testRemovalsOfRelease040AreJudgedAnew(t *testing.T) {
	testrun.Long(t)
	w, folder := storedFolders(t, "release-4-removals", 1)
	laptop, nas := folder("laptop"), folder("nas")
	check := func(d *device) {
		t.Helper()
		w.expect(d, "kept", "early")
		w.expect(d, "mail", "between")
		w.expect(d, "bank", "old")
		held, err := d.Held()
		w.ok(err)
		if len(held) != 1 || held[0].Value != "evil" {
			t.Errorf("held: %v", held)
		}
		if slices.ContainsFunc(d.Findings(), func(f keystead.Finding) bool { return f.Kind == "disputed" || f.Kind == "contested" }) {
			t.Errorf("findings: %v", d.Findings())
		}
	}
	for _, d := range []*device{laptop, nas} {
		w.openLocked(d)
		if w.status(d).Held == 0 {
			t.Error("a locked device does not warn")
		}
		w.reopen(d)
		check(d)
	}
	w.set(nas, "junk", "new")
	_, err := nas.Purge("junk")
	w.ok(err)
	for range 3 {
		for _, way := range [][2]*device{{nas, laptop}, {laptop, nas}} {
			var bundle bytes.Buffer
			w.ok(way[0].WriteBundle(&bundle, true))
			w.ok(way[1].ReadBundle(&bundle))
		}
	}
	for _, d := range []*device{laptop, nas} {
		w.reopen(d)
		check(d)
	}
}
