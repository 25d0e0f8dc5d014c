package keystead

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"keystead.example/keystead/internal/device/attachments"
	"keystead.example/keystead/internal/device/errs"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/crypt"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/erase"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// Edit identifies a saved change, to ask later whether it is synced. It is the
// hash of the change's last revision, or empty if nothing needed saving.
type Edit string

func (e Edit) hash() (format.Hash, error) {
	hash, err := hex.DecodeString(string(e))
	if err != nil || len(hash) != len(format.Hash{}) {
		return format.Hash{}, fmt.Errorf("%w edit %.70q", ErrInvalid, e)
	}
	return format.Hash(hash), nil
}

// Change edits one record, and creates it if need be.
type Change struct {
	Path  string            `json:"path"`
	Set   map[string]string `json:"set,omitempty"`
	Unset []string          `json:"unset,omitempty"`
	// Base is the Version that the owner was looking at. A field that has changed
	// since then becomes a conflict instead of being overwritten, so Set and Unset
	// should name only the fields that the owner touched.
	Base string `json:"base,omitempty"`
}

// NoRecord is the Base for a path that was free when the owner looked.
const NoRecord = edit.NoRecord

// Choice is a value that the owner has picked from a list.
type Choice struct {
	// ID is that of the value, or a unique prefix.
	ID string `json:"id"`
	// Base is the Version of the Conflict or the Record that the owner was looking at.
	Base string `json:"base"`
}

func (v *Vault) save(f func(s *records.State, now int64) (records.Draft, error)) (Edit, error) {
	last, err := v.driver.Write(f)
	return Edit(last), err
}

// draft saves what f drafts, unless the owner has left the vault.
func (v *Vault) draft(f func(s *records.State, now int64) (records.Draft, error)) (Edit, error) {
	edit, err := v.save(func(s *records.State, now int64) (records.Draft, error) {
		if move := v.moveIn(s); move != nil {
			return records.Draft{}, errs.Also(fmt.Errorf("nothing was saved: %s", move), ErrMoved)
		}
		return f(s, now)
	})
	return edit, errs.Public(err)
}

// draftAt is draft for the record that has this version.
func (v *Vault) draftAt(version string, f func(s *records.State, now int64, path string) (records.Draft, error)) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		path, err := s.PathOf(version)
		if err != nil {
			return records.Draft{}, err
		}
		return f(s, now, path)
	})
}

// withFiles saves what draft makes of the files that seal stores. If it fails, they are erased.
func (v *Vault) withFiles(seal func(*attachments.Batch) error, draft func(*records.State, int64) (records.Draft, error)) (saved Edit, err error) {
	err = attachments.Store(v.driver, seal, func() (err error) { saved, err = v.draft(draft); return err })
	return saved, err
}

// Put saves the changes durably, all or none. A path that only a record in the trash
// has gets a new record. If there is nothing to save, the Edit is empty.
func (v *Vault) Put(changes ...Change) (Edit, error) {
	if err := checkRules(changes...); err != nil {
		return "", err
	}
	in := lists.Map(changes, func(c Change) edit.Change { return edit.Change(c) })
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		if err := checkExpiries(s, changes...); err != nil {
			return records.Draft{}, err
		}
		return edit.Put(s, now, rand.Reader, in...)
	})
}

