package keystead_test

import (
	"bytes"
	"errors"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/knownbug"
)

// The backup has the purge. It is made before or after that is made final.
func TestAFinalPurgeStaysFinalAfterRecoveryFromAnOlderBackup(t *testing.T) {
	virtual(t, testAFinalPurgeStaysFinalAfterRecoveryFromAnOlderBackup)
}

func testAFinalPurgeStaysFinalAfterRecoveryFromAnOlderBackup(t *testing.T) {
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
		d.Vault, err = keystead.Recover(w.context(d), d.options, vouched(keystead.Recovery{PaperKey: w.paper, Name: "new", Passphrase: passphrase}), backup)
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
