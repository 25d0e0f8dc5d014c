package keystead_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

// Each call checks the passphrase, hashes outside the lock, and only then stores what it made.
func TestAPassphraseThatWasReportedAsSetWorks(t *testing.T) {
	testrun.Long(t)
	t.Parallel()
	for name, rival := range map[string]func(*device) error{
		"change": func(d *device) error { return d.ChangePassphrase(passphrase, []byte("rival")) },
		"renew":  func(d *device) error { return d.Renew("", passphrase, false) },
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 0, 0)
			for range 20 {
				d, next, done := w.create("a"), []byte("next"), make(chan error)
				go func() { done <- rival(d) }()
				err := d.ChangePassphrase(passphrase, next)
				switch rivalErr := <-done; {
				case err != nil:
					w.ok(rivalErr)
				case name == "change" && rivalErr == nil:
					t.Fatal("both changes succeeded")
				default:
					w.ok(d.Unlock(next))
				}
				w.ok(d.Close())
			}
		})
	}
}

func TestCreateMakesNoVaultWhosePaperKeyIsLost(t *testing.T) {
	t.Parallel()
	for name, show := range map[string]func(dir string) error{
		"it cannot be shown": func(string) error { return errors.New("the printer is out of paper") },
		"the store fails once it has its name": func(dir string) error {
			staged := filepath.Join(dir, "vault.db.new")
			return errors.Join(os.Remove(staged), os.WriteFile(staged, []byte("garbage"), 0o600))
		},
	} {
		subtest(t, name, func(t *testing.T) {
			w := newWorld(t, 0, 0)
			d, setup := w.blank(), w.setup("a")
			setup.ShowPaperKey = func(string) error {
				if _, err := os.Stat(filepath.Join(d.options.Dir, "vault.db")); err == nil {
					t.Error("a kill now would leave a vault without its key")
				}
				return show(d.options.Dir)
			}
			if _, _, err := keystead.Create(w.context(d), d.options, setup); err == nil {
				t.Fatal("Create succeeded")
			}
			var shown, key string
			var err error
			setup.ShowPaperKey = func(key string) error { shown = key; return nil }
			if d.Vault, key, err = keystead.Create(w.context(d), d.options, setup); err != nil || key != shown {
				t.Fatalf("the second try: %v", err)
			}
		})
	}
}

func TestAFailedRenewLeavesTheVaultUnlocked(t *testing.T) {
	virtual(t, testAFailedRenewLeavesTheVaultUnlocked)
}

func testAFailedRenewLeavesTheVaultUnlocked(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("a")
	w.set(d, "mail", "one")
	d.FailNextWrite()
	if d.Renew("", passphrase, false) == nil {
		t.Fatal("Renew succeeded")
	}
	w.expect(d, "mail", "one")
}