// Add saves a new record. If one outside the trash has that path, it fails with ErrExists and changes nothing.
func (v *Vault) Add(path string, fields map[string]string) (Edit, error) {
	if err := checkRules(Change{Path: path, Set: fields}); err != nil {
		return "", err
	}
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		if r, err := s.Get(path); err == nil && !r.Trashed {
			return records.Draft{}, fmt.Errorf("record %q %w", path, ErrExists)
		}
		if err := checkExpiries(s, Change{Path: path, Set: fields}); err != nil {
			return records.Draft{}, err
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
	return v.draftAt(version, func(s *records.State, now int64, from string) (records.Draft, error) {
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

// DeleteVersion is Delete for an app that asks first. See MoveVersion.
func (v *Vault) DeleteVersion(version string) (Edit, error) {
	return v.draftAt(version, func(s *records.State, now int64, path string) (records.Draft, error) {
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
// Unpurge there can bring them back with the paper key, unless ForgetPurged has ended that. It may have to wait: see ErrUnconfirmed.
func (v *Vault) Purge(paths ...string) (Edit, error) {
	return v.purge(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Purge(s, now, rand.Reader, paths...)
	})
}

// purge saves the draft of a purge, with what an audit must still know afterwards.
func (v *Vault) purge(build func(*records.State, int64) (records.Draft, error)) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		v.driver.Replica().Inform(s)
		draft, err := build(s, now)
		if err != nil {
			return draft, err
		}
		return transfer.Outlast(s, now, rand.Reader, v.driver.Replica().Timeline.Readers(), draft)
	})
}

// PurgeVersions is Purge for an app that asks first. It takes the Version of each record that the owner
// was shown, and fails with ErrChanged, erasing nothing, if any has changed since.
func (v *Vault) PurgeVersions(versions ...string) (Edit, error) {
	return v.purge(func(s *records.State, now int64) (records.Draft, error) {
		return edit.PurgeVersions(s, now, rand.Reader, versions...)
	})
}

// PurgeHistory is PurgeVersions for the records' earlier values and attachments alone. It refuses a record that is in the
// trash, or has a conflict, a held value or a field that was saved for an address which lost a conflict,
// or one of whose old passwords is still in a login that git has stored.
// It may have to wait: see ErrUnconfirmed. Unpurge brings back the record as it was, beside the present one.
func (v *Vault) PurgeHistory(versions ...string) (Edit, error) {
	return v.purge(func(s *records.State, now int64) (records.Draft, error) {
		if err := edit.CheckGitsCopies(s, versions...); err != nil {
			return records.Draft{}, err
		}
		return edit.PurgeHistory(s, now, rand.Reader, versions...)
	})
}

// EmptyTrash purges the records with these IDs, which List gives, if they are still in
// the trash. Their paths would not do: one may belong to a new record by now. An app that asks
// first should give each Version in place of the ID, which also spares a record that has changed since.
func (v *Vault) EmptyTrash(ids ...string) (Edit, error) {
	return v.purge(func(s *records.State, now int64) (records.Draft, error) {
		return edit.EmptyTrash(s, now, rand.Reader, ids...)
	})
}

// Archive moves a record into the archive or out of it.
func (v *Vault) Archive(path string, archived bool) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Archive(s, now, rand.Reader, path, archived)
	})
}

// ArchiveVersion is Archive for an app that asks first. See MoveVersion.
func (v *Vault) ArchiveVersion(version string, archived bool) (Edit, error) {
	return v.draftAt(version, func(s *records.State, now int64, path string) (records.Draft, error) {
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
	in := lists.Map(choices, func(c Choice) edit.Choice { return edit.Choice(c) })
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Resolve(s, now, rand.Reader, in...)
	})
}

// Accept applies the held values with these IDs (or unique prefixes). Each replaces only what its
// author had seen, so a value that was saved meanwhile is not overwritten: the two conflict.
// It fails with ErrInvalid if one is of FieldPurge. Discard that, and purge again if the owner wants it.
func (v *Vault) Accept(ids ...string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Accept(s, now, rand.Reader, ids...)
	})
}

// Discard drops the held values with these IDs (or unique prefixes). If nothing else is left of a record, it may wait like Purge.
// Once the last held value of a removed device is gone so, no device holds what that one leaves in mailboxes later.
func (v *Vault) Discard(ids ...string) (Edit, error) {
	var writers []format.DeviceID
	saved, err := v.draft(func(s *records.State, now int64) (records.Draft, error) {
		v.driver.Replica().Inform(s)
		writers = v.driver.Replica().HeldWriters()
		return edit.Discard(s, now, rand.Reader, ids...)
	})
	if err != nil {
		return saved, err
	}
	return saved, errs.Public(v.driver.Do(func(c *core.Core) error { return c.Replica.Spurn(writers) }))
}

// Undo reverts edits (or unique prefixes) at once. It leaves alone what has been saved or chosen
// again since, even with an equal value, and moves records that the edits created to the trash.
// It also leaves alone the changes that Log marks as Purged, and fails if there are no others.
func (v *Vault) Undo(edits ...Edit) (Edit, error) {
	ids := lists.Map(edits, func(e Edit) string { return string(e) })
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Undo(s, now, rand.Reader, ids...)
	})
}

// Attach adds a file of up to 100 MiB to a record, in place of any with that name.
func (v *Vault) Attach(path, name string, r io.Reader) (Edit, error) {
	return v.attach(func(*records.State) (string, error) { return path, nil }, name, r)
}

