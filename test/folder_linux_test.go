package keystead_test

import (
	"bytes"
	"errors"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store/storetest"
)

func TestAReadOnlyFolderIsReadExportedAndBackedUp(t *testing.T) {
	virtual(t, testAReadOnlyFolderIsReadExportedAndBackedUp)
}

func testAReadOnlyFolderIsReadExportedAndBackedUp(t *testing.T) {
	w := newWorld(t, 1, 0)
	all, file := w.fleet(2), noise(1000)
	d := all[1]
	// Edits that arrive while it is locked leave it something to write down on unlocking.
	d.Lock()
	w.set(all[0], "bank", "one")
	_, err := all[0].Attach("bank", "file", bytes.NewReader(file))
	w.ok(err)
	w.converge(all...)
	d.hooks.Crash()
	storetest.ReadOnly(t, d.options.Dir)

	w.reopen(d)
	if _, err := d.Put(keystead.Change{Path: "bank", Set: map[string]string{"password": "two"}}); !errors.Is(err, keystead.ErrReadOnly) {
		t.Errorf("a save gives %v", err)
	}
	if err := d.Sync(w.context(d)); !errors.Is(err, keystead.ErrReadOnly) {
		t.Errorf("a sync gives %v", err)
	}
	w.expect(d, "bank", "one")
	if entries, err := d.Export(); err != nil || len(entries) != 1 || !bytes.Equal(entries[0].Files[0].Data, file) {
		t.Fatalf("the export has %d entries: %v", len(entries), err)
	}
	var backup bytes.Buffer
	w.ok(errors.Join(d.Backup(&backup), d.Close()))

	next := w.blank()
	next.Vault, err = keystead.Recover(w.context(next), next.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: "next", Passphrase: passphrase}), &backup)
	w.ok(err)
	w.expect(next, "bank", "one")
}
