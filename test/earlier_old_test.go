package keystead_test

import (
	"bytes"
	"os"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func (w *world) recoverBesideOthers(d *device) {
	w.Helper()
	var err error
	recovery := keystead.Recovery{PaperKey: w.paper, Name: "rescued", Passphrase: passphrase, KeepOthers: true}
	d.Vault, err = keystead.Recover(w.context(d), d.options, recovery, nil)
	w.ok(err)
}

func TestAFolderThatVersion1BeganToPairAgainIsBackedUpAndRecovered(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for _, name := range []string{"after", "twice", "later", "reader"} {
		subtest(t, name, func(t *testing.T) {
			w, folder := storedFolders(t, "paired-again-1", 60)
			d := folder(name)
			w.openLocked(d)
			w.reopen(d)
			_, err := d.Get("bank")
			w.is(err, keystead.ErrJoining)
			var backup bytes.Buffer
			w.fails("a backup while joining", d.Backup(&backup), keystead.ErrPartial)
			w.expectWhole(w.recoverFrom(w.blankBeside(d), backup.Bytes()), name)
			w.ok(d.Close())
			w.recoverBesideOthers(d)
			w.reopen(d)
			if w.expectWhole(d, name); len(w.status(d).Alarms) > 0 || w.keptFiles(d, ".db") != nil {
				t.Errorf("the folder has the alarms %+v, and %q", w.status(d).Alarms, w.keptFiles(d, ".db"))
			}
		})
	}
}

func TestAnOlderStoreOfVersion1DoesNotPassForTheLatest(t *testing.T) {
	virtual(t, testAnOlderStoreOfVersion1DoesNotPassForTheLatest)
}

func testAnOlderStoreOfVersion1DoesNotPassForTheLatest(t *testing.T) {
	w, folder := storedFolders(t, "paired-again-1", 1)

	// The clock was wrong, so the names are in the wrong order.
	d := folder("reader")
	kept := w.keptFiles(d, ".db")
	w.ok(os.Rename(kept[1], d.options.Dir+"/kept-20000101T000000.000Z.db"))
	w.expectWhole(w.recoverFrom(d, nil), "reader")

	refused := func(d *device) {
		t.Helper()
		_, err := keystead.Recover(w.context(d), d.options, keystead.Recovery{PaperKey: w.paper, Name: "x", Passphrase: passphrase}, nil)
		w.is(err, keystead.ErrJoining)
	}
	// The latest is gone, and only the half-joined store has its edit.
	d = folder("later")
	w.ok(os.Remove(w.keptFiles(d, ".db")[1]))
	refused(d)

	w, folder = storedFolders(t, "paired-again-1", 1)
	d = folder("reader")
	w.ok(os.Truncate(w.keptFiles(d, ".db")[1], 20_000))
	refused(d)
}

func TestARecoveryDoesNotWaitForThePairingThatItUndid(t *testing.T) {
	virtual(t, testARecoveryDoesNotWaitForThePairingThatItUndid)
}

func testARecoveryDoesNotWaitForThePairingThatItUndid(t *testing.T) {
	c := newCommunity(t, 1, 1)
	all := c.devices(3)
	laptop, phone, away := all[0], all[1], all[2]
	c.takeTurns(away, laptop, phone)
	c.ok(phone.Close())

	// The sponsor can leave nothing that would complete the pairing. The half-joined folder leaves a deposit.
	mailbox := c.running[c.edition.Mailboxes[0].Key]
	mailbox.stop()
	laptop.Connect()
	c.cutShort(laptop, phone, "again")
	c.run(mailbox)
	c.openLocked(phone)
	c.is(phone.Sync(c.context(phone)), keystead.ErrJoining)
	c.ok(phone.Close())

	c.recoverBesideOthers(phone)
	c.reopen(phone)
	_ = phone.Sync(c.context(phone)) // It may wait for the laptop to hear of it.
	c.sync(laptop)
	c.ok(phone.Sync(c.context(phone)))
}
