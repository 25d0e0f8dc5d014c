package keystead_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/vault/checkpoint"
	"keystead.example/keystead/internal/vault/kv"
)

// withPurgedScan returns a closed device whose attic has a record with an attachment.
func (w *world) withPurgedScan() (*device, []byte) {
	d := w.create("only")
	file := w.attach(d, "scan", 20_000)
	w.purgeAndErase([]*device{d}, "scan")
	w.ok(errors.Join(d.Verify(), d.Close()))
	return d, file
}

func TestALostNoteCostsTheAtticNoAttachment(t *testing.T) {
	virtual(t, testALostNoteCostsTheAtticNoAttachment)
}

func testALostNoteCostsTheAtticNoAttachment(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, file := w.withPurgedScan()
	stored, err := store.TakeSnapshot(t.Context(), d.options.Dir)
	w.ok(err)
	note, err := stored.Get(kv.Meta, checkpoint.AtticKey)
	w.ok(err)
	bad := w.filesOf(d)
	bad["vault.db"] = bytes.ReplaceAll(bad["vault.db"], note, make([]byte, len(note)))
	d, err = w.openCopy(bad)
	w.ok(err)
	w.reopen(d)
	w.unpurge(d, "scan")
	w.hasAttachment(d, "scan", file)
}

func TestVerifyReadsTheAttic(t *testing.T) { virtual(t, testVerifyReadsTheAttic) }

func testVerifyReadsTheAttic(t *testing.T) {
	w := newWorld(t, 0, 0)
	d, _ := w.withPurgedScan()
	bad := w.filesOf(d)
	for name, data := range bad {
		if strings.HasPrefix(name, "attic-") {
			data[len(data)/2] ^= 1
		}
	}
	d, err := w.openCopy(bad)
	w.ok(err)
	w.is(d.Verify(), keystead.ErrDamaged)
}
