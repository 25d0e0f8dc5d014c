// Package storage is what a device asks of the place that keeps it. host/store gives that with files, and host/webstore
// in a browser. The package storagetest holds both to what is promised here.
package storage

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// Storage keeps devices, each in a folder with a name. It is safe for concurrent use. A Folder and its stores are not,
// except where they say so.
type Storage interface {
	// Lock takes a folder, or fails with ErrInUse. Unless create is set, it must hold a vault.
	Lock(dir string, create bool) (Folder, error)
	// Scratch names an empty folder for a store that is only staged.
	Scratch() (dir string, remove func() error, err error)
	// Marks returns the second copies of the head that are kept under a name, apart from every folder.
	Marks(stateDir string) Marks

	// The rest need no lock on the folder, and write nothing.

	// Snapshot reads the vault in dir. After kv.ErrDamaged, what it returns can still be salvaged.
	Snapshot(ctx context.Context, dir string) (Snapshot, error)
	// Earlier names the stores that SetAside has left in dir.
	Earlier(dir string) ([]string, error)
	// OpenEarlier opens one of those, to be read.
	OpenEarlier(dir, name string) (Store, error)
}

// Folder is one device's stores, and what else it keeps.
type Folder interface {
	// HasVault reports whether the folder holds a vault, or might.
	HasVault() bool
	// Open checks and opens the vault, and clears away what a crash interrupted. After an error the store must still be closed.
	Open() (Store, error)
	// Stage starts an empty store, which is not the vault until Install.
	Stage() (Store, error)
	// Erase deletes the vault, whose store must be closed, and all that is kept beside it. A crash leaves it whole or gone,
	// and in the second case the next Lock deletes the rest.
	Erase() error
	Unlock() error

	// SkipFlushes and MeasureBy are for the lab's hooks.
	SkipFlushes()
	MeasureBy(func() Space)

	Attic
	Kept
	Mover
	Salvager
}

// Attic is the files that hold erased history. Each change is whole and durable.
type Attic interface {
	// Attic lists their names, oldest first.
	Attic() ([]string, error)
	AddToAttic(name string, data []byte) error
	ReadAttic(name string) ([]byte, error)
	RemoveFromAttic(names ...string) error
	// AtticRoom returns how large a new one may be.
	AtticRoom() int64
}

// Kept is what a folder has set aside: the stores that it had before it was paired again, backups of those, and damaged ones.
type Kept interface {
	// AmendEarlier commits to an earlier store the writes that plan returns.
	AmendEarlier(name string, plan func(kv.Disk) ([]kv.Write, error)) error
	// Reinstate makes an earlier store the vault again. The present one must have been vacated.
	Reinstate(name string) error
	// KeepSealed writes a backup of an earlier store, which expires as if set aside with that.
	KeepSealed(earlier Store, backUp func(io.Writer) error) error
	DropEarlier(name string) error
	// Expire deletes what Expired picks, but for the earlier stores, whose names it returns.
	Expire(timed func(stamps []string) (expired []string)) (earlier []string)
	// RemoveKept deletes all of it, however young, and OldDir too.
	RemoveKept() error
}

// Mover changes a folder to another vault, with Store.Supplant.
type Mover interface {
	// NextDir returns where to make the vault that is to take this one's place. The next Open deletes what is left there.
	NextDir() (string, error)
	// IsNext reports whether the folder is another's NextDir.
	IsNext() bool
	// SettleMove finishes a move that has happened, and clears away any other.
	SettleMove() error
	// OldDir returns the folder with the vault that was left, which opens only for reading, or "" if that is not kept.
	OldDir() string
	// AmendOld is AmendEarlier for that vault, and for each one that was left before it. It returns a result for each.
	AmendOld(plan func(kv.Disk) ([]kv.Write, error)) []error
	// DropOld deletes them all.
	DropOld() error
}

// Salvager reads a damaged vault, which it does not change.
type Salvager interface {
	// Salvage stages what is left.
	Salvage(TableOf) (Remains, error)
	// SalvageInMemory writes nothing.
	SalvageInMemory(TableOf) (Remains, error)
	// HasRoomToSalvage reports whether Salvage is likely to be able to write.
	HasRoomToSalvage() bool
	// WipeFromDamaged takes some entries of the Meta table out of the damaged stores that are kept.
	WipeFromDamaged(keys ...[]byte) error
	// BlotFromDamaged takes some secrets out of them, with the entries that have one.
	BlotFromDamaged(secrets ...[]byte) error
}

// TableOf says to which table an entry belongs, or false if it is no entry of any.
type TableOf func(key, value []byte) (kv.Table, bool)

