package webstore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/kv"
)

// What is copied goes in pieces of this size, so that it is never all in memory.
const pieceSize = 1 << 20

// pieces writes a file, a transaction for each piece.
type pieces struct {
	db    Backend
	place place
	count int
}

func (p *pieces) Write(data []byte) (written int, err error) {
	for ; written < len(data) && err == nil; p.count++ {
		piece, key := data[written:min(written+pieceSize, len(data))], fmt.Sprintf("%s%08x", p.place, p.count)
		if err = p.db.Apply(Change{Put: []Entry{{key, checksum.Add([]byte(key), piece)}}}); err == nil {
			written += len(piece)
		}
	}
	return written, err
}

// writeFile makes a file whole and durable, or not at all.
func (f *folder) writeFile(name string, fill func(io.Writer) error) error {
	file := &pieces{db: f.db, place: newPlace()}
	if err := f.edit(Change{}, func(names catalog) error { names[partialName] = file.place; return nil }); err != nil {
		return err
	}
	w := bufio.NewWriterSize(file, pieceSize)
	if err := errors.Join(fill(w), w.Flush()); err != nil {
		return errors.Join(err, f.remove(oneOf(partialName)))
	}
	return f.edit(Change{}, func(names catalog) error {
		if names[partialName] != file.place {
			return ErrCleared
		}
		names.rename(partialName, name)
		return nil
	})
}

func (f *folder) readFile(name string, visit func(key string, stored []byte) error) error {
	names, err := f.names()
	if err != nil {
		return err
	} else if names[name] == "" {
		return fs.ErrNotExist
	}
	return eachLarge(f.db, string(names[name]), visit)
}

// eachLarge visits the entries under a prefix, and reads only a few at a time.
func eachLarge(db Backend, prefix string, visit func(key string, stored []byte) error) error {
	const few = 4
	for after := ""; ; {
		some, err := db.Range(prefix, after, few)
		if err != nil || len(some) == 0 {
			return err
		}
		for _, e := range some {
			if err := visit(e.Key, e.Value); err != nil {
				return err
			}
			after = e.Key
		}
	}
}

func (f *folder) Attic() ([]string, error) {
	names, err := f.list(storage.AtticPrefix)
	return lists.Map(names, func(name string) string { return strings.TrimPrefix(name, storage.AtticPrefix) }), err
}

func (f *folder) AddToAttic(name string, data []byte) error {
	return f.writeFile(storage.AtticFileName(name), func(w io.Writer) error {
		_, err := w.Write(data)
		return err
	})
}

// ReadAttic leaves it to the caller to find damage, as with a file.
func (f *folder) ReadAttic(name string) ([]byte, error) {
	var data bytes.Buffer
	err := f.readFile(storage.AtticFileName(name), func(_ string, stored []byte) error {
		data.Write(stored[:max(len(stored)-checksum.Size, 0)])
		return nil
	})
	return data.Bytes(), err
}

func (f *folder) RemoveFromAttic(names ...string) error {
	if len(names) == 0 {
		return nil
	}
	return f.remove(oneOf(lists.Map(names, storage.AtticFileName)...))
}

func (f *folder) AtticRoom() int64 { return f.space().ForAttic() }

func (f *folder) openEarlier(name string) (*store, error) {
	if names, err := f.names(); err == nil && names[name] != "" && names[name] == names[vaultName] {
		return &store{folder: f, closed: true}, storage.ErrNotEarlier
	}
	return f.open(name)
}

func (f *folder) AmendEarlier(name string, plan func(kv.Disk) ([]kv.Write, error)) error {
	earlier, err := f.openEarlier(name)
	if err != nil {
		return err
	}
	return earlier.amend(plan)
}

func (s *store) amend(plan func(kv.Disk) ([]kv.Write, error)) error {
	writes, err := plan(s)
	if err != nil || len(writes) == 0 {
		return err
	}
	return s.Commit(writes)
}

func (f *folder) Reinstate(name string) error {
	return f.edit(Change{}, func(names catalog) error {
		if names[name] == "" {
			return fs.ErrNotExist
		}
		names.rename(name, vaultName)
		return nil
	})
}

// KeepSealed does not begin a backup that would fill the quota.
func (f *folder) KeepSealed(kept storage.Store, backUp func(io.Writer) error) error {
	earlier := kept.(*store)
	if !f.space().Fits(earlier.entriesSize() + storage.LeastReserve) {
		return ErrFull
	}
	return f.writeFile(storage.SealedName(earlier.name), backUp)
}

func (f *folder) DropEarlier(name string) error { return f.remove(oneOf(name)) }

func (f *folder) Expire(timed func(stamps []string) (expired []string)) (earlier []string) {
	kept, err := f.list(storage.KeptPrefix)
	if err != nil {
		return nil
	}
	earlier, others := storage.Expired(kept, timed)
	if others != nil {
		_ = f.remove(oneOf(others...)) // The next start tries again.
	}
	return earlier
}

func (f *folder) RemoveKept() error {
	return errors.Join(f.remove(func(name string) bool { return strings.HasPrefix(name, storage.KeptPrefix) }), f.DropOld())
}
