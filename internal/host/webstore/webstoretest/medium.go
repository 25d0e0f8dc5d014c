// Package webstoretest puts the browser's storage through the suite of storagetest, on any backend.
package webstoretest

import (
	"testing"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/storagetest"
	"keystead.example/keystead/internal/host/webstore"
)

// watched tells its medium of each transaction twice: before it, and when it is made and its answer is on the way.
type watched struct {
	webstore.Backend
	medium *storagetest.Medium
}

func (w watched) Apply(change webstore.Change) error {
	if w.medium.AtWrite == nil {
		return w.Backend.Apply(change)
	}
	if err := w.medium.AtWrite(); err != nil {
		return err
	}
	if err := w.Backend.Apply(change); err != nil {
		return err
	}
	return storage.MaybeSaved(w.medium.AtWrite())
}

// Medium returns one on an empty backend. Its copies are in memory.
func Medium(t *testing.T, db webstore.Backend) *storagetest.Medium {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	all := func() []webstore.Entry {
		entries, err := db.Range("", "", 0)
		must(err)
		return entries
	}
	m := &storagetest.Medium{Dir: "device"}
	m.Storage = webstore.New(watched{db, m}, db)
	m.Clear = func() { must(db.Apply(webstore.Change{Drop: []string{""}})) }
	m.Copy = func() *storagetest.Medium {
		left := new(Memory)
		must(left.Apply(webstore.Change{Put: all()}))
		return Medium(t, left)
	}
	m.Alter = func(change func([]byte) bool) {
		for _, e := range all() {
			if change(e.Value) {
				must(db.Apply(webstore.Change{Put: []webstore.Entry{e}}))
			}
		}
	}
	return m
}
