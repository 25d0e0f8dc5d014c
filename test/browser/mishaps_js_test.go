package browser

import (
	"errors"
	"slices"
	"strings"
	"syscall/js"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/host/webstore"
	"keystead.example/keystead/internal/host/webstore/indexeddb"
)

var vaults, marks = indexeddb.New("keystead"), indexeddb.New("keystead-state")

// copyOf returns the change that puts a database back as it is now.
func copyOf(db webstore.Backend) webstore.Change {
	return webstore.Change{Drop: []string{""}, Put: must(db.Range("", "", 0))}
}

// saveIn opens a vault, saves one record and closes it.
func saveIn(t *testing.T, dir, path string) {
	v := reopen(t, dir)
	must(save(v, path))
	must(0, v.Close())
}

func TestMishapADatabaseThatWentBackIsCaughtUnlessTheMarksWentWithIt(t *testing.T) {
	for dir, caught := range map[string]bool{"one database": true, "the whole profile": false} {
		v, _ := create(bounded(t), dir)
		must(0, v.Close())
		oldVaults, oldMarks := copyOf(vaults), copyOf(marks)
		saveIn(t, dir, "bank")
		if must(0, vaults.Apply(oldVaults)); !caught {
			must(0, marks.Apply(oldMarks))
		}
		v = must(keystead.Open(bounded(t), keystead.Options{Dir: dir}))
		if alarms := must(v.Status()).Alarms; slices.ContainsFunc(alarms, func(f keystead.Finding) bool { return f.Kind == "restored" }) != caught {
			t.Errorf("with %s put back, the alarms are %v", dir, alarms)
		}
		must(0, v.Close())
	}
}

func TestMishapAWrongByteInAnEditCostsNothing(t *testing.T) {
	v, _ := create(bounded(t), "rotted")
	must(0, v.Close())
	before := copyOf(vaults).Put
	saveIn(t, "rotted", "bank")
	all := copyOf(vaults).Put
	body := all[slices.IndexFunc(all, func(e webstore.Entry) bool {
		return strings.Contains(e.Key, "/e/2") && !slices.ContainsFunc(before, func(old webstore.Entry) bool { return old.Key == e.Key })
	})]
	body.Value[len(body.Value)/2] ^= 0x10
	must(0, vaults.Apply(webstore.Change{Put: []webstore.Entry{body}}))

	v = must(keystead.Open(bounded(t), keystead.Options{Dir: "rotted"}))
	must(0, v.Unlock(passphrase))
	if has(t, v, "bank"); len(must(webstore.New(vaults, marks).Kept("rotted"))) != 1 {
		t.Error("the damaged store is not kept")
	}
	must(0, v.Close())
}

func TestMishapClearedStorageClosesTheVaultAndSaysWhy(t *testing.T) {
	v, _ := create(bounded(t), "cleared")
	must(0, vaults.Apply(webstore.Change{Drop: []string{""}}))
	if _, err := save(v, "bank"); !errors.Is(err, webstore.ErrCleared) || keystead.ErrorCode(err) != "replaced" {
		t.Fatal(err)
	}
	select {
	case <-v.Done():
	default:
		t.Error("the vault is still open")
	}
	if _, err := keystead.Open(bounded(t), keystead.Options{Dir: "cleared"}); !errors.Is(err, keystead.ErrNoVault) {
		t.Error(err)
	}
}

func TestMishapOnlyTheSaveThatAClearingCutsIsInDoubt(t *testing.T) {
	v, _ := create(bounded(t), "cut")
	js.Global().Get("Function").New(`const put = IDBObjectStore.prototype.put;
		IDBObjectStore.prototype.put = function (...args) {
			IDBObjectStore.prototype.put = put;
			indexedDB.deleteDatabase("keystead");
			return Object.assign(put.apply(this, args), { onsuccess: () => this.transaction.abort() });
		}`).Invoke()
	if _, err := save(v, "bank"); !errors.Is(err, keystead.ErrMaybeSaved) || !errors.Is(err, webstore.ErrCleared) {
		t.Fatal(err)
	}
	if _, err := save(v, "mail"); keystead.ErrorCode(err) != "replaced" {
		t.Fatal(keystead.ErrorCode(err), err)
	}
}
