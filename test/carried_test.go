package keystead_test

import (
	"errors"
	"slices"
	"testing"

	"keystead.example/keystead"
)

// Each purges a record that only a snapshot has, and restarts, so that its records have forgotten the purge.
func TestPurgesThatCrossAMove(t *testing.T) { virtual(t, testPurgesThatCrossAMove) }

func testPurgesThatCrossAMove(t *testing.T) {
	w := newWorld(t, 1, 0)
	laptop, phone := w.twoWithABank()
	w.set(laptop, "mail", "secret")
	w.set(laptop, "junk", "junk")
	w.purgeAndErase([]*device{laptop, phone}, "junk")
	for d, path := range map[*device]string{laptop: "bank", phone: "mail"} {
		w.reopen(laptop)
		w.reopen(phone)
		w.purge(d, path)
		w.reopen(d)
	}
	show := func(string) error { return nil }
	w.is(laptop.ReplacePaperKey(w.context(laptop), passphrase, show), keystead.ErrUnconfirmed)
	w.ok(laptop.ReplacePaperKeyAnyway(w.context(laptop), passphrase, show))
	w.reopen(laptop)
	laptop.Connect()
	w.ok(w.tryToFollow(laptop, phone, "d1", true))
	w.converge(laptop, phone)
	held, err := laptop.Held()
	w.ok(err)
	var listed []string
	for _, v := range held {
		listed = append(listed, v.Path+" "+v.Field)
	}
	if !slices.Equal(listed, []string{"bank @path", "bank password", "mail @purge"}) {
		t.Fatalf("want the phone's purge held, and the record whose purge it missed; got %q", listed)
	}
	_, err = phone.Get("bank")
	w.is(err, keystead.ErrNotFound)
	w.acceptAll(laptop)
	w.eventuallyShows(laptop, "bank", "old")
	_, err = laptop.Get("mail")
	w.is(err, keystead.ErrNotFound)
}

func TestAnAcceptanceThatCrossesAPurgeIsNotListed(t *testing.T) {
	virtual(t, testAnAcceptanceThatCrossesAPurgeIsNotListed)
}

func testAnAcceptanceThatCrossesAPurgeIsNotListed(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(3)
	laptop, phone, desk := all[0], all[1], all[2]
	w.set(laptop, "bank", "first")
	w.converge(all...)
	laptop.Disconnect()
	w.set(phone, "bank", "exposed")
	w.eventuallyShows(desk, "bank", "exposed")
	w.ok(errors.Join(phone.Close(), laptop.RemoveDevice("d1")))
	w.reopen(desk)
	w.agreeByBundles(laptop, desk)
	w.acceptAll(desk)
	w.purge(laptop, "bank")
	laptop.Connect()
	desk.Connect()
	w.set(laptop, "junk", "junk")
	w.converge(laptop, desk)
	w.purgeAndErase([]*device{laptop, desk}, "junk")
	_, err := desk.Get("bank")
	w.is(err, keystead.ErrNotFound)

	_, err = desk.Unpurge(keystead.Unpurging{PaperKey: w.paper, Paths: []string{"bank"}})
	w.ok(err)
	w.expect(desk, "bank", "first")
	history, err := desk.History("bank")
	if w.ok(err); !slices.ContainsFunc(history, func(v keystead.Value) bool { return v.Value == "exposed" && v.WasHeld }) {
		t.Errorf("the held password is not marked in %+v", history)
	}
}