// Store is a device's tables.
type Store interface {
	kv.Disk
	// Commit makes all the writes or none, and returns once they are durable where the next Open
	// will look. It may keep their values. After an error none is made, unless it is ErrMaybeSaved.
	Commit([]kv.Write) error
	// Check returns ErrReplaced, from then on, once the folder no longer holds what was left there.
	Check() error
	// Trim gives back what memory it can, and makes the store usable again after a failure.
	Trim() error
	// Close writes nothing, and deletes a store that was never installed.
	Close() error
	// Freeze must be called under owner, the lock that guards the store.
	Freeze(owner sync.Locker) (*Frozen, error)

	ReadOnly() bool
	// InMemory reports whether the store was salvaged for reading only.
	InMemory() bool
	// Behind reports whether the store can tell that it lacks commits which it once confirmed.
	Behind() bool
	// HasBrokenTail reports whether a salvage may get those back.
	HasBrokenTail() bool
	// Room returns how many more bytes of attachments it should take, so that records can still be saved.
	Room() int64

	// Audit and AuditInTurns look for damage that has come since opening, but not inside chunks.
	Audit() error
	AuditInTurns(txn.Turn) error
	// RewriteMended stores anew the chunks that reads have had to mend. If there were any, it says so with kv.ErrDamaged.
	RewriteMended() error

	Placer
	Scrubber
	Upkeep
}

// Placer changes which store is a folder's vault. A crash leaves either the one or the other, whole.
type Placer interface {
	// Install makes a staged store the vault, in place of any other.
	Install() error
	// Withdraw closes a folder's first vault, whose Install has failed, and removes whatever that left.
	Withdraw() error
	// Vacate closes the vault, so that another can take its place.
	Vacate() error
	// SetAside is Vacate, and keeps the vault as an earlier store too.
	SetAside(now time.Time) error
	// Supplant closes both stores, and makes next, which is in NextDir, the vault. This one stays in OldDir, with its own OldDir inside.
	// After ErrMaybeSaved the folder has either vault, and after any other error this one.
	Supplant(next Store) error
}

// Scrubber takes deleted data out of the medium, as far as a store can reach that.
type Scrubber interface {
	// Erasing says that a scrub will follow the next Commit. If a crash comes between, Open does it.
	Erasing()
	Unscrubbed() bool
	// ScrubInTurns touches the store only in turns. After ErrInterrupted it must be begun again.
	ScrubInTurns(txn.Turn) error
	// Size returns how many bytes a scrub would rewrite.
	Size() int64
}

// Upkeep is the housekeeping that a store may want. No commit's durability depends on it.
type Upkeep interface {
	// Prepare says that commits are coming, and Last that Settle will follow the next.
	Prepare()
	Last()
	// Settle comes before a clean Close.
	Settle() error
	// Crowded reports whether a call of Tidy would spare a later Commit some waiting.
	Crowded() bool
	Tidy() error
	// Shrink gives unused space back, even on a full disk.
	Shrink() error
	// CanMap refuses bulk data that this build could not address beside the records.
	CanMap(size int64) error
}

// Snapshot is a vault's tables as they stood at one moment, while another process may be writing to them.
// Reading a chunk that has been erased since fails with ErrChanged.
type Snapshot interface {
	kv.Disk
	Behind() bool
	// Outdated reports whether anything has been stored since.
	Outdated() bool
	SalvageInMemory(TableOf) (Remains, error)
}

// Remains is a store, staged or in memory, with the entries of a damaged one that are known to have been the present ones.
type Remains interface {
	Store
	Found() Finds
	// Replace makes staged remains the vault, and sets the damaged store aside.
	Replace(now time.Time) error
	// Seal is Replace for remains in memory, which are then read-only.
	Seal()
	// Outdated reports whether the store that remains in memory were made from has been written to since.
	Outdated() bool
}

// Finds is what a salvage has learnt.
type Finds struct {
	// Latest says that the remains are of the last commit, and Whole that the tally proves that no entry is missing.
	Latest, Whole bool
	// Others are entries that may have been replaced or deleted since. There are none if it is whole.
	Others []kv.Write
	// BadBlocks says that the disk cannot read some of the files, however often it is asked.
	BadBlocks bool
}

// Marks keeps second copies of the head. They need not be durable: one that lags raises no false alarm.
type Marks interface {
	// Read returns the mark with a name, or a zero one.
	Read(name format.DeviceID) kv.Mark
	Write(name format.DeviceID, mark kv.Mark) error
	// Tickets returns the cache with a name, which reads as empty under any other key.
	Tickets(name format.DeviceID, key crypt.Secret) Tickets
}

// Tickets keeps a device's tickets for datagrams between runs. It may lose them.
type Tickets interface {
	Load() []byte
	Save([]byte)
}

// HasPartOf reports whether a value has either half of one of some secrets. One damaged place leaves a half whole.
func HasPartOf(value []byte, secrets [][]byte) bool {
	return slices.ContainsFunc(Halves(secrets), func(half []byte) bool { return bytes.Contains(value, half) })
}

// Halves cuts some secrets in two, and leaves out those that are so short that an edit might have a half by chance.
func Halves(secrets [][]byte) (halves [][]byte) {
	const least = 16
	for _, s := range secrets {
		if len(s) >= 2*least {
			halves = append(halves, s[:len(s)/2], s[len(s)/2:])
		}
	}
	return halves
}
