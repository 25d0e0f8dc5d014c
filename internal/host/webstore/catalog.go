package webstore

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// Names in a catalog. The package storage has the others.
const (
	vaultName   = "vault"
	stagedName  = "staged"
	partialName = "partial" // a file that is being written
)

// A place is the prefix under which one store or file lies.
type place string

func newPlace() place { return place("data/" + rand.Text() + "/") }

// A catalog is a folder's names. A place may have two, and is deleted with its last.
type catalog map[string]place

// rename does nothing if there is no such name.
func (c catalog) rename(from, to string) {
	if p := c[from]; p != "" {
		delete(c, from)
		c[to] = p
	}
}

// hand gives another folder all whose names are picked.
func (c catalog) hand(to catalog, picked func(name string) bool) {
	for name, p := range c {
		if picked(name) {
			to[name] = p
			delete(c, name)
		}
	}
}

func catalogPrefix(dir string) string { return "folder/" + hex.EncodeToString([]byte(dir)) + "/" }

// catalogKeys are those of two copies, since without a catalog nothing would lead to the vault.
func catalogKeys(dir string) [2]string {
	return [2]string{catalogPrefix(dir) + "0", catalogPrefix(dir) + "1"}
}

// readCatalog also returns the copies as they are stored.
func readCatalog(db Backend, dir string) (names catalog, copies []Entry, err error) {
	found, err := db.Range(catalogPrefix(dir), "", 0)
	if err != nil {
		return nil, nil, err
	}
	for _, key := range catalogKeys(dir) {
		e := Entry{Key: key}
		if at := slices.IndexFunc(found, func(e Entry) bool { return e.Key == key }); at >= 0 {
			e = found[at]
		}
		if copies = append(copies, e); names == nil {
			names = decodeCatalog(e)
		}
	}
	if names == nil && len(found) > 0 {
		return nil, nil, fmt.Errorf("%w: the list of its parts cannot be read", kv.ErrDamaged)
	} else if names == nil {
		names = catalog{}
	}
	return names, copies, nil
}

// decodeCatalog returns nil for a copy that is missing or damaged.
func decodeCatalog(e Entry) (names catalog) {
	data, err := checksum.Strip([]byte(e.Key), e.Value)
	if err != nil || format.DecodeStored(data, &names) != nil {
		return nil
	}
	return names
}

func (f *folder) names() (catalog, error) {
	names, _, err := readCatalog(f.db, f.dir)
	return names, err
}

// list returns the folder's names that have a prefix, in order.
func (f *folder) list(prefix string) ([]string, error) {
	names, err := f.names()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(names)), func(name string) bool { return !strings.HasPrefix(name, prefix) }), err
}

// edit changes the folder's names, and deletes what no longer has one, in one transaction with another change.
func (f *folder) edit(with Change, change func(catalog) error) error {
	return f.editAll(with, func(all []catalog) error { return change(all[0]) }, f.dir)
}

// editAll is edit for several folders at once.
func (f *folder) editAll(with Change, change func([]catalog) error, dirs ...string) error {
	if !f.writable {
		return storage.ErrReadOnly
	}
	var before, after []catalog
	for _, dir := range dirs {
		names, copies, err := readCatalog(f.db, dir)
		if err != nil {
			return err
		}
		before, after, with.If = append(before, names), append(after, maps.Clone(names)), append(with.If, copies...)
	}
	if err := change(after); err != nil || slices.EqualFunc(before, after, maps.Equal) {
		return err
	}
	unnamed := placesIn(before)
	for p := range placesIn(after) {
		delete(unnamed, p)
	}
	for p := range unnamed {
		with.Drop = append(with.Drop, string(p))
	}
	for i, dir := range dirs {
		for _, key := range catalogKeys(dir) {
			e := Entry{Key: key}
			if len(after[i]) > 0 {
				e.Value = checksum.Add([]byte(key), format.Encode(after[i]))
			}
			with.Put = append(with.Put, e)
		}
	}
	if err := f.db.Apply(with); !errors.Is(err, ErrUnmet) {
		return err
	}
	return errOverwritten
}

func placesIn(all []catalog) map[place]bool {
	places := map[place]bool{}
	for _, names := range all {
		for _, p := range names {
			places[p] = true
		}
	}
	return places
}

// remove deletes the names that are picked.
func (f *folder) remove(picked func(name string) bool) error {
	return f.edit(Change{}, func(names catalog) error {
		names.hand(catalog{}, picked)
		return nil
	})
}

func oneOf(names ...string) func(string) bool {
	return func(name string) bool { return slices.Contains(names, name) }
}
