package replica

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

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

// purgeIsLost returns an error if a record is there, and nothing is held against it.
func (f *folder) purgeIsLost(path string) error {
	if _, err := f.state().Get(path); err == nil && len(f.state().Held()) == 0 {
		return errors.New("the purged record is shown, and its purge is not held")
	}
	return nil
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

func TestAPurgeInALostSealIsCarriedOver(t *testing.T) {
	run := func(lost bool) error {
		laptop, phone := oldVault(t)
		nas := laptop.pair("nas", nil)
		edit := laptop.oldEdit("bank", "old", laptop.author.Sign)
		laptop.old.loose = legacy.Seal{Revisions: []*format.Revision{edit}}
		laptop.sealLoose()
		phone.catchUp(laptop)
		nas.catchUp(laptop)
		purge, err := laptop.state().Purge(laptop.wall, laptop.cfg.Rand, "bank")
		laptop.ok(err)
		chunks := phone.withholdSeal(laptop, laptop.oldSequel(edit, purge))
		nas.take(phone)
		phone.ok(phone.tell(nas, &format.Letter{Chunks: chunks}))
		nas.expect(nil)
		if !lost {
			phone.ok(phone.tell(laptop, &format.Letter{Chunks: chunks}))
		}
		laptop.ok(laptop.Remove(phone.id))
		phone.unlock()
		nas.wait(time.Hour)
		spoilt := phone.signCheckpoint(unaltered)
		nas.catchUp(phone)
		nas.eraseTo(nas.checkpoint(spoilt.Hash))

		laptop.take(phone)
		laptop.signCheckpoint(unaltered)
		nas.catchUp(laptop)
		laptop.take(nas)
		laptop.greet(nas)
		nas.Upkeep(false)
		return nas.purgeIsLost("bank")
	}
	if err := run(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "S3-a-purge-in-a-lost-seal-is-dropped", run(true))
}

func TestAnErasedPurgeIsHandedOverFromWhatTheSecondReleaseWrote(t *testing.T) {
	run := func(alter func(*format.Header), note func(*estate)) error {
		laptop := firstFolder(t)
		givenUp := laptop.set("mail", "other")
		laptop.set("bank", "old")
		phone := laptop.pair("phone", nil)
		laptop.ok(laptop.Remove(phone.id))
		phone.purge("bank")
		phone.eraseTo(phone.checkpoint(phone.signCheckpoint(func(h *format.Header) {
			h.Op.Without, h.Op.Lacks = []format.Ref{givenUp.Ref}, runsOf([]format.Ref{givenUp.Ref})
			alter(h)
		}).Hash))
		phone.restart()
		phone.unlock()
		again := laptop.pairLocked("again", phone)
		for _, o := range again.leftovers {
			if o.Estate != nil {
				note(o.Estate)
			}
		}
		again.unlock()
		return again.purgeIsLost("bank")
	}
	const bug = "S3-pairing-again-drops-a-purge-of-the-last-release"
	if err := run(unaltered, func(*estate) {}); err != nil {
		t.Fatal(err)
	}
	t.Run("it began the pairing", func(t *testing.T) {
		knownbug.Shows(t, bug, run(unaltered, func(e *estate) { e.Summarized, e.Lacks = nil, nil }))
	})
	t.Run("it gave up edits without numbering them", func(t *testing.T) {
		knownbug.Shows(t, bug, run(func(h *format.Header) { h.Op.Lacks = nil }, func(*estate) {}))
	})
}
