package keystead

import (
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/crypt"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/records"
	"keystead.example/keystead/internal/replica"
)

// clearAttic deletes the erased history and the earlier stores whose time is up. It must be called under the lock.
func (v *Vault) clearAttic(expired []string) {
	if v.store.ReadOnly() {
		return
	}
	v.folder.Expire(v.options.Now())
	names, err := v.folder.Attic()
	if err == nil {
		err = v.folder.RemoveFromAttic(append(slices.DeleteFunc(names, v.core.KeepsInAttic), expired...)...)
	}
	if err != nil {
		v.options.Logger.Warn("cannot delete erased history whose time is up", "error", err)
	}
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
	// DryRun only lists them.
	DryRun bool
}

// Unpurged is what Unpurge brought back.
type Unpurged struct {
	Paths []string `json:"paths"`
	// Incomplete lists those with an attachment that never reached this device, and so is left out.
	Incomplete []string `json:"incomplete,omitempty"`
	Edit       Edit     `json:"edit,omitempty"`
}

// Unpurge brings back, with their history and attachments, records that were purged or that a false checkpoint
// hid. It finds them for 30 days after this device erased them, but not if it never held them.
// They come back as new records, as "path (2)" if a path is taken.
func (v *Vault) Unpurge(u Unpurging) (done Unpurged, err error) {
	paper, err := paperDevice(u.PaperKey)
	if err != nil {
		return done, err
	}
	done.Edit, err = v.draft(func(s *records.State, now int64) (records.Draft, error) {
		entries, err := v.vanished(s, paper, u)
		if err != nil {
			return records.Draft{}, err
		}
		incomplete := make([]bool, len(entries))
		for i, e := range entries {
			entries[i].Files = slices.DeleteFunc(e.Files, v.lacksPartOf)
			incomplete[i] = len(entries[i].Files) < len(e.Files)
		}
		draft, outcomes, err := s.Import(now, rand.Reader, entries)
		for i, outcome := range outcomes {
			if outcome == records.Duplicate {
				continue // It has been brought back before.
			}
			if done.Paths = append(done.Paths, entries[i].Path); incomplete[i] {
				done.Incomplete = append(done.Incomplete, entries[i].Path)
			}
		}
		if u.DryRun {
			return records.Draft{}, err
		}
		return draft, err
	})
	if errors.Is(err, replica.ErrPaperKey) {
		err = kindError{err, ErrPassphrase}
	}
	return done, err
}

func (v *Vault) lacksPartOf(f records.NamedFile) bool {
	return slices.ContainsFunc(f.Chunks, func(h format.Hash) bool { return !v.core.HoldsChunk(h) })
}

// vanished must be called under the lock.
func (v *Vault) vanished(present *records.State, paper *crypt.Device, u Unpurging) ([]records.Entry, error) {
	files, err := v.folder.Attic()
	if err != nil {
		return nil, err
	}
	attic := make([][]byte, len(files))
	for i, name := range files {
		if attic[i], err = v.folder.ReadAttic(name); err != nil {
			return nil, err
		}
	}
	unwanted := func(o records.Origin) bool {
		byThem := len(u.Devices) == 0 || slices.Contains(u.Devices, o.Author.String())
		return !u.Since.IsZero() && byThem && o.Time >= u.Since.UnixMilli()
	}
	states, err := v.core.PastRecords(paper, attic, unwanted)
	if err != nil {
		return nil, err
	}
	vanished := present.Vanished()
	for past := range states {
		vanished.Add(past)
	}
	return slices.DeleteFunc(vanished.Entries(), func(e records.Entry) bool {
		return len(u.Paths) > 0 && !slices.ContainsFunc(u.Paths, func(path string) bool { return names.Same(path, e.Path) })
	}), nil
}

// ForgetPurged makes every purge so far final on this device, so that Unpurge finds nothing here. Other
// devices keep their own copies for 30 days, unless it is called there too.
func (v *Vault) ForgetPurged() error {
	return v.do(func(c *core.Core) error {
		c.EmptyAttic()
		names, err := v.folder.Attic()
		return errors.Join(err, v.folder.RemoveFromAttic(names...), v.folder.RemoveKept())
	})
}

// ErasedFor returns how much longer this device keeps erased history for Unpurge, or 0 if it has none.
func (v *Vault) ErasedFor() (left time.Duration, err error) {
	err = v.view(func(c *core.Core) error { left = c.AtticLasts(); return nil })
	return left, err
}
