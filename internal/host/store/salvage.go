package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/kv"
)

// The files of a damaged store are kept under these endings, until they expire.
const damagedSuffix, damagedTailSuffix = storage.DamagedSuffix, ".damaged-tail"

// Remains is what a damaged store still had.
type Remains struct {
	// Store is staged, or in memory. It has the entries that are known to have been the present ones.
	*Store
	storage.Finds

	oldTail []byte // nil if there was no such file
}

// Found implements storage.Remains.
func (r *Remains) Found() storage.Finds { return r.Finds }

// Salvage reads all that it can of the folder's vault, which it does not change.
func (f *Folder) Salvage(tableOf storage.TableOf) (*Remains, error) {
	if f.locked == nil {
		return nil, storage.ErrReadOnly
	}
	return f.salvage(tableOf, false)
}

// SalvageInMemory is Salvage that writes nothing. It needs no lock.
func (f *Folder) SalvageInMemory(tableOf storage.TableOf) (*Remains, error) {
	return f.salvage(tableOf, true)
}

func (f *Folder) salvage(tableOf storage.TableOf, inMemory bool) (_ *Remains, err error) {
	seen := f.describeFiles()
	file, err := os.Open(f.path(fileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	found, badFile, err := f.carve(file, tableOf)
	if err != nil {
		return nil, err
	}
	oldTail, badTail, err := f.readPatchy(tailName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	present, others := sortOut(found)
	generation := present[cell{notesTable, string(generationKey)}].stored.start
	want, tallied := readTally(present[cell{notesTable, string(tallyKey)}].stored.start, generation)
	maps.DeleteFunc(present, func(c cell, _ remnant) bool { return c.table == notesTable })
	for _, r := range present {
		want -= tallyOf(r.table, []byte(r.key), r.stored.size, r.stored.start)
	}
	t := tail{}
	t.generation, _ = readGeneration(generation) // The carver has checked it.
	recent, doubtful := t.salvage(oldTail, file)
	left := &Remains{Finds: storage.Finds{Latest: tallied && !t.behind(), BadBlocks: badFile || badTail}, oldTail: oldTail}
	if left.Whole = left.Latest && want == 0; !left.Whole {
		left.Others = doubtful
		for _, r := range others {
			if _, has := present[r.cell]; r.table == kv.Chunks && !has { // Its name proves it, and one that nothing needs is dropped.
				present[r.cell] = r
			} else if r.table != kv.Chunks && r.table != notesTable {
				left.Others = append(left.Others, r.write(r.stored.start))
			}
		}
	}
	if inMemory {
		if left.Store = newInMemory(f, seen, present); left.Outdated() {
			return nil, storage.ErrChanged
		}
		return left, left.Commit(recent)
	}
	if left.Store, err = f.Stage(); err != nil {
		return nil, err
	}
	if err = left.fill(file, present); err == nil {
		err = left.Commit(recent)
	}
	if err != nil {
		return nil, errors.Join(err, left.Close())
	}
	return left, nil
}

func (r remnant) write(stored []byte) kv.Write {
	return kv.Write{Table: r.table, Key: []byte(r.key), Value: stored[:len(stored)-checksum.Size]}
}

// sortOut takes for present an entry whose page is in use, unless another such page has another value for it.
func sortOut(found []remnant) (present map[cell]remnant, others []remnant) {
	present = map[cell]remnant{}
	disputed := map[cell]bool{}
	for _, r := range found {
		rival, has := present[r.cell]
		switch {
		case !r.inUse:
			others = append(others, r)
		case !has || rival.mended && !r.mended:
			present[r.cell] = r
		case !r.mended && !bytes.Equal(r.stored.start, rival.stored.start):
			others, disputed[r.cell] = append(others, rival, r), true
		}
	}
	maps.DeleteFunc(present, func(c cell, _ remnant) bool { return disputed[c] })
	return present, others
}

func (r *Remains) fill(from *os.File, present map[cell]remnant) error {
	need := int64(0)
	for _, entry := range present {
		need += entry.stored.size
	}
	if !r.folder.hasRoom(need) {
		return syscall.ENOSPC
	}
	reader, size := pageWalk{file: from}, 0
	var batch []kv.Write
	for _, c := range slices.SortedFunc(maps.Keys(present), func(a, b cell) int { return cmp.Or(cmp.Compare(a.table, b.table), cmp.Compare(a.key, b.key)) }) {
		stored, err := reader.read(present[c].stored)
		if err != nil {
			return err
		}
		if batch, size = append(batch, present[c].write(stored)), size+len(stored); size >= rewriteBytes {
			if err := r.Commit(batch); err != nil {
				return err
			}
			batch, size = nil, 0
		}
	}
	return r.Commit(batch)
}

// salvage is load for a damaged store. It returns the writes of this generation's records, also those behind one that is
// lost, and then those of any other's. It leaves the tail behind if a record is lost.
func (t *tail) salvage(data []byte, db *os.File) (recent, doubtful []kv.Write) {
	_ = t.readSign(db) // A file that is too short for it has no tally either.
	for at := 0; at < len(data); at += tailBlock {
		record := intact(data[at:])
		if record == nil {
			record = t.mendRecord(data[at:])
		}
		var writes []kv.Write
		if record == nil || format.DecodeStored(record[writesAt:], &writes) != nil {
			continue
		}
		end := at + wholeBlocks(len(record))
		if generation := record[generationAt:writesAt]; !bytes.Equal(generation, t.generation) {
			doubtful, t.ahead = append(doubtful, writes...), t.ahead || descends(generation, t.generation)
		} else if recent, t.signed = append(recent, writes...), max(t.signed, end); at == t.end {
			t.end = end
		}
		at = end - tailBlock
	}
	return recent, slices.DeleteFunc(doubtful, func(w kv.Write) bool { return w.Value == nil })
}

// mendRecord is intact for a record of this generation in which one byte is wrong.
func (t *tail) mendRecord(data []byte) []byte {
	if !t.resembles(data) {
		return nil
	}
	if h := header(data); h.length() <= recordLimit && h.size() <= len(data) {
		for _, mended := range checksum.Mendings(slices.Concat(data[lengthAt:h.size()], data[:lengthAt])) {
			end := len(mended) - checksum.Size
			if record := intact(slices.Concat(mended[end:], mended[:end])); record != nil {
				return record
			}
		}
	}
	// The wrong byte may be in the length.
	data = bytes.Clone(data[:min(len(data), writesAt+recordLimit)])
	length := header(data).length()
	for shift := 0; shift < 32; shift += 8 {
		for wrong := range uint32(256) {
			binary.BigEndian.PutUint32(data[lengthAt:], length^wrong<<shift)
			if record := intact(data); record != nil {
				return record
			}
		}
	}
	return nil
}

// resembles reports whether some bytes begin as a record of this generation does, but for one byte at most.
func (t *tail) resembles(data []byte) bool {
	if len(data) < writesAt || t.generation == nil {
		return false
	}
	wrong := 0
	for i, b := range t.generation {
		if data[generationAt+i] != b {
			wrong++
		}
	}
	return wrong <= 1
}

// HasBrokenTail reports whether the store is Behind by a confirmed record that is there and cannot be read. Salvage may get it back.
func (s *Store) HasBrokenTail() bool { return s.tail.broken }

// Replace makes the salvaged store the folder's vault, and sets the damaged files aside.
func (r *Remains) Replace(now time.Time) error {
	f := r.folder
	// The tail is overwritten in place, so a second name would not keep it.
	if r.oldTail != nil {
		fill := func(file *os.File) error { _, err := file.Write(r.oldTail); return err }
		if err := f.write(storage.KeptName(now, damagedTailSuffix), fill); err != nil {
			return err
		}
	}
	if err := f.duplicate(fileName, storage.KeptName(now, damagedSuffix)); err != nil {
		return err
	}
	if err := r.Install(); err != nil {
		return err
	}
	return r.Settle()
}

// WipeFromDamaged writes zeros over some entries of the Meta table in the damaged stores that are kept. A kept tail that has one is deleted.
func (f *Folder) WipeFromDamaged(keys ...[]byte) error {
	files, err := os.ReadDir(f.dir)
	for _, file := range files {
		switch name := file.Name(); {
		case !strings.HasPrefix(name, storage.KeptPrefix):
		case strings.HasSuffix(name, damagedSuffix):
			err = errors.Join(err, f.wipeEntries(name, func(key, _ []byte) bool {
				return slices.ContainsFunc(keys, func(wiped []byte) bool { return bytes.Equal(key, wiped) })
			}))
		case strings.HasSuffix(name, damagedTailSuffix):
			data, readErr := os.ReadFile(f.path(name))
			if err = errors.Join(err, readErr); slices.ContainsFunc(keys, func(key []byte) bool { return bytes.Contains(data, key) }) {
				err = errors.Join(err, f.discard(name), f.flushNames())
			}
		}
	}
	return err
}

// BlotFromDamaged writes zeros over the entries that have a secret, and in a kept tail over the secret alone.
func (f *Folder) BlotFromDamaged(secrets ...[]byte) error {
	files, err := os.ReadDir(f.dir)
	for _, file := range files {
		switch name := file.Name(); {
		case !strings.HasPrefix(name, storage.KeptPrefix):
		case strings.HasSuffix(name, damagedSuffix):
			err = errors.Join(err, f.wipeEntries(name, func(_, value []byte) bool { return storage.HasPartOf(value, secrets) }))
		case strings.HasSuffix(name, damagedTailSuffix):
			err = errors.Join(err, f.blotFile(name, secrets))
		}
	}
	return err
}

func (f *Folder) blotFile(name string, secrets [][]byte) error {
	data, err := os.ReadFile(f.path(name))
	if err != nil || !storage.HasPartOf(data, secrets) {
		return err
	}
	for _, half := range storage.Halves(secrets) {
		data = bytes.ReplaceAll(data, half, make([]byte, len(half)))
	}
	file, err := os.OpenFile(f.path(name), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, f.flush(file), file.Close())
}

// moveDamagedTo puts the damaged files with a vault that is being left. Only its keys open them, so they need not outlast it.
func (f *Folder) moveDamagedTo(dir string) error {
	files, err := os.ReadDir(f.dir)
	for _, file := range files {
		if name, ending := file.Name(), filepath.Ext(file.Name()); strings.HasPrefix(name, storage.KeptPrefix) && (ending == damagedSuffix || ending == damagedTailSuffix) {
			err = errors.Join(err, f.rename(name, filepath.Join(dir, name)), f.flushDir(f.path(dir)))
		}
	}
	return err
}

func (f *Folder) wipeEntries(name string, wiped func(key, value []byte) bool) error {
	file, err := os.OpenFile(f.path(name), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	if info, err := file.Stat(); err != nil || stillNamed(f.path(fileName), info) == nil {
		return err // A salvage was cut short, and the fault has passed. It is the vault itself.
	}
	found, _, err := f.carve(file, func(key, value []byte) (kv.Table, bool) { return kv.Meta, wiped(key, value) })
	for _, r := range found {
		if err == nil && r.table == kv.Meta {
			_, err = file.WriteAt(make([]byte, r.stored.size), r.stored.at)
		}
	}
	return errors.Join(err, f.flush(file))
}
