package webstore

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
)

// remains implements storage.Remains. The backend keeps no replaced value, so it finds no Others.
type remains struct {
	*store
	finds storage.Finds
}

func (r remains) Found() storage.Finds { return r.finds }
func (r remains) Seal()                { r.sealed = true }

func (r remains) Replace(now time.Time) error {
	return r.install(func(names catalog) { names.rename(vaultName, storage.KeptName(now, storage.DamagedSuffix)) })
}

func (s *store) commitInMemory(writes []kv.Write) {
	for _, w := range writes {
		if s.set(w.Table, w.Key, entryOf(w)); w.Table == kv.Chunks {
			s.loose[string(w.Key)] = w.Value
		}
	}
}

func (f *folder) SalvageInMemory(tableOf storage.TableOf) (storage.Remains, error) {
	left, err := f.gather(tableOf)
	if err != nil {
		return nil, err
	}
	return left, nil
}

// gather makes a store in memory of the vault's entries that are intact, or have one wrong byte.
func (f *folder) gather(tableOf storage.TableOf) (left remains, err error) {
	names, err := f.names()
	if err != nil {
		return left, err
	} else if names[vaultName] == "" {
		return left, kv.ErrNoVault
	}
	left.store = &store{folder: f, place: names[vaultName], contents: newContents(), loose: map[string][]byte{}}
	if err := errors.Join(left.gatherEntries(tableOf), left.gatherChunks()); err != nil {
		return left, err
	}
	if left.Outdated() {
		return left, storage.ErrChanged
	}
	_, stored, _ := mend(nil, left.stored)
	want, err := decodeHead(stored)
	if err != nil && !errors.Is(err, kv.ErrDamaged) {
		return left, err
	}
	left.finds = storage.Finds{Latest: err == nil, Whole: err == nil && want.tally == left.head.tally}
	return left, nil
}

func (s *store) gatherEntries(tableOf storage.TableOf) error {
	all, err := s.folder.db.Range(s.place.entries(), "", 0)
	for _, e := range all {
		if e.Key == s.place.headKey() {
			s.stored = e.Value
			continue
		}
		// No checksum covers the table's digit, so the contents say which it is. Stubs are made anew, from the chunks.
		_, found, _ := s.place.parseEntryKey(e.Key)
		key, entry, ok := mend(found, e.Value)
		if !ok || strings.HasPrefix(e.Key, s.place.entryKey(kv.Chunks, nil)) {
			continue
		}
		t, ok := tableOf(key, entry[:len(entry)-checksum.Size])
		if ok && t != kv.Chunks && (bytes.Equal(key, found) || s.tables[t][string(key)] == nil) {
			s.set(t, key, entry)
		}
	}
	return err
}

func (s *store) gatherChunks() error {
	return eachLarge(s.folder.db, s.place.chunks(), func(name string, stored []byte) error {
		key, err := hex.DecodeString(strings.TrimPrefix(name, s.place.chunks()))
		if chunk, fault := checksum.StripIn(kv.Chunks, key, stored); err == nil && fault == nil {
			s.set(kv.Chunks, key, entryOf(kv.Write{Table: kv.Chunks, Key: key, Value: kv.NonNil(chunk)}))
		}
		return nil
	})
}

// mend returns an entry as it was stored, if no more than one byte of it is wrong.
func mend(key, stored []byte) (goodKey, good []byte, ok bool) {
	if checksum.Check(key, stored) == nil {
		return key, stored, true
	}
	if ways := checksum.Mendings(slices.Concat(key, stored)); ways != nil && len(stored) >= checksum.Size {
		return ways[0][:len(key)], ways[0][len(key):], true
	}
	return nil, nil, false
}

func (f *folder) Salvage(tableOf storage.TableOf) (storage.Remains, error) {
	if !f.writable {
		return nil, storage.ErrReadOnly
	}
	left, err := f.gather(tableOf)
	if err != nil {
		return nil, err
	} else if !f.space().Fits(left.entriesSize()) {
		return nil, ErrFull
	}
	staged, err := f.stage()
	if err == nil {
		err = staged.fill(left)
	}
	if err != nil {
		return nil, errors.Join(err, staged.Close())
	}
	return remains{staged, left.finds}, nil
}

func (s *store) fill(from kv.Disk) error {
	var batch []kv.Write
	size := 0
	for t := range kv.NumTables {
		err := from.Scan(t, func(key, value []byte) (err error) {
			if batch, size = append(batch, kv.Write{Table: t, Key: key, Value: value}), size+len(value); size >= pieceSize {
				err, batch, size = s.Commit(batch), nil, 0
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return s.Commit(batch)
}

// HasRoomToSalvage leaves the measuring to Salvage, since only reading a damaged store tells its size.
func (f *folder) HasRoomToSalvage() bool { return f.writable && f.space().Fits(storage.LeastReserve) }

// WipeFromDamaged also finds an entry whose key or table has a wrong byte, as a salvage would.
func (f *folder) WipeFromDamaged(keys ...[]byte) error {
	return f.wipeEntries(func(key, value []byte) bool {
		mended, _, _ := mend(key, value)
		return slices.ContainsFunc(keys, func(wiped []byte) bool { return bytes.Equal(key, wiped) || bytes.Equal(mended, wiped) })
	})
}

func (f *folder) BlotFromDamaged(secrets ...[]byte) error {
	return f.wipeEntries(func(_, value []byte) bool { return storage.HasPartOf(value, secrets) })
}

func (f *folder) wipeEntries(wiped func(key, value []byte) bool) error {
	names, err := f.names()
	var wipe Change
	for name, p := range names {
		if !strings.HasSuffix(name, storage.DamagedSuffix) {
			continue
		}
		all, fault := f.db.Range(p.entries(), "", 0)
		err = errors.Join(err, fault)
		for _, e := range all {
			if _, key, _ := p.parseEntryKey(e.Key); wiped(key, e.Value) {
				wipe.Put = append(wipe.Put, Entry{Key: e.Key})
			}
		}
	}
	if wipe.Put == nil {
		return err
	}
	return errors.Join(err, f.db.Apply(wipe))
}
