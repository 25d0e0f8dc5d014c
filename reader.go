package keystead

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/store"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/members/keys"
	"keystead.example/keystead/internal/vault/records"
)

// Reader reads a vault as it stood at one moment, no earlier than the call of OpenReader. It is for a second
// process, such as an autofill extension: the app may have the vault open and be writing to it, or may not be running.
//
// A Reader writes nothing, uses no network, holds no file open and needs no Keystore. Its methods are
// those of Vault with the same names, and are safe for concurrent use.
type Reader struct {
	options Options
	mu      sync.Mutex // orders unlocking and closing
	current atomic.Pointer[frozen]
}

// frozen is a Vault on a snapshot. It has no store, and so is never flushed.
type frozen struct {
	*Vault
	snapshot        *store.Snapshot
	seemsRolledBack bool
}

// readerTries bounds how often a Reader starts again because the app has written meanwhile.
const readerTries = 20

// OpenReader reads the vault in o.Dir, locked. To see later changes, open another Reader.
func OpenReader(ctx context.Context, o Options) (*Reader, error) {
	o, err := o.withDefaults()
	if err != nil {
		return nil, err
	}
	r := &Reader{options: o}
	if err := r.load(ctx); err != nil {
		return nil, err
	}
	return r, nil
}

func (r *Reader) load(ctx context.Context) error {
	for range readerTries {
		f, err := freeze(ctx, r.options)
		// The second copy of the head is ahead of a snapshot also if the app has written since.
		if errors.Is(err, ErrChanged) || err == nil && f.seemsRolledBack && f.snapshot.Outdated() {
			continue
		}
		if err == nil {
			r.current.Store(f)
		}
		return err
	}
	return ErrChanged
}

func freeze(ctx context.Context, o Options) (*frozen, error) {
	snapshot, err := store.TakeSnapshot(ctx, o.Dir)
	if err != nil {
		return nil, err
	}
	v := &Vault{options: o, marks: store.Marks(o.StateDir), started: time.Now(), guard: keys.LinkGuard{Optional: true}}
	if v.core, err = core.Open(v.configFor(snapshot)); err != nil {
		return nil, err
	}
	known := v.core.Replica.IsRestored()
	v.checkMarks(v.core)
	if snapshot.Behind() {
		v.core.Replica.Rollback.FoundBehind()
	}
	return &frozen{v, snapshot, v.core.Replica.IsRestored() && !known}, nil
}

// Outdated reports whether the app has stored anything that the Reader does not show.
func (r *Reader) Outdated() bool { return r.current.Load().snapshot.Outdated() }

// Unlock takes the passphrase. Hashing it needs 64 MiB, which is more than some extensions are allowed.
func (r *Reader) Unlock(passphrase []byte) error {
	return r.unlock(func(v *Vault) error { return v.Unlock(passphrase) })
}

// UnlockWithKey takes a key from Vault.NewUnlockKey.
func (r *Reader) UnlockWithKey(key []byte) error {
	return r.unlock(func(v *Vault) error { return v.UnlockWithKey(key) })
}

// unlock merges the records at once, since the app may erase the checkpoint that they start from.
func (r *Reader) unlock(open func(*Vault) error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	for range readerTries {
		v := r.current.Load().Vault
		err := open(v)
		if err == nil {
			err = v.view(func(c *core.Core) error { c.Replica.ShowHandOver(); return c.Replica.Err() })
		}
		if err == nil {
			err = v.read(func(*records.State) error { return nil })
		}
		if !errors.Is(err, ErrChanged) {
			return err
		}
		if err := r.load(context.Background()); err != nil {
			return err
		}
	}
	return ErrChanged
}

// Get returns the record with this path.
func (r *Reader) Get(path string) (Record, error) { return r.current.Load().Get(path) }

// List returns records by path, without fields; all includes trash and archive.
func (r *Reader) List(all bool) ([]Record, error) { return r.current.Load().List(all) }

// Search lists the records that hold all the words.
func (r *Reader) Search(words string) ([]Record, error) { return r.current.Load().Search(words) }

// Logins returns the records that may be filled in at an address.
func (r *Reader) Logins(address string) ([]Record, error) { return r.current.Load().Logins(address) }

// ReadAttachment writes an attachment's contents to w.
func (r *Reader) ReadAttachment(path, name string, w io.Writer) error {
	return r.current.Load().ReadAttachment(path, name, w)
}

// Findings lists what the device has noticed. After an alarm, what the Reader shows may be out of date.
func (r *Reader) Findings() []Finding { return r.current.Load().Findings() }

// Close forgets the keys and records.
func (r *Reader) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	v := r.current.Load()
	v.mu.Lock()
	defer v.mu.Unlock()
	v.closed, v.core = true, nil
}
