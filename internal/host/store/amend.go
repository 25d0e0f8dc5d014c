package store

import (
	"bytes"
	"errors"

	bolt "go.etcd.io/bbolt"

	"keystead.example/keystead/internal/vault/kv"
)

// AmendEarlier commits to an earlier store the writes that plan returns, and wipes from its file what they replace.
// Unlike Scrub it needs no room for a copy. A call that is cut short is finished by the next.
func (f *Folder) AmendEarlier(name string, plan func(kv.Disk) ([]kv.Write, error)) error {
	// Opening for writing would wait for any backup that is being read from it, so look first.
	s, err := OpenEarlier(f.dir, name)
	if err != nil {
		return err
	}
	writes, err := plan(s)
	if err = errors.Join(err, s.Close()); err != nil || len(writes) == 0 && !s.unscrubbed {
		return err
	}
	if s, err = f.openEarlier(name); err != nil {
		return err
	}
	return errors.Join(s.amend(writes), s.Close())
}

func (s *Store) amend(writes []kv.Write) error {
	if err := s.writable(); err != nil {
		return err
	}
	s.old = false       // It stays a store of its own version.
	s.tail.doubt = true // An earlier call may have ended in a failed flush.
	if err := s.secureMetas(); err != nil {
		return err
	}
	if err := s.db.update(func(tx *bolt.Tx) error { return tx.Bucket(versionKey).Put(scrubKey, []byte{1}) }); err != nil {
		return err
	}
	if err := s.fold(writes); err != nil {
		return err
	}
	if err := s.wipeFreePages(); err != nil {
		return err
	}
	return s.db.update(func(tx *bolt.Tx) error { return tx.Bucket(versionKey).Delete(scrubKey) })
}

// wipeFreePages writes zeros over the pages that are not in use. It passes over those that have nothing else,
// which may be holes that would take room.
func (s *Store) wipeFreePages() error {
	size := s.db.Info().PageSize
	page, zeros := make([]byte, size), make([]byte, size)
	err := s.view(func(tx *bolt.Tx) error {
		for at := int64(0); at+int64(size) <= s.db.info.Size(); at += int64(size) {
			if _, err := s.db.file.ReadAt(page, at); err != nil {
				return err
			}
			if !bytes.Equal(page, zeros) && isUnused(tx, at) {
				if _, err := s.db.file.WriteAt(zeros, at); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return s.folder.flush(s.db.file)
}

// isUnused reports whether the page at an offset is free, or was left past the last one in use by a failed commit.
func isUnused(tx *bolt.Tx, at int64) bool {
	page, err := tx.Page(int(at / int64(tx.DB().Info().PageSize)))
	return err == nil && (page == nil || page.Type == "free")
}
