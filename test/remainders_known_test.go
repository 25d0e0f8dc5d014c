package keystead_test

import (
	"bytes"
	"errors"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

// A backup program copies the tail first, and vault.db after one more edit.
func TestACopyOfAnOpenFolderWithAnOlderTailSaysSo(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "first", "in vault.db")
	w.set(d, "second", "in both tails")
	older := w.fileOf(d, "vault.tail")
	w.set(d, "third", "in the later tail")
	read := func(tail []byte) error {
		c := w.copyOf(map[string][]byte{"vault.db": w.fileOf(d, "vault.db"), "vault.tail": tail})
		var err error
		c.Vault, err = keystead.Open(w.context(c), c.options)
		w.ok(err)
		w.ok(c.Unlock(passphrase))
		w.expect(c, "second", "in both tails")
		if _, err := c.Get("third"); err != nil && found(c, "restored") == nil {
			return errors.New("the last edit is missing, with no alarm")
		}
		return nil
	}
	if err := read(w.fileOf(d, "vault.tail")); err != nil {
		t.Fatalf("with the later tail: %v", err)
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", read(older))
}

// The backup has the purge. It is made before or after that is made final.
func TestAFinalPurgeStaysFinalAfterRecoveryFromAnOlderBackup(t *testing.T) {
	t.Parallel()
	run := func(older bool) error {
		w := newWorld(t, 1, 0)
		all := w.fleet(2)
		laptop := all[0]
		w.set(laptop, "final", "secret")
		w.converge(all...)
		w.ok(all[1].Close())
		w.purge(laptop, "final")
		var before, after bytes.Buffer
		w.ok(laptop.Backup(&before))
		w.ok(laptop.ForgetPurged())
		w.ok(laptop.Backup(&after))
		w.ok(laptop.Close())
		backup := &after
		if older {
			backup = &before
		}
		d := w.blank()
		var err error
		d.Vault, err = keystead.Recover(w.context(d), d.options, keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase}, backup)
		w.ok(err)
		w.reopen(d)
		if _, err := d.Get("final"); !errors.Is(err, keystead.ErrNotFound) {
			t.Fatalf("the record is not purged: %v", err)
		}
		_, err = d.Unpurge(keystead.Unpurging{PaperKey: w.paper})
		w.ok(err)
		if r, _ := d.Get("final"); r.Fields["password"] == "secret" {
			return errors.New("the paper key has brought the password back")
		}
		return nil
	}
	if err := run(false); err != nil {
		t.Fatalf("with the later backup: %v", err)
	}
	knownbug.Shows(t, "remainders-of-fixed-bugs", run(true))
}
