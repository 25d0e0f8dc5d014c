package keystead_test

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
)

func (w *world) failASave(d *device) {
	w.Helper()
	d.FailNextWrite()
	if _, err := d.Put(keystead.Change{Path: "refused", Set: map[string]string{"password": "x"}}); err == nil {
		w.Fatal("the save did not fail")
	}
}

func TestSyncAfterAFailedWriteDoesItsRound(t *testing.T) {
	virtual(t, testSyncAfterAFailedWriteDoesItsRound)
}

func testSyncAfterAFailedWriteDoesItsRound(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	w.failASave(all[0])
	w.set(all[0], "out", "one")
	w.set(all[1], "in", "two")
	w.ok(all[0].Sync(w.context(all[0])))
	w.expect(all[1], "out", "one")
	w.expect(all[0], "in", "two")
}

func TestSyncThatAFailedWriteCutsShortSaysSo(t *testing.T) {
	virtual(t, testSyncThatAFailedWriteCutsShortSaysSo)
}

func testSyncThatAFailedWriteCutsShortSaysSo(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	d := all[0]
	d.Disconnect()
	w.set(all[1], "in", strings.Repeat("too long for the first answer ", 1000))
	// The disk fails once the round has begun, and works again before Sync can look.
	failOnce := func(labhook.Commit) {
		if d.FailAndRecoverSoon() { // A timer's commit may come before the round.
			d.hooks.OnCommit = nil
		}
	}
	w.ok(d.hooks.Inside.View(func(any) error { d.hooks.OnCommit = failOnce; return nil })) // Steps read it under the lock.
	if err := d.Sync(w.context(d)); err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Fatalf("got %v", err)
	}
}

func TestOneDamagedAttachmentSpoilsNothingElse(t *testing.T) {
	virtual(t, testOneDamagedAttachmentSpoilsNothingElse)
}

func testOneDamagedAttachmentSpoilsNothingElse(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "mail", "one")
	const big = 1 << 20
	for name, size := range map[string]int{"big": big, "small": 10} {
		_, err := d.Attach("mail", name, bytes.NewReader(make([]byte, size)))
		w.ok(err)
	}
	w.ok(d.Close())
	name := filepath.Join(d.options.Dir, "vault.db")
	file, err := os.ReadFile(name)
	w.ok(err)
	clear(file[big/2+big/8:][:8])
	w.ok(os.WriteFile(name, file, 0o600))
	w.reopen(d)
	if err := d.ReadAttachment("mail", "big", new(bytes.Buffer)); !errors.Is(err, keystead.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
	w.ok(d.ReadAttachment("mail", "small", new(bytes.Buffer)))
	w.set(d, "mail", "two")
}

// hookedReader calls itself when it is reached, and is empty.
type hookedReader func()

func (r hookedReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

func TestABundleThatIsPartlySavedSaysSo(t *testing.T) { virtual(t, testABundleThatIsPartlySavedSaysSo) }

func testABundleThatIsPartlySavedSaysSo(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	from, to := all[0], all[1]
	to.Disconnect()
	w.set(from, "bank", "one")
	_, err := from.Attach("bank", "file", bytes.NewReader(noise(4<<20)))
	w.ok(err)
	var bundle bytes.Buffer
	w.ok(from.WriteBundle(&bundle, false))
	half := bytes.NewReader(bundle.Next(bundle.Len() / 2))
	err = to.ReadBundle(io.MultiReader(half, hookedReader(to.FailNextWrite), &bundle))
	if err == nil || !strings.HasPrefix(err.Error(), "only part of the bundle was saved") {
		t.Fatalf("got %v", err)
	}
	w.expect(to, "bank", "one")
}
