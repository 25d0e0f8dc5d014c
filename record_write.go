package keystead

import (
	"crypto/rand"
	"fmt"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/undo"
)

// draft saves what f drafts, unless the owner has left the vault.
func (v *Vault) draft(f func(s *records.State, now int64) (records.Draft, error)) (Edit, error) {
	edit, err := v.write(func(s *records.State, now int64) (records.Draft, error) {
		if move := v.moveIn(s); move != nil {
			return records.Draft{}, kindError{fmt.Errorf("nothing was saved: %s", move), ErrMoved}
		}
		return f(s, now)
	})
	return edit, publicError(err)
}

// Put saves the changes durably, all or none. A path that only a record in the trash
// has gets a new record. If there is nothing to save, the Edit is empty.
func (v *Vault) Put(changes ...Change) (Edit, error) {
	in := mapped(changes, func(c Change) edit.Change { return edit.Change(c) })
	return v.draft(func(s *records.State, now int64) (records.Draft, error) { return edit.Put(s, now, rand.Reader, in...) })
}

// Add saves a new record. If one outside the trash has that path, it fails with ErrExists and changes nothing.
func (v *Vault) Add(path string, fields map[string]string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		if r, err := s.Get(path); err == nil && !r.Trashed {
			return records.Draft{}, fmt.Errorf("record %q %w", path, ErrExists)
		}
		return edit.Put(s, now, rand.Reader, edit.Change{Path: path, Set: fields})
	})
}

// Move gives a record another path. It fails with ErrExists if that is taken.
func (v *Vault) Move(from, to string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Move(s, now, rand.Reader, from, to)
	})
}

// MoveVersion is Move for an app that asks first. It takes the Version of the record that the owner was shown,
// and fails with ErrChanged if that has changed since. Its path would not do: another record may have that by now.
func (v *Vault) MoveVersion(version, to string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		from, err := s.PathOf(version)
		if err != nil {
			return records.Draft{}, err
		}
		return edit.Move(s, now, rand.Reader, from, to)
	})
}

// MoveFolder moves, in one edit, every record under a folder to the same place under another, or to
// the top if that is "". The trash stays. If any new path is taken, it fails with ErrExists.
func (v *Vault) MoveFolder(from, to string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.MoveFolder(s, now, rand.Reader, from, to)
	})
}

// DeleteFolder moves, in one edit, every record under a folder to the trash.
func (v *Vault) DeleteFolder(folder string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.DeleteFolder(s, now, rand.Reader, folder)
	})
}

// Delete moves a record to the trash.
func (v *Vault) Delete(path string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Delete(s, now, rand.Reader, path)
	})
}

// Undelete brings a record back from the trash, as "path (2)" if its path is taken.
func (v *Vault) Undelete(path string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Undelete(s, now, rand.Reader, path)
	})
}

// Purge erases records with their history, on every device. For 30 days after a device has erased them,
// Unpurge there can bring them back with the paper key, unless ForgetPurged has ended that.
func (v *Vault) Purge(paths ...string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Purge(s, now, rand.Reader, paths...)
	})
}

// PurgeVersions is Purge for an app that asks first. It takes the Version of each record that the owner
// was shown, and fails with ErrChanged, erasing nothing, if any has changed since.
func (v *Vault) PurgeVersions(versions ...string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.PurgeVersions(s, now, rand.Reader, versions...)
	})
}

// PurgeHistory is PurgeVersions for the records' earlier values and attachments alone. It refuses a record that is in the
// trash, or has a conflict or a held value. Unpurge brings back the record as it was, beside the present one.
func (v *Vault) PurgeHistory(versions ...string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.PurgeHistory(s, now, rand.Reader, versions...)
	})
}

// EmptyTrash purges the records with these IDs, which List gives, if they are still in
// the trash. Their paths would not do: one may belong to a new record by now. An app that asks
// first should give each Version in place of the ID, which also spares a record that has changed since.
func (v *Vault) EmptyTrash(ids ...string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.EmptyTrash(s, now, rand.Reader, ids...)
	})
}

// Archive moves a record into the archive or out of it.
func (v *Vault) Archive(path string, archived bool) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Archive(s, now, rand.Reader, path, archived)
	})
}

// Choose makes the values with these IDs (or unique prefixes) current: it resolves a
// conflict, restores from history, or puts a held value in the place of whatever is shown.
func (v *Vault) Choose(ids ...string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Choose(s, now, rand.Reader, ids...)
	})
}

// Resolve is Choose for an app that asks first. It fails with ErrChanged, saving nothing, if a field
// has gained a value since the owner looked, or its record has been deleted.
func (v *Vault) Resolve(choices ...Choice) (Edit, error) {
	in := mapped(choices, func(c Choice) edit.Choice { return edit.Choice(c) })
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Resolve(s, now, rand.Reader, in...)
	})
}

// Accept applies the held values with these IDs (or unique prefixes). Each replaces only what its
// author had seen, so a value that was saved meanwhile is not overwritten: the two conflict.
func (v *Vault) Accept(ids ...string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Accept(s, now, rand.Reader, ids...)
	})
}

// Discard drops the held values with these IDs (or unique prefixes).
func (v *Vault) Discard(ids ...string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Discard(s, now, rand.Reader, ids...)
	})
}

// Undo reverts edits (or unique prefixes) at once. It leaves alone what has been changed
// again since, and moves records that the edits created to the trash.
func (v *Vault) Undo(edits ...Edit) (Edit, error) {
	ids := mapped(edits, func(e Edit) string { return string(e) })
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return undo.Undo(s, now, rand.Reader, ids...)
	})
}
