// Package webstore is the storage of a device in a browser. It needs only a sorted map with transactions, which
// the package indexeddb gives. docs/spec/storage.md has the keys.
//
// An open store has all its entries in memory but the chunks, of which it has the sizes. So only reading a chunk, committing
// and checking wait for the backend. Each commit is one transaction, made on condition that the store's head is as this
// process left it. A store lies under a random prefix, to which a folder's catalog gives a name. So installing,
// setting aside and moving are each one transaction too, and leave nothing to finish after a crash.
package webstore

import (
	"errors"
	"syscall"

	"keystead.example/keystead/internal/host/storage"
)

// Backend is a map, sorted by keys of ASCII. It is safe for concurrent use, and each call is one transaction.
type Backend interface {
	// Get returns nil for a key that is absent.
	Get(key string) ([]byte, error)
	// Range returns the entries under a prefix whose keys follow after. A limit of zero is none.
	Range(prefix, after string, limit int) ([]Entry, error)
	// Apply makes all of a change or none. After an error none is made, unless it is storage.ErrMaybeSaved.
	Apply(Change) error
	// Lock keeps others from locking a name, or fails with storage.ErrInUse. It ends with the process.
	Lock(name string) (unlock func() error, err error)
	Space() storage.Space
}

// Entry is a key and its value. A nil value stands for none.
type Entry struct {
	Key   string
	Value []byte
}

// Change is one transaction. Its parts are applied in their order here.
type Change struct {
	// If has what must be there, or Apply fails with ErrUnmet.
	If []Entry
	// Drop has prefixes under which all is deleted.
	Drop []string
	Put  []Entry
	// Lazy lets Apply return before the change is durable.
	Lazy bool
}

// Errors of a Backend.
var (
	ErrUnmet = errors.New("the browser's database does not hold what was expected")
	// ErrDisconnected passes, since the next call connects again.
	ErrDisconnected = errors.New("the browser dropped the connection to its database")

	ErrFull    error = kindOf{"the browser has no more room for this site: free some space on the device", syscall.ENOSPC}
	ErrNoLocks error = kindOf{"the browser gives this page no locks: it must be served by https", storage.ErrNoLocks}
)

// Errors of a store that is no longer as it was left.
var (
	ErrCleared     error = kindOf{"the browser has cleared this site's data, and the vault with it: pair this device again", storage.ErrReplaced}
	errOverwritten error = kindOf{"another tab or program has changed the vault in the browser's database: open it again", storage.ErrReplaced}
)

// kindOf matches an error whose own words are about files.
type kindOf struct {
	text string
	kind error
}

func (e kindOf) Error() string { return e.text }
func (e kindOf) Unwrap() error { return e.kind }
