package keystead_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/kit"
)

func TestASplitExportsFirstPartAddsNothingToItsOwnVault(t *testing.T) {
	virtual(t, testASplitExportsFirstPartAddsNothingToItsOwnVault)
}

func testASplitExportsFirstPartAddsNothingToItsOwnVault(t *testing.T) {
	w := newWorld(t, 0, 0)
	laptop := w.create("laptop")
	w.set(laptop, "bank", "one")
	for i := range 50 { // The exporter reckons 128 bytes for a brace, so these seem to pass the size of one part.
		_, err := laptop.Put(keystead.Change{Path: "bank", Set: map[string]string{"notes": fmt.Sprint(i, strings.Repeat("{", 200_000))}})
		w.ok(err)
	}
	_, err := laptop.Attach("bank", "file", bytes.NewReader([]byte("hello")))
	w.ok(err)
	all, err := laptop.ExportPartial(false)
	w.ok(err)
	split, err := kit.PlanExport(all, kit.JSON, true)
	if w.ok(err); len(split.Parts) < 2 {
		t.Fatal("the export is not split")
	}

	importAgain := func(entries []keystead.Entry) error {
		_, err := laptop.Import(entries, false)
		w.ok(err)
		after, err := laptop.Export()
		if w.ok(err); len(after) != 1 {
			return fmt.Errorf("the vault's one record has become %d", len(after))
		}
		return nil
	}
	w.ok(importAgain(all.Entries))
	knownbug.Shows(t, "a-split-export-adds-a-second-login", importAgain(split.Parts[0]))
}
