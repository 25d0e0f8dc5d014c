package keystead_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
)

func TestPassphraseGuardsAndChanges(t *testing.T) { virtual(t, testPassphraseGuardsAndChanges) }

func testPassphraseGuardsAndChanges(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	w.set(d, "bank", "a secret value")
	if _, err := keystead.Open(t.Context(), d.options); !errors.Is(err, keystead.ErrInUse) {
		t.Errorf("a second Open gives %v", err)
	}
	w.ok(d.ChangePassphrase(passphrase, []byte("next")))
	d.Lock()
	if _, err := d.Get("bank"); !errors.Is(err, keystead.ErrLocked) {
		t.Errorf("Get while locked gives %v", err)
	}
	if err := d.Unlock(passphrase); !errors.Is(err, keystead.ErrPassphrase) {
		t.Errorf("the old passphrase gives %v", err)
	}
	w.ok(d.Unlock([]byte("next")))
	w.expect(d, "bank", "a secret value")
	w.ok(d.Close())
	if file, _ := os.ReadFile(filepath.Join(d.options.Dir, "vault.db")); bytes.Contains(file, []byte("secret value")) || len(file) == 0 {
		t.Error("the store holds a value in the clear")
	}
	if _, _, err := keystead.Create(t.Context(), d.options, w.setup("again")); !errors.Is(err, keystead.ErrExists) {
		t.Errorf("a second Create gives %v", err)
	}
}

// Damage gives an error, or leaves the answers right, or at worst says that it may have lost some.
func TestDamagedStoreNeverGivesAWrongAnswer(t *testing.T) {
	virtual(t, testDamagedStoreNeverGivesAWrongAnswer)
}

func testDamagedStoreNeverGivesAWrongAnswer(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 0, 0)
	d := w.create("only")
	const count = 40
	for i := range count {
		w.set(d, fmt.Sprint(i), fmt.Sprint("value ", i))
	}
	w.ok(d.Close())
	name := filepath.Join(d.options.Dir, "vault.db")
	good, err := os.ReadFile(name)
	w.ok(err)
	marks := os.DirFS(d.options.StateDir)
	random, noticed := rand.New(rand.NewPCG(1, 2)), 0
	for round := range 200 {
		bad := bytes.Clone(good)
		switch at := random.IntN(len(bytes.TrimRight(good, "\x00"))); round % 4 {
		case 0:
			bad = bad[:at*min(round, 1)]
		case 1:
			clear(bad[at&^4095:][:4096])
		case 2:
			bad[at&^4095+random.IntN(64)] ^= 1 << random.IntN(8)
		default:
			bad[at] ^= 1 << random.IntN(8)
		}
		w.ok(os.WriteFile(name, bad, 0o600))
		// A rollback noticed in one round must not excuse the next.
		d.options.StateDir = t.TempDir()
		w.ok(os.CopyFS(d.options.StateDir, marks))
		v, err := keystead.Open(t.Context(), d.options)
		alarmed := false
		if err == nil {
			err = v.Unlock(passphrase)
			alarmed = found(&device{Vault: v}, "restored") != nil
			for i := 0; i < count && err == nil; i++ {
				var r keystead.Record
				if r, err = v.Get(fmt.Sprint(i)); err == nil && r.Fields["password"] != fmt.Sprint("value ", i) {
					t.Fatalf("round %d: record %d reads %q", round, i, r.Fields["password"])
				}
				if doubts, _ := v.Doubts(); errors.Is(err, keystead.ErrNotFound) && alarmed && len(doubts) > 0 {
					err = nil
				}
			}
			_ = v.Close()
		}
		if err != nil && !errors.Is(err, keystead.ErrDamaged) {
			t.Fatalf("round %d: %v", round, err)
		} else if err != nil || alarmed {
			noticed++
		}
	}
	if noticed < 50 {
		t.Errorf("only %d rounds hit anything", noticed)
	}
}

func TestReadsMeetLocksAndIncomingEdits(t *testing.T) { virtual(t, testReadsMeetLocksAndIncomingEdits) }

func testReadsMeetLocksAndIncomingEdits(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	writer, reader := all[0], all[1]
	for round := range 30 {
		var busy sync.WaitGroup
		for range 3 {
			busy.Go(func() {
				if paths, err := reader.Paths(true); len(paths) < round && !errors.Is(err, keystead.ErrLocked) {
					t.Errorf("round %d has %d records: %v", round, len(paths), err)
				}
			})
		}
		if round%2 == 0 {
			busy.Go(reader.Lock)
		}
		w.set(writer, fmt.Sprint(round), "value")
		busy.Wait()
		w.ok(reader.Unlock(passphrase))
		w.converge(all...)
		w.expect(reader, fmt.Sprint(round), "value")
		reader.Lock()
		w.ok(reader.Unlock(passphrase))
	}
}

func TestOpenRewritesAStoreThatCouldNotBeRewrittenBefore(t *testing.T) {
	virtual(t, testOpenRewritesAStoreThatCouldNotBeRewrittenBefore)
}

func testOpenRewritesAStoreThatCouldNotBeRewrittenBefore(t *testing.T) {
	w := newWorld(t, 0, 0)
	d := w.create("only")
	name := filepath.Join(d.options.Dir, "vault.db")
	w.ok(os.MkdirAll(filepath.Join(name+".new", "in the way"), 0o700))
	w.ok(d.ChangePassphrase(passphrase, []byte("next")))
	w.ok(d.Close())
	w.ok(os.RemoveAll(name + ".new"))
	w.ok(os.Link(name, name+".old"))

	v, err := keystead.Open(t.Context(), d.options)
	w.ok(err)
	w.ok(errors.Join(v.Unlock([]byte("next")), v.Close()))
	before, err := os.Stat(name + ".old")
	w.ok(err)
	if after, err := os.Stat(name); err != nil || os.SameFile(before, after) {
		t.Errorf("the file that held the keys under the old passphrase is still in use (%v)", err)
	}
}
