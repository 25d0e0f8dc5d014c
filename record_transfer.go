package keystead

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/core"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/transfer"
)

func entryTime(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return cmp.Or(t.UnixMilli(), transfer.Epoch)
}

// FileSum describes the contents of an attachment.
type FileSum struct {
	SHA256 [sha256.Size]byte
	Size   int64
}

// unsealed converts an entry, with enough of each file to tell whether the vault has it.
func unsealed(e Entry, sums []FileSum) transfer.Entry {
	files := make([]transfer.NamedFile, len(e.Files))
	for i, f := range e.Files {
		files[i] = transfer.NamedFile{Name: f.Name, File: records.File{Digest: sums[i].SHA256, Size: sums[i].Size}}
	}
	return transfer.Entry{
		Path: e.Path, Fields: e.Fields, Archived: e.Archived, Trashed: e.Trashed,
		Created: entryTime(e.Created), Modified: entryTime(e.Modified), Files: files,
		History: mapped(e.History, func(p Past) transfer.Past { return transfer.Past{Time: entryTime(p.Time), Fields: p.Fields} }),
	}
}

// Import adds the entries that the vault lacks, all or none, and changes no record.
// An entry whose path is taken is added as "path (2)". Values are kept exactly; control
// characters in paths and names become spaces. A dry run only counts.
// If the vault has an entry but not all that it holds, or another version of it, Imported.Warnings names the record.
func (v *Vault) Import(entries []Entry, dryRun bool) (Imported, error) {
	in := mapped(entries, func(e Entry) transfer.Entry {
		return unsealed(e, mapped(e.Files, func(f File) FileSum { return FileSum{sha256.Sum256(f.Data), int64(len(f.Data))} }))
	})
	return v.importFrom(in, dryRun, func(entry, file int) ([]byte, error) { return entries[entry].Files[file].Data, nil })
}

// ImportStream is Import for attachments that do not fit in memory together. It ignores each File's Data.
// Sums describes all the entries' files, in order, and contents holds them one after another. A dry run reads none.
func (v *Vault) ImportStream(entries []Entry, sums []FileSum, contents io.Reader, dryRun bool) (Imported, error) {
	in := make([]transfer.Entry, len(entries))
	for i, e := range entries {
		if len(sums) < len(e.Files) {
			return Imported{}, fmt.Errorf("%w import: a file of %q has no sum", ErrInvalid, e.Path)
		}
		in[i], sums = unsealed(e, sums), sums[len(e.Files):]
	}
	var data bytes.Buffer
	return v.importFrom(in, dryRun, func(entry, file int) ([]byte, error) {
		f := in[entry].Files[file]
		data.Reset()
		_, err := data.ReadFrom(io.LimitReader(contents, min(f.Size, records.MaxFile)))
		if err == nil && sha256.Sum256(data.Bytes()) != f.Digest {
			err = fmt.Errorf("%w import: the attachment %q of %q does not match its sum", ErrInvalid, f.Name, in[entry].Path)
		}
		return data.Bytes(), err
	})
}

// importFrom calls contents once for each file, in order, unless it is a dry run.
func (v *Vault) importFrom(in []transfer.Entry, dryRun bool, contents func(entry, file int) ([]byte, error)) (Imported, error) {
	review, err := query(v, func(s *records.State) (transfer.Review, error) { return transfer.ReviewImport(s, in) })
	if err != nil {
		return Imported{}, err
	}
	outcomes, skipped := review.Outcomes, review.Skipped
	slices.SortFunc(skipped, func(a, b transfer.Skipped) int { return a.Index - b.Index })
	var done Imported
	for _, c := range review.Changed {
		done.Warnings = append(done.Warnings, fmt.Sprintf("%q is in the vault already and stays as it is, but the file has another %s; the file's version goes to %q",
			c.Path, strings.Join(mapped(c.Fields, strconv.Quote), ", "), c.AddedAs))
	}
	takeFiles := func(b *chunkBatch) error {
		for i, e := range in {
			var had *transfer.Skipped
			if len(skipped) > 0 && skipped[0].Index == i {
				had, skipped = &skipped[0], skipped[1:]
				done.warnIf(had.LacksValues, had, "its history lacks some values that the file has"+importAgain)
			}
			for j, f := range e.Files {
				var data []byte
				if !dryRun {
					data, err = contents(i, j)
				}
				if err == nil && !dryRun && outcomes[i] != transfer.Duplicate {
					e.Files[j].File, err = b.seal(bytes.NewReader(data))
				}
				if err != nil {
					return err
				}
				if had != nil {
					v.makeUp(&done, had, f, data, dryRun)
				}
			}
		}
		return nil
	}
	if dryRun {
		err = takeFiles(nil)
	} else {
		done.Edit, err = v.withFiles(takeFiles, func(s *records.State, now int64) (d records.Draft, err error) {
			d, outcomes, err = transfer.Import(s, now, rand.Reader, in)
			return d, err
		})
	}
	if err != nil {
		return Imported{}, err
	}
	for _, outcome := range outcomes {
		switch outcome {
		case transfer.Added:
			done.Added++
		case transfer.Renamed:
			done.Added++
			done.Renamed++
		case transfer.Duplicate:
			done.Duplicates++
		}
	}
	return done, nil
}

const importAgain = "; to get all of it, move the record to the trash and import again"

func (done *Imported) warnIf(applies bool, s *transfer.Skipped, but string) {
	if applies {
		done.Warnings = append(done.Warnings, fmt.Sprintf("%q is in the vault already, so it is skipped, but %s", s.Path, but))
	}
}

// makeUp fills in an attachment of a skipped entry if it has not reached this device, and warns if the vault lacks it.
func (v *Vault) makeUp(done *Imported, s *transfer.Skipped, f transfer.NamedFile, data []byte, dryRun bool) {
	found := false
	for _, stored := range s.Files {
		if stored.Digest != f.Digest {
			continue
		}
		if found = true; v.holds(stored.File) {
			continue
		}
		filled := dryRun || v.refill(stored.File, data)
		if filled {
			done.Completed++
		}
		done.warnIf(!filled, s, fmt.Sprintf("the attachment %q has not reached this device, and could not be stored; is the disk full?", f.Name))
	}
	done.warnIf(!found, s, fmt.Sprintf("it lacks the attachment %q", f.Name)+importAgain)
}

// holds reports whether all of a file has reached this device.
func (v *Vault) holds(f records.File) (all bool) {
	err := v.view(func(c *core.Core) error {
		all = !slices.ContainsFunc(f.Chunks, func(h format.Hash) bool { return !c.Replica.Stock.HoldsChunk(h) })
		return nil
	})
	return all && err == nil
}

// refill seals a file's contents under its own key again, which gives the very chunks that the record names.
// Only those are stored, so the key never comes to cover other contents.
func (v *Vault) refill(f records.File, data []byte) bool {
	_, err := codec.Seal(bytes.NewReader(data), bytes.NewReader(f.Key[:]), func(chunk []byte) error {
		return v.do(func(c *core.Core) error { c.Replica.Refill(chunk); return nil })
	})
	return err == nil && v.holds(f)
}
