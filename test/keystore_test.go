package keystead_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/proto/crypt"
)

// chip is a keystore that remembers what it was asked to wrap.
type chip struct {
	key     crypt.Secret
	secrets [][]byte
}

func newChip() *chip { return &chip{key: crypt.NewSecret(rand.Reader)} }

func (c *chip) Wrap(secret []byte) ([]byte, error) {
	c.secrets = append(c.secrets, bytes.Clone(secret))
	return c.key.Seal(rand.Reader, nil, secret, nil), nil
}

func (c *chip) Unwrap(wrapped []byte) ([]byte, error) { return c.key.Open(wrapped, nil) }

// garbler is a keystore that gives back other bytes than it was given.
type garbler struct{}

func (garbler) Wrap(secret []byte) ([]byte, error) { return secret, nil }
func (garbler) Unwrap(b []byte) ([]byte, error)    { return make([]byte, len(b)), nil }

func (w *world) is(err, want error) {
	w.Helper()
	if !errors.Is(err, want) {
		w.Fatalf("got the error %v, want %v", err, want)
	}
}

func (w *world) folderHas(d *device, secret []byte) bool {
	w.Helper()
	files, err := filepath.Glob(filepath.Join(d.options.Dir, "*"))
	w.ok(err)
	for _, name := range files {
		data, err := os.ReadFile(name)
		if w.ok(err); bytes.Contains(data, secret) {
			return true
		}
	}
	return false
}

func TestAnUnlockKeyWorksUntilItIsEnded(t *testing.T) { virtual(t, testAnUnlockKeyWorksUntilItIsEnded) }

func testAnUnlockKeyWorksUntilItIsEnded(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	w.set(d, "bank", "one")
	first, err := d.NewUnlockKey()
	w.ok(err)
	key, err := d.NewUnlockKey()
	w.ok(err)
	w.ok(d.ChangePassphrase(passphrase, passphrase))
	w.reopen(d)
	d.Lock()
	_, err = d.NewUnlockKey()
	w.is(err, keystead.ErrLocked)
	for _, wrong := range [][]byte{nil, first, key[1:]} {
		w.is(d.UnlockWithKey(wrong), keystead.ErrPassphrase)
	}
	w.ok(d.UnlockWithKey(key))
	w.expect(d, "bank", "one")

	w.ok(d.RemoveUnlockKey())
	w.is(d.UnlockWithKey(key), keystead.ErrPassphrase)
	key, err = d.NewUnlockKey()
	w.ok(err)
	w.ok(d.Renew("", passphrase, false))
	w.is(d.UnlockWithKey(key), keystead.ErrPassphrase)
}

func TestAKeystoreKeepsTheLinkKeyOutOfTheFolder(t *testing.T) {
	virtual(t, testAKeystoreKeepsTheLinkKeyOutOfTheFolder)
}

func testAKeystoreKeepsTheLinkKeyOutOfTheFolder(t *testing.T) {
	w := newWorld(t, 1, 1)
	all := w.fleet(2)
	phone, keystore := all[1], newChip()
	w.ok(phone.Close())
	before := w.blank()
	w.ok(os.CopyFS(before.options.Dir, os.DirFS(phone.options.Dir)))

	phone.options.Keystore = keystore
	w.reopen(phone)
	link := keystore.secrets[0][:32]
	if !w.folderHas(before, link) || w.folderHas(phone, link) {
		t.Fatal("the link key should be in the folder until there is a keystore, and not afterwards")
	}
	w.ok(phone.ChangePassphrase(passphrase, passphrase))
	w.reopen(phone)
	phone.Lock()
	phone.Connect()
	w.ok(all[0].WaitSynced(w.context(phone), w.set(all[0], "bank", "one")))
	if w.ok(phone.Close()); w.folderHas(phone, link) {
		t.Fatal("the link key is back in the folder")
	}
	for _, other := range []keystead.Keystore{nil, newChip(), garbler{}} {
		phone.options.Keystore = other
		_, err := keystead.Open(w.context(phone), phone.options)
		w.is(err, keystead.ErrKeystore)
	}
}

func TestAKeystoreThatCannotUnwrapIsNotEntrustedWithTheKey(t *testing.T) {
	virtual(t, testAKeystoreThatCannotUnwrapIsNotEntrustedWithTheKey)
}

func testAKeystoreThatCannotUnwrapIsNotEntrustedWithTheKey(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("phone")
	w.set(d, "bank", "one")
	d.options.Keystore = garbler{}
	w.ok(d.Close())
	_, err := keystead.Open(w.context(d), d.options)
	w.is(err, keystead.ErrKeystore)
	d.options.Keystore = nil
	w.reopen(d)
	w.expect(d, "bank", "one")
}

func TestEditsOutlastTheLossOfAKeystore(t *testing.T) { virtual(t, testEditsOutlastTheLossOfAKeystore) }

func testEditsOutlastTheLossOfAKeystore(t *testing.T) {
	w := newWorld(t, 1, 1)
	owner := w.fleet(1)[0]
	lose := func(name string) *device {
		d := w.blank()
		d.options.Keystore = newChip()
		w.pair(owner, d, name).Disconnect()
		w.set(d, name, "only here")
		w.ok(d.Close())
		d.options.Keystore = newChip()
		return d
	}

	joined := w.pair(owner, lose("joins"), "joins again")
	w.reopen(joined)
	w.expect(joined, "joins", "only here")

	d := lose("recovers")
	stranger, strangersKey, err := keystead.Create(w.context(d), w.blank().options, w.setup("stranger"))
	w.ok(err)
	w.ok(stranger.Close())
	recovery := keystead.Recovery{PaperKey: strangersKey, Name: "recovered", Passphrase: passphrase, KeepOthers: true}
	_, err = keystead.Recover(w.context(d), d.options, recovery, nil)
	w.is(err, keystead.ErrPassphrase)
	recovery.PaperKey = w.paper
	d.Vault, err = keystead.Recover(w.context(d), d.options, recovery, nil)
	w.ok(err)
	w.reopen(d)
	d.Connect()
	w.converge(owner, d)
	w.expect(owner, "recovers", "only here")
}