// AttachVersion is Attach for an app that asks first. See MoveVersion.
func (v *Vault) AttachVersion(version, name string, r io.Reader) (Edit, error) {
	return v.attach(func(s *records.State) (string, error) { return s.PathOf(version) }, name, r)
}

// attach looks for the record again once the file has been read, since edits arrive meanwhile.
func (v *Vault) attach(find func(*records.State) (path string, err error), name string, r io.Reader) (Edit, error) {
	err := v.driver.Read(func(s *records.State) error {
		path, err := find(s)
		if err != nil {
			return err
		}
		return edit.CanAttach(s, path, name)
	})
	if err != nil {
		return "", errs.Public(err)
	}
	var f records.File
	return v.withFiles(func(b *attachments.Batch) (err error) {
		f, err = b.Seal(r)
		return err
	}, func(s *records.State, now int64) (records.Draft, error) {
		path, err := find(s)
		if err != nil {
			return records.Draft{}, err
		}
		return edit.Attach(s, now, rand.Reader, path, name, f)
	})
}

// Detach removes an attachment.
func (v *Vault) Detach(path, name string) (Edit, error) {
	return v.draft(func(s *records.State, now int64) (records.Draft, error) {
		return edit.Detach(s, now, rand.Reader, path, name)
	})
}

// DetachVersion is Detach for an app that asks first. See MoveVersion.
func (v *Vault) DetachVersion(version, name string) (Edit, error) {
	return v.draftAt(version, func(s *records.State, now int64, path string) (records.Draft, error) {
		return edit.Detach(s, now, rand.Reader, path, name)
	})
}

// Unpurging says which purged records to bring back.
type Unpurging struct {
	PaperKey string
	// Paths picks records by the paths that they had. With none, all are meant.
	Paths []string
	// If Since is set, records come back as they were before the edits made from then on: those of
	// every device, or only those of the devices whose IDs are listed.
	Since   time.Time
	Devices []string
	// PurgedBy, unless it is empty, leaves out the records that only devices with other IDs have purged.
	PurgedBy []string
	// DryRun only lists them.
	DryRun bool
}

// Unpurged is what Unpurge brought back.
type Unpurged struct {
	// Paths has the path that each record had.
	Paths []string `json:"paths"`
	// Incomplete lists those with an attachment that never reached this device, and so is left out.
	Incomplete []string `json:"incomplete,omitempty"`
	// Unsure has the new paths of those whose last edits this device may lack. They end in " (last seen)", so that
	// their own paths stay free for a device that knows better.
	Unsure []string `json:"unsure,omitempty"`
	// Damaged names the files of the attic that are lost or could not be read. Records may be missing for that, or lack values.
	Damaged []string `json:"damaged,omitempty"`
	// InDoubt lists the edits that were kept as from before Since, although they may have been made after it.
	InDoubt []LogEntry `json:"in_doubt,omitempty"`
	// TakenBack counts the edits that this device had erased before it heard of a removal, and has again, even in a dry run.
	TakenBack int  `json:"taken_back,omitempty"`
	Edit      Edit `json:"edit,omitempty"`
}

// Unpurge brings back records that were purged or that a false checkpoint hid: each once, and as it stood then, with its
// history and attachments. It finds them for 30 days after this device erased them, but not if it never held them.
// They come back as new records, as "path (2)" if a path is taken. Of several with one path, the last purged gets it.
// One that may be out of date never does: see Unpurged.Unsure.
// If it finds none and a file of the attic is damaged, it fails and names the file.
func (v *Vault) Unpurge(u Unpurging) (done Unpurged, err error) {
	paper, err := paperDevice(u.PaperKey)
	if err != nil {
		return done, err
	}
	done.Edit, err = v.draft(func(_ *records.State, now int64) (records.Draft, error) {
		vanished, damaged, err := v.driver.Vanished(paper, &done.TakenBack)
		if err != nil {
			return records.Draft{}, err
		}
		draft, found, err := vanished.Unpurge(now, rand.Reader, u.inner(paper, v, &done.InDoubt))
		if err != nil {
			return records.Draft{}, err
		}
		if len(found) == 0 && damaged != nil {
			return records.Draft{}, fmt.Errorf("no purged record was found, but part of the attic is damaged or missing: %s", strings.Join(damaged, ", "))
		}
		done.Damaged = damaged
		for _, r := range found {
			if done.Paths = append(done.Paths, r.Path); r.Incomplete {
				done.Incomplete = append(done.Incomplete, r.Path)
			}
			if r.Unsure {
				done.Unsure = append(done.Unsure, r.To)
			}
		}
		if u.DryRun {
			return records.Draft{}, nil
		}
		return draft, nil
	})
	if errors.Is(err, erase.ErrPaperKey) {
		err = errs.Also(err, ErrPassphrase)
	}
	return done, err
}

