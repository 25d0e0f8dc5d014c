package keystead_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/kv"
)

const largeVault = 30 // records of 100 kB, so that snapshots and the attic take several turns

func (w *world) fillLarge(d *device) {
	w.Helper()
	for i := range largeVault {
		_, err := d.Put(keystead.Change{Path: fmt.Sprint("site", i), Set: map[string]string{"password": "first", "notes": strings.Repeat(rand.Text(), 4000)}})
		w.ok(err)
	}
}

// samplesOf returns stretches of the vault's file that lie within ciphertexts.
func (w *world) samplesOf(d *device) (samples [][]byte, file []byte) {
	file, err := os.ReadFile(filepath.Join(d.options.Dir, "vault.db"))
	w.ok(err)
	for at := 0; at+(16<<10) < len(file); at += 64 << 10 {
		if around := file[at : at+(16<<10)]; !bytes.Contains(around, make([]byte, 5)) {
			samples = append(samples, around[:32])
		}
	}
	return samples, file
}

func (w *world) hasAny(d *device, samples [][]byte) (has bool) {
	_, file := w.samplesOf(d)
	for _, s := range samples {
		has = has || bytes.Contains(file, s)
	}
	return has
}

func TestALargeVaultPurgesBesideEditsListsAndBackups(t *testing.T) {
	virtual(t, testALargeVaultPurgesBesideEditsListsAndBackups)
}

func testALargeVaultPurgesBesideEditsListsAndBackups(t *testing.T) {
	testrun.Long(t)
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	w.fillLarge(all[0])
	w.converge(all...)
	for round, path := range []string{"site0", "site1"} {
		history, _ := w.samplesOf(all[0])
		w.purge(all[0], path)
		var readers sync.WaitGroup
		readers.Go(func() {
			for range 5 {
				listed, err := all[0].List(true)
				if backupErr := all[0].Backup(io.Discard); err != nil || backupErr != nil || len(listed) != largeVault-1-round {
					t.Errorf("%d records, %v, %v", len(listed), err, backupErr)
				}
			}
		})
		for i := 2; i < largeVault; i++ {
			w.set(all[i%2], fmt.Sprint("site", i), path)
		}
		readers.Wait()
		if round == 0 {
			w.eventually("the edits have left the file", func() bool { return len(history) > 10 && !w.hasAny(all[0], history) })
		}
		w.converge(all...)
	}
	for _, d := range all {
		w.reopen(d)
		for i := 2; i < largeVault; i++ {
			w.expect(d, fmt.Sprint("site", i), "site1")
		}
	}
	w.quiet(all...)
	w.unpurge(all[0], "site0", "site1")
	w.expect(all[0], "site0", "first")
}

func TestALargeVaultFinishesAPurgeWhenItCloses(t *testing.T) {
	virtual(t, testALargeVaultFinishesAPurgeWhenItCloses)
}

func testALargeVaultFinishesAPurgeWhenItCloses(t *testing.T) {
	testrun.Long(t)
	for _, edits := range []int{0, 20, 60, 120} { // Closing meets the work at different stages.
		w := newWorld(t, 0, 0)
		d := w.create("laptop")
		w.fillLarge(d)
		history, _ := w.samplesOf(d)
		w.purge(d, "site0")
		for i := range edits {
			w.set(d, "other", fmt.Sprint(i))
		}
		w.ok(d.Close())
		if len(history) < 10 || w.hasAny(d, history) {
			t.Fatalf("closed after %d edits, the file has some of %d stretches of its history", edits, len(history))
		}
		w.reopen(d)
		w.unpurge(d, "site0")
	}
}

func TestAWrongBodyOfTheRightSizeIsDamageWhenItIsRead(t *testing.T) {
	virtual(t, testAWrongBodyOfTheRightSizeIsDamageWhenItIsRead)
}

func testAWrongBodyOfTheRightSizeIsDamageWhenItIsRead(t *testing.T) {
	for _, asideFrom := range []int{0, 1} {
		w := newWorld(t, 0, 0)
		d := w.create("only")
		w.set(d, "bank", "old")
		w.set(d, "bank", "new")
		w.ok(d.Close())
		w.rewrite(d, kv.Bodies, func(body []byte) []byte { body[len(body)-1]++; return body })
		d.hooks.AsideFrom = asideFrom
		w.reopen(d)
		if r, err := d.Get("bank"); !errors.Is(err, keystead.ErrDamaged) {
			t.Errorf("Get gives %q, %v", r.Fields["password"], err)
		}
	}
}

func TestOneGetOfALargeVaultMergesNothingElse(t *testing.T) {
	virtual(t, testOneGetOfALargeVaultMergesNothingElse)
}

func testOneGetOfALargeVaultMergesNothingElse(t *testing.T) {
	w := newWorld(t, 1, 0)
	all := w.fleet(2)
	all[1].Lock()
	w.fillLarge(all[0])
	w.converge(all...)
	w.reopen(all[1])
	w.expect(all[1], "site3", "first")
	move, err := all[1].Moved() // as the command does
	all[1].Lock()
	if move != nil || err != nil || !w.status(all[1]).Uncounted {
		t.Fatalf("Moved gives %v, %v, or all records were merged and counted", move, err)
	}
}
