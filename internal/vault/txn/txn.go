// Package txn gathers what one step of a device changes, until the step commits.
//
// A replica never writes to its disk. It puts its writes into a [Tx], and reads through the same Tx, so that it
// sees them at once. Beside the writes, the Tx has a [Flag] for each thing that a change has put out of date.
// [Tx.Commit] hands over a [Batch], which the host makes durable before it sends anything.
//
// Most reads return no error. The Tx keeps the first failure instead, and Commit reports it, so nothing that was
// worked out from a failed read is ever stored or sent.
//
// The package knows nothing of what the keys and values mean.
package txn

import (
	"bytes"
	"fmt"

	"keystead.example/keystead/internal/labhook"
	"keystead.example/keystead/internal/vault/kv"
)

// AtticFile is one erasure, sealed. It must be durable before the writes that it came with.
type AtticFile struct {
	Name string // its time, a hyphen, and part of its hash
	Data []byte
}

// Batch is what has changed between two commits.
type Batch struct {
	// Attic must be durable before Writes are. The attic's files in Expired are deleted after them.
	Attic   []AtticFile
	Writes  []kv.Write
	Expired []string
	// Scrub says that Writes replace data that should not linger in free space. With ScrubNow
	// that is keys, and the step must not end before they are gone.
	Scrub, ScrubNow bool

	// Changed says that records may differ, and StatusChanged that the status may.
	Changed, StatusChanged bool
	// Faults lists stored data that has turned out to be unusable. It holds no secret.
	Faults []error
	Trace  labhook.Commit
}

// Tx is a disk together with the changes that are not on it yet. One Tx serves for all of a replica's steps.
type Tx struct {
	disk    kv.Disk
	batch   Batch
	flags   Flag
	pending map[cell][]byte
	// committed says that pending has been handed over. Reads still need it until it is on disk.
	committed bool
	err       error // the first failed read
}

type cell struct {
	table kv.Table
	key   string
}

// New returns a Tx with no changes.
func New(disk kv.Disk) *Tx { return &Tx{disk: disk, pending: map[cell][]byte{}} }

// Put sets a key, or deletes it if value is nil.
func (tx *Tx) Put(t kv.Table, key, value []byte) {
	tx.Written()
	tx.batch.Writes = append(tx.batch.Writes, kv.Write{Table: t, Key: key, Value: value})
	tx.pending[cell{t, string(key)}] = value
}

// Get reads a key that must exist, and keeps a failure for Commit. The caller must not change the value.
func (tx *Tx) Get(t kv.Table, key []byte) []byte {
	if value, ok := tx.pending[cell{t, string(key)}]; ok {
		return value
	}
	value, err := tx.Copy(t, key)
	tx.Fail(err)
	return value
}

// Copy is Get for a caller that writes to the value, or can do without it. It changes nothing, so calls may overlap.
func (tx *Tx) Copy(t kv.Table, key []byte) ([]byte, error) {
	if value, ok := tx.pending[cell{t, string(key)}]; ok {
		return bytes.Clone(value), nil
	}
	value, err := tx.disk.Get(t, key)
	if err == nil && value == nil {
		err = fmt.Errorf("%w: an entry is missing", kv.ErrDamaged)
	}
	return value, err
}

// Optional is Get for a key of the Meta table that may be absent.
func (tx *Tx) Optional(key []byte) []byte {
	value, ok := tx.pending[cell{kv.Meta, string(key)}]
	if !ok {
		var err error
		value, err = tx.disk.Get(kv.Meta, key)
		tx.Fail(err)
	}
	return value
}

// Stored returns the disk alone, without the writes that are not on it yet.
func (tx *Tx) Stored() kv.Disk { return tx.disk }

// HideDeleted makes scans of Stored pass over the keys whose deletion is pending, until restore is called.
func (tx *Tx) HideDeleted() (restore func()) {
	disk := tx.disk
	tx.disk = withoutDeleted{disk, tx.pending}
	return func() { tx.disk = disk }
}

type withoutDeleted struct {
	kv.Disk
	pending map[cell][]byte
}

func (d withoutDeleted) Scan(t kv.Table, visit func(key, value []byte) error) error {
	return d.Disk.Scan(t, func(key, value []byte) error {
		if next, ok := d.pending[cell{t, string(key)}]; ok && next == nil {
			return nil
		}
		return visit(key, value)
	})
}

// Fail keeps an error for Commit, unless it is nil or an earlier one is kept.
func (tx *Tx) Fail(err error) {
	if tx.err == nil {
		tx.err = err
	}
}

// Err returns the first failure. It never goes away.
func (tx *Tx) Err() error { return tx.err }

// Reject reports stored data that is unusable, where the step can go on without it.
func (tx *Tx) Reject(err error) { tx.batch.Faults = append(tx.batch.Faults, err) }

// AddToAttic adds a file to the attic.
func (tx *Tx) AddToAttic(file AtticFile) { tx.batch.Attic = append(tx.batch.Attic, file) }

// Expire deletes a file of the attic.
func (tx *Tx) Expire(name string) { tx.batch.Expired = append(tx.batch.Expired, name) }

// Trace is where a step describes itself to the lab's checkers.
func (tx *Tx) Trace() *labhook.Commit { return &tx.batch.Trace }

// Peek returns what Commit would. The caller must not change it.
func (tx *Tx) Peek() Batch {
	batch := tx.batch
	batch.Changed, batch.StatusChanged, batch.Scrub, batch.ScrubNow = tx.Has(Records), tx.Has(Status), tx.Has(Scrub|Erased), tx.Has(Scrub)
	return batch
}

// MustWrite reports whether something has to be durable before the device sends anything.
func (tx *Tx) MustWrite() bool { return tx.Has(State) || len(tx.batch.Writes) > 0 }

// Commit hands over what has changed, and begins the next batch. If it returns an error, the batch must not be written.
func (tx *Tx) Commit() (Batch, error) {
	batch := tx.Peek()
	tx.batch, tx.committed = Batch{}, true
	tx.Clear(Records | Status | Scrub | Erased)
	return batch, tx.err
}

// Written says that the last Commit's writes are on disk. Any later Put implies it.
func (tx *Tx) Written() {
	if tx.committed {
		tx.committed = false
		clear(tx.pending)
	}
}