func (u Unpurging) inner(paper *crypt.Device, v *Vault, inDoubt *[]LogEntry) transfer.Unpurging {
	secret := paper.Author.Seed.Derive("unpurge marks")
	inner := transfer.Unpurging{Secret: secret[:], Holds: v.driver.Replica().Wanted.HoldsChunk}
	if len(u.Paths) > 0 {
		picked := map[string]bool{}
		for _, path := range u.Paths {
			picked[names.Normal(path)] = true
		}
		inner.Picks = func(path string) bool { return picked[names.Normal(path)] }
	}
	if len(u.PurgedBy) > 0 {
		inner.PurgedBy = func(id format.DeviceID) bool { return slices.Contains(u.PurgedBy, id.String()) }
	}
	if !u.Since.IsZero() {
		noted := map[format.Hash]bool{}
		inner.Leaves = func(o records.Origin) bool {
			if len(u.Devices) > 0 && !slices.Contains(u.Devices, o.Author.String()) {
				return false
			}
			leaves := v.driver.Replica().Timeline.MadeAt(o) >= u.Since.UnixMilli()
			if !leaves && v.driver.Replica().Timeline.MadeBy(o) >= u.Since.UnixMilli() && !noted[o.Rev] {
				noted[o.Rev], *inDoubt = true, append(*inDoubt, v.logEntry(o, "edit"))
			}
			return leaves
		}
	}
	return inner
}

// ForgetPurged makes every purge so far final on this device, so that Unpurge finds nothing here. Later purges can be
// undone as usual. Other devices keep their own copies for 30 days, unless it is called there too.
// While the vault is locked it may fail with ErrLocked. See also StoresPurged.
func (v *Vault) ForgetPurged() error { return v.driver.ForgetPurged(nil) }

// EditCount returns how many edits this device has ever had, for ForgetPurgedAt.
func (v *Vault) EditCount() (count int, err error) {
	err = v.driver.View(func(c *core.Core) error { count = c.Replica.Horizon.EditCount(); return nil })
	return count, err
}

// ForgetPurgedAt is ForgetPurged for an app that asks the owner first. It takes the EditCount from before the question,
// and fails with ErrChanged if an edit, which may be a purge, has come since.
func (v *Vault) ForgetPurgedAt(editCount int) error { return v.driver.ForgetPurged(&editCount) }

// StoresPurged reports whether the store still has history that ForgetPurged has made final. It is erased, with no
// copy, once Status.Erasing waits for nothing.
func (v *Vault) StoresPurged() (stores bool, err error) {
	err = v.driver.View(func(c *core.Core) error { stores = c.Replica.Horizon.StoresFinalHistory(); return c.Replica.Err() })
	return stores, err
}

// The values of LogEntry.Action that Purges gives.
const (
	ActionPurge = "purge"
	// ActionPossiblePurge is a checkpoint, as a purge causes, whose edits this device erased unread or never had.
	ActionPossiblePurge = "possible-purge"
)

// Purges lists the purges that Unpurge can still undo on this device, or has, newest first. The entries
// have no path, since a purge erases that, and Undo does not take them.
func (v *Vault) Purges() (entries []LogEntry, err error) {
	err = v.driver.View(func(c *core.Core) error {
		notes, err := c.Replica.Eraser.Purges()
		entries = lists.Map(notes, func(n erase.PurgeNote) LogEntry {
			e := v.logEntry(records.Origin{Author: n.Author, Seq: math.MaxUint64, Rev: n.Rev, Time: n.Time}, ActionPurge) // A note has no number.
			if n.Unsure {
				e.Action = ActionPossiblePurge
			}
			return e
		})
		return err
	})
	return entries, err
}

// ErasedFor returns how much longer this device keeps erased history for Unpurge, or 0 if it has none.
func (v *Vault) ErasedFor() (left time.Duration, err error) {
	err = v.driver.View(func(c *core.Core) error { left = c.Replica.Attic.Lasts(); return nil })
	return left, err
}
