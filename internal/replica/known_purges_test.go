package replica

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/knownbug"
	"keystead.example/keystead/internal/kv"
	"keystead.example/keystead/internal/legacy"
	"keystead.example/keystead/internal/records"
)

// Each test here runs without its trigger first, and must then give the right result.

// oldSequel signs a draft as the edit of version 1 that follows another.
func (f *folder) oldSequel(before *format.Revision, draft records.Draft) *format.Revision {
	body := f.Replica.keys.Seal(f.cfg.Rand, *f.writeKey, f.contentContext("body", f.id), draft.Bodies[0].Data)
	h := format.Header{Kind: format.Edit, Author: f.id, Seq: before.Seq + 1, Parents: []format.Ref{before.Ref()}}
	return f.signOld(h, body, f.author.Sign)
}

func TestALaterSealTakesNothingFinalToTheAttic(t *testing.T) {
	run := func(withNewEdit bool) error {
		laptop, phone := oldVault(t)
		laptop.ok(laptop.shareKeys(true))
		edits := []*format.Revision{laptop.oldEdit("secret", "must be gone", laptop.author.Sign)}
		laptop.old.loose = legacy.Seal{Revisions: edits}
		laptop.sealLoose()
		laptop.expect([]string{"must be gone"})
		if withNewEdit {
			edits = append(edits, laptop.oldSequel(edits[0], laptop.draft("mail", "new")))
		}
		laptop.purge("secret")
		laptop.ok(laptop.EmptyAttic())
		phone.ok(phone.sealFor(laptop, edits...))
		laptop.eraseTo(laptop.checkpoint(laptop.signCheckpoint(unaltered).Hash))
		if laptop.StoresFinalHistory() {
			t.Fatal("the laptop has not erased")
		}
		out, err := laptop.Commit(true)
		laptop.ok(err)
		for _, file := range out.Attic {
			erased, err := openAttic(laptop.Vault(), crypt.PaperDevice(crypt.Secret{1}).Author, file.Data)
			laptop.ok(err)
			if slices.ContainsFunc(erased, func(w kv.Write) bool { return bytes.Contains(w.Value, edits[0].Raw.Body) }) {
				return errors.New("the attic has the edit that was purged for good")
			}
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "L5-a-later-seal-takes-final-bytes-to-the-attic", run(true))
}
