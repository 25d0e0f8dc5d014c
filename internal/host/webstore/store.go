package webstore

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"keystead.example/keystead/internal/host/storage"
	"keystead.example/keystead/internal/host/storage/checksum"
	"keystead.example/keystead/internal/vault/kv"
	"keystead.example/keystead/internal/vault/txn"
)

// store implements storage.Store.
type store struct {
	needsNoUpkeep
	contents
	folder *folder
	name   string
	place  place
	closed bool
	// doubted has the heads of the commits that may or may not have been made.
	doubted  [][]byte
	replaced error // what Check has found
	frozen   storage.Freezer
	mended   storage.Mended
	// loose is nil unless the store was salvaged in memory. It has the chunks written since, and the others stay in the backend.
	loose  map[string][]byte
	sealed bool
}

var (
	errClosed = errors.New("the vault's store is closed")
	errUnread = errors.New("a change that was in doubt has been saved, so the vault must be read again")
)

func (s *store) load() error {
	c, err := readContents(s.folder.db, s.place)
	if err == nil {
		s.contents, s.closed, s.doubted = c, false, nil
	}
	return err
}

// secure follows a load. The last commit may never have been flushed, and must be before anything rests on it. Another does that.
// The vault must still open for reading if there is no room for one.
func (s *store) secure() error {
	if _ = s.Commit(nil); s.doubted != nil {
		return s.load()
	}
	return s.replaced
}

func (s *store) ReadOnly() bool { return s.InMemory() || !s.folder.writable }
func (s *store) InMemory() bool { return s.loose != nil }

func (s *store) Room() int64 {
	if s.writable() != nil {
		return math.MaxInt64 // A commit will then fail with the true reason.
	}
	return max(s.folder.space().ForBulk(), 0)
}

func (s *store) Get(t kv.Table, key []byte) ([]byte, error) {
	switch entry := s.tables[t][string(key)]; {
	case s.closed:
		return nil, errClosed
	case entry == nil:
		return nil, nil
	case t != kv.Chunks:
		return checksum.Strip(key, entry)
	case s.loose[string(key)] != nil:
		return bytes.Clone(s.loose[string(key)]), nil
	}
	stored, err := s.folder.db.Get(s.place.chunkKey(key))
	if err != nil {
		return nil, err
	} else if stored != nil {
		return s.mended.Strip(t, key, stored)
	}
	// Only a store that is otherwise as it was left has lost the chunk.
	if now, err := s.folder.db.Get(s.place.headKey()); err != nil {
		return nil, err
	} else if bytes.Equal(now, s.stored) {
		return nil, fmt.Errorf("%w: a chunk is missing", kv.ErrDamaged)
	} else if s.ReadOnly() {
		return nil, fmt.Errorf("%w: open it again", storage.ErrChanged)
	} else {
		return nil, cmp.Or(s.judge(now), errUnread)
	}
}

