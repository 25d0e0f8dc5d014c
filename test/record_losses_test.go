package keystead_test

import (
	"strings"
	"testing"

	"keystead.example/keystead"
)

func expectLines(t *testing.T, got []string, want ...string) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %q, want %q", got, want)
	}
	for i, line := range got {
		for part := range strings.SplitSeq(want[i], " ") {
			if !strings.Contains(line, part) || strings.Contains(line, "HUSH") {
				t.Errorf("%q lacks %s, or has a secret", line, part)
			}
		}
	}
}

func TestASecondImportNamesTheLoginsThatChanged(t *testing.T) {
	virtual(t, testASecondImportNamesTheLoginsThatChanged)
}

func testASecondImportNamesTheLoginsThatChanged(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("laptop")
	login := func(path, user string) keystead.Entry {
		return keystead.Entry{Path: path, Fields: map[string]string{"username": user, "url": "https://" + path + ".example", "password": "HUSH"}}
	}
	file := []keystead.Entry{login("bank", "ann"), login("bank", "bo"), login("shop", "ann"), login("wiki", "ann"), {Path: "safe", Fields: map[string]string{"pin": "1"}}}
	expectLines(t, orPanic(d.Import(file, false)).Warnings)
	orPanic(d.Move("shop", "town/shop"))
	file[1].Fields["password"], file[2].Fields["password"], file[4].Fields["pin"] = "HUSH2", "HUSH2", "HUSH2"
	for _, dryRun := range []bool{true, false} {
		expectLines(t, orPanic(d.Import(file, dryRun)).Warnings, `(2)" "password" (3)"`, `"town/shop" "password" "shop"`, `"safe" "pin" (2)"`)
	}
	expectLines(t, orPanic(d.Import(file, false)).Warnings)
}

func TestAnExportNamesConflictsAndEarlierAttachments(t *testing.T) {
	virtual(t, testAnExportNamesConflictsAndEarlierAttachments)
}

func testAnExportNamesConflictsAndEarlierAttachments(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	a, b := all[0], all[1]
	w.set(a, "bank", "HUSH")
	orPanic(a.Attach("bank", "codes", strings.NewReader("first")))
	w.converge(a, b)
	expectLines(t, orPanic(a.ExportPartial(false)).Losses)

	w.reopen(b)
	w.set(a, "bank", "HUSH a")
	w.set(b, "bank", "HUSH b")
	orPanic(a.Attach("bank", "codes", strings.NewReader("second")))
	b.Connect()
	w.converge(a, b)
	expectLines(t, orPanic(a.ExportPartial(false)).Losses, `"bank" conflict`, `"bank" earlier "codes"`)
	if _, err := a.Export(); err != nil {
		t.Errorf("a vault that is whole is not exported: %v", err)
	}
}
