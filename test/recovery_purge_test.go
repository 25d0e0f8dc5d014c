package keystead_test

import (
	"bytes"
	"slices"
	"testing"

	"keystead.example/keystead"
)

func TestARecoveryFromBeforeAPurgeBringsNoRecordBack(t *testing.T) {
	virtual(t, testARecoveryFromBeforeAPurgeBringsNoRecordBack)
}

func testARecoveryFromBeforeAPurgeBringsNoRecordBack(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	laptop, phone := all[0], all[1]
	w.set(laptop, "bank", "purged")
	w.converge(all...)
	backup := w.backupOf(laptop)
	w.purgeAndErase(all, "bank")
	w.set(laptop, "bank", "successor")
	w.converge(all...)
	w.eventually("the phone has erased the purge", func() bool { return len(w.atticFiles(phone)) > 0 })
	w.ok(laptop.Close())

	d := w.blank()
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase, Keep: []string{"d1"}}
	var err error
	d.Vault, err = keystead.Recover(w.context(d), d.options, vouched(recovery), bytes.NewReader(backup))
	w.ok(err)
	d.Connect()
	w.converge(d, phone)
	// The recovery removed the laptop as of its backup, so its later edit waits for the owner.
	w.eventually("the later edit is held", func() bool { held, _ := d.Held(); return len(held) > 0 })
	w.acceptAll(d)
	w.converge(d, phone)
	for _, each := range []*device{d, phone} {
		w.eventuallyShows(each, "bank", "successor")
		if paths, err := each.Paths(true); err != nil || !slices.Equal(paths, []string{"bank"}) {
			t.Errorf("the records are %q (%v)", paths, err)
		}
	}
}