// each is a storage.Each.
func (s *store) each(t kv.Table, visit func(key, stored []byte, size int) error) error {
	if s.closed {
		return errClosed
	}
	for _, key := range slices.Sorted(maps.Keys(s.tables[t])) {
		if entry := s.tables[t][key]; entry != nil {
			if err := visit([]byte(key), entry, sizeOf(t, entry)); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *store) Scan(t kv.Table, visit func(key, value []byte) error) error {
	return s.each(t, func(key, _ []byte, _ int) error {
		value, err := s.Get(t, key)
		if err != nil {
			return err
		}
		return visit(key, value)
	})
}

func (s *store) Sizes(t kv.Table, visit func(key []byte, size int)) error {
	return s.each(t, func(key, _ []byte, size int) error {
		visit(key, size)
		return nil
	})
}

func (s *store) Freeze(owner sync.Locker) (*storage.Frozen, error) {
	return s.frozen.Freeze(s, s.each, owner)
}

// writable returns what stands in the way of a write.
func (s *store) writable() error {
	switch {
	case s.replaced != nil:
		return s.replaced
	case s.InMemory():
		return storage.ErrInMemory
	case s.closed:
		return errClosed
	case s.ReadOnly():
		return storage.ErrReadOnly
	}
	return nil
}

func (s *store) Commit(writes []kv.Write) error {
	if s.InMemory() && !s.sealed {
		s.commitInMemory(writes)
		return nil
	}
	if err := s.writable(); err != nil {
		return err
	}
	s.frozen.Rescue(writes)
	change, replaced := Change{If: s.asLeft(), Lazy: s.folder.lazy}, make([][]byte, len(writes))
	for i, w := range writes {
		entry := entryOf(w)
		replaced[i], change.Put = s.set(w.Table, w.Key, entry), append(change.Put, Entry{s.place.entryKey(w.Table, w.Key), entry})
		if w.Table == kv.Chunks {
			chunk := Entry{Key: s.place.chunkKey(w.Key)}
			if w.Value != nil {
				chunk.Value = checksum.Add(w.Key, w.Value)
			}
			change.Put = append(change.Put, chunk)
		}
	}
	s.head.commits++ // also if this one fails, so that no two have the same head
	stored := s.head.encode()
	change.Put = append(change.Put, Entry{s.place.headKey(), stored})
	err := s.folder.db.Apply(change)
	if err == nil {
		s.stored, s.doubted = stored, nil
		return nil
	}
	for i, w := range slices.Backward(writes) {
		s.set(w.Table, w.Key, replaced[i])
	}
	if errors.Is(err, storage.ErrMaybeSaved) {
		s.doubted = append(s.doubted, stored)
	} else if errors.Is(err, ErrUnmet) {
		return cmp.Or(s.Check(), errUnread)
	}
	return err
}

// asLeft is the condition of each change to a store.
func (s *store) asLeft() []Entry { return []Entry{{s.place.headKey(), s.stored}} }

func (s *store) Check() error {
	if s.replaced != nil || s.ReadOnly() {
		return s.replaced
	}
	now, err := s.folder.db.Get(s.place.headKey())
	if err != nil {
		return err
	}
	s.replaced = s.judge(now)
	return s.replaced
}

// judge says what has become of the store, given the head that the backend has.
func (s *store) judge(now []byte) error {
	switch {
	case now == nil:
		return ErrCleared
	case bytes.Equal(now, s.stored) || slices.ContainsFunc(s.doubted, func(own []byte) bool { return bytes.Equal(now, own) }):
		return nil
	}
	return errOverwritten
}

// Outdated is for a store that is only read.
func (s *store) Outdated() bool {
	now, err := s.folder.db.Get(s.place.headKey())
	return err != nil || !bytes.Equal(now, s.stored)
}

// Trim reads the vault again only if what it has in memory may not be what is stored.
func (s *store) Trim() error {
	if s.name != vaultName || s.InMemory() {
		return nil
	}
	if err := s.Check(); err != nil || !s.closed && s.doubted == nil {
		return err
	}
	if err := s.load(); err != nil {
		return err
	}
	return s.secure()
}

func (s *store) Close() error {
	wasOpen := !s.closed
	if s.closed, s.tables = true, [kv.NumTables]map[string][]byte{}; !wasOpen || s.name != stagedName {
		return nil
	}
	return s.folder.edit(Change{}, func(names catalog) error {
		if names[stagedName] == s.place {
			delete(names, stagedName)
		}
		return nil
	})
}

func (s *store) Audit() error { return s.AuditInTurns(txn.AtOnce) }

// AuditInTurns reads outside any turn, since what one Range returns goes with its own head, whatever is committed meanwhile.
func (s *store) AuditInTurns(turn txn.Turn) (err error) {
	check := func() {
		if err = s.Check(); s.InMemory() {
			err = fmt.Errorf("%w: %w", kv.ErrDamaged, storage.ErrInMemory)
		} else if s.closed {
			err = errClosed
		}
	}
	if !turn(check) || err != nil {
		return cmp.Or(err, storage.ErrInterrupted)
	}
	_, err = readContents(s.folder.db, s.place)
	return err
}

func (s *store) RewriteMended() error { return s.mended.Rewrite(s) }

// needsNoUpkeep answers for a store with no log to fold and no file to rewrite. What becomes of deleted data is up to the
// browser: a copy would not reach it either.
type needsNoUpkeep struct{}

func (needsNoUpkeep) Behind() bool                { return false }
func (needsNoUpkeep) HasBrokenTail() bool         { return false }
func (needsNoUpkeep) Erasing()                    {}
func (needsNoUpkeep) Unscrubbed() bool            { return false }
func (needsNoUpkeep) ScrubInTurns(txn.Turn) error { return nil }
func (needsNoUpkeep) Size() int64                 { return 0 }
func (needsNoUpkeep) Prepare()                    {}
func (needsNoUpkeep) Last()                       {}
func (needsNoUpkeep) Settle() error               { return nil }
func (needsNoUpkeep) Crowded() bool               { return false }
func (needsNoUpkeep) Tidy() error                 { return nil }
func (needsNoUpkeep) Shrink() error               { return nil }
func (needsNoUpkeep) CanMap(int64) error          { return nil }
