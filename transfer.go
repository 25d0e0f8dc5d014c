package keystead

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"keystead.example/keystead/internal/device/attachments"
	"keystead.example/keystead/internal/device/driver"
	"keystead.example/keystead/internal/lists"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
	"keystead.example/keystead/internal/vault/status"
)

// Entry is a whole record with its files and past, for moving in and out.
type Entry struct {
	Path     string            `json:"path"`
	Fields   map[string]string `json:"fields"`
	Files    []File            `json:"files,omitempty"`
	Created  time.Time         `json:"created,omitzero"`
	Modified time.Time         `json:"modified,omitzero"`
	Archived bool              `json:"archived,omitempty"`
	Trashed  bool              `json:"trashed,omitempty"`
	History  []Past            `json:"history,omitempty"` // oldest first
	Source   Source            `json:"source,omitzero"`
}

// Source says which item of another product an entry is, so that a later export finds what this one brings.
// Exports of Keystead's own have none.
type Source struct {
	Product string `json:"product"`
	// ID is empty if the product's file has none.
	ID string `json:"id,omitempty"`
	// Revive brings the item although its record was deleted here.
	Revive bool `json:"revive,omitempty"`
}

// File is an attachment with its contents.
type File struct {
	Name string `json:"name"`
	Data []byte `json:"data"`
}

// Past is all the fields of a record at an earlier time.
type Past struct {
	Time   time.Time         `json:"time"`
	Fields map[string]string `json:"fields"`
}

// Imported counts what Import did, or would do.
type Imported struct {
	Added      int  `json:"added"`
	Renamed    int  `json:"renamed"`    // of Added, those whose path was taken
	Duplicates int  `json:"duplicates"` // already in the vault, so skipped
	Edit       Edit `json:"edit,omitempty"`
	// These name, by path, what an earlier export has brought. Updated records take new values, and keep the old in their history.
	// Conflicted ones get values beside their own. Deleted ones stay in the trash, or purged. Gone ones are no longer among the entries, and stay.
	Updated    []string `json:"updated,omitempty"`
	Conflicted []string `json:"conflicted,omitempty"`
	Deleted    []string `json:"deleted,omitempty"`
	Gone       []string `json:"gone,omitempty"`
	// Completed counts the attachments of duplicates that had not reached this device, and were filled in.
	Completed int `json:"completed,omitempty"`
	// Warnings name the duplicates of which the vault lacks something, the records of which another version is added,
	// and those that are Conflicted, Deleted or Gone.
	// They hold no secret. Show them to the owner.
	Warnings []string `json:"warnings,omitempty"`
}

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
		Created: entryTime(e.Created), Modified: entryTime(e.Modified), Files: files, Source: transfer.Source(e.Source),
		History: lists.Map(e.History, func(p Past) transfer.Past { return transfer.Past{Time: entryTime(p.Time), Fields: p.Fields} }),
	}
}

// Import adds the entries that the vault lacks, all or none. An entry with no Source changes no record.
// One with a Source is compared with what an earlier export brought: docs/use/import-export.md has the rules.
// An entry whose path is taken is added as "path (2)". Values are kept exactly; control
// characters in paths and names become spaces. A dry run only counts.
// If the vault has an entry but not all that it holds, or another version of it, Imported.Warnings names the record.
func (v *Vault) Import(entries []Entry, dryRun bool) (Imported, error) {
	in := lists.Map(entries, func(e Entry) transfer.Entry {
		return unsealed(e, lists.Map(e.Files, func(f File) FileSum { return FileSum{sha256.Sum256(f.Data), int64(len(f.Data))} }))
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
	review, err := driver.Query(v.driver, func(s *records.State) (transfer.Review, error) { return transfer.ReviewImport(s, in) })
	if err != nil {
		return Imported{}, err
	}
	outcomes, skipped := review.Outcomes, review.Skipped
	slices.SortFunc(skipped, func(a, b transfer.Skipped) int { return a.Index - b.Index })
	var done Imported
	for _, c := range review.Changed {
		if c.InFile {
			done.Warnings = append(done.Warnings, fmt.Sprintf("%q is in the file more than once, with different passwords; another goes to %q", c.Path, c.AddedAs))
			continue
		}
		done.Warnings = append(done.Warnings, fmt.Sprintf("%q is in the vault already and stays as it is, but the file has another %s; the file's version goes to %q",
			c.Path, strings.Join(lists.Map(c.Fields, strconv.Quote), ", "), c.AddedAs))
	}
	needed := done.describeMatched(review, in)
	takeFiles := func(b *attachments.Batch) error {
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
				added := outcomes[i] == transfer.Added || outcomes[i] == transfer.Renamed
				if err == nil && !dryRun && (added || slices.Contains(needed[i], [sha256.Size]byte(f.Digest))) {
					e.Files[j].File, err = b.Seal(bytes.NewReader(data))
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
			if err == nil && slices.ContainsFunc(outcomes, writesToRecord) && !slices.Equal(outcomes, review.Outcomes) {
				err = fmt.Errorf("%w: the vault changed during the import, so nothing was saved; import again", ErrChanged)
			}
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
		case transfer.Updated, transfer.Conflicted, transfer.Trashed, transfer.Purged: // These are listed.
		}
	}
	return done, nil
}

const importAgain = "; to get all of it, move the record to the trash and import again, with what was deleted (--with-deleted)"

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
		if found = true; attachments.Holds(v.driver, stored.File) {
			continue
		}
		filled := dryRun || attachments.Refill(v.driver, stored.File, data)
		if filled {
			done.Completed++
		}
		done.warnIf(!filled, s, fmt.Sprintf("the attachment %q has not reached this device, and could not be stored; is the disk full?", f.Name))
	}
	done.warnIf(!found, s, fmt.Sprintf("it lacks the attachment %q", f.Name)+importAgain)
}

// Exported is all that a device can export.
type Exported struct {
	Entries []Entry `json:"entries"`
	// Doubts is what the device knows that the entries lack. If there is any, let them replace no earlier export.
	Doubts Doubts `json:"doubts,omitempty"`
	// Warnings say that in words, and name the attachments that were left out. They hold no secret. Show them to the owner.
	Warnings []string `json:"warnings"`
	// Losses name the records that an entry cannot show as they are: those in conflict, those whose values are of several sites,
	// and those with earlier attachments. They hold no secret. Show them to the owner too.
	Losses []string `json:"losses,omitempty"`
}

// Export returns every record, trash and archive too, with its files and history. It fails rather than
// pass a part for the whole: with ErrIncomplete if an attachment has not arrived yet, and with ErrPartial
// if records may be missing or out of date here. ExportPartial still works then.
func (v *Vault) Export() ([]Entry, error) {
	all, err := v.ExportPartial(false)
	if len(all.Warnings) > 0 {
		return nil, fmt.Errorf("%w: %s", ErrPartial, strings.Join(all.Warnings, "; "))
	}
	return all.Entries, err
}

// ExportPartial is Export with warnings in place of ErrPartial. With skipMissing it also leaves out,
// and names, the attachments that have not arrived or are damaged.
func (v *Vault) ExportPartial(skipMissing bool) (Exported, error) {
	v.driver.AwaitComing()
	var out Exported
	var all exportSurvey
	err := v.driver.Survey(all.begin, func(*records.State) { out.Doubts = doubtsOf(v.driver.Core(), status.OfExport(v.driver.Core().Lacks())) })
	if err != nil {
		return Exported{}, err
	}
	out.Warnings = out.Doubts.warnings()
	return all.addTo(out, skipMissing, func(path string, f transfer.NamedFile, w io.Writer) error {
		return attachments.Read(v.driver, path, f.Name, f.File, w)
	})
}

// exportSurvey is all that an export reads of the records.
type exportSurvey struct {
	entries   *records.Survey[transfer.Entry]
	conflicts *records.Survey[records.Conflict]
	earlier   *records.Survey[transfer.EarlierFile]
}

func (x *exportSurvey) begin(s *records.State) []driver.Stepper {
	*x = exportSurvey{transfer.SurveyExport(s), s.SurveyConflicts(), transfer.SurveyEarlierFiles(s)}
	return []driver.Stepper{x.entries, x.conflicts, x.earlier}
}

// addTo follows the last step.
func (x *exportSurvey) addTo(out Exported, skipMissing bool, read func(path string, f transfer.NamedFile, w io.Writer) error) (Exported, error) {
	entries := x.entries.Result()
	out.Losses = exportLosses(entries, x.conflicts.Result(), x.earlier.Result())
	out.Entries = lists.Map(entries, func(e transfer.Entry) Entry {
		return Entry{
			Path: e.Path, Fields: e.Fields, Archived: e.Archived, Trashed: e.Trashed,
			Created: recordTime(e.Created), Modified: recordTime(e.Modified),
		}
	})
	for i, e := range entries {
		entry := &out.Entries[i]
		for _, p := range e.History {
			entry.History = append(entry.History, Past{Time: recordTime(p.Time), Fields: p.Fields})
		}
		for _, f := range e.Files {
			data := bytes.NewBuffer(make([]byte, 0, f.Size))
			switch err := read(e.Path, f, data); {
			case err == nil:
				entry.Files = append(entry.Files, File{Name: f.Name, Data: data.Bytes()})
			case skipMissing && errors.Is(err, ErrIncomplete):
				out.Warnings = append(out.Warnings, fmt.Sprintf("%q: the attachment %q has not reached this device, and is left out", e.Path, f.Name))
			case skipMissing && errors.Is(err, ErrDamaged):
				out.Warnings = append(out.Warnings, fmt.Sprintf("%q: the attachment %q is damaged on this device, and is left out", e.Path, f.Name))
			default:
				return Exported{}, err
			}
		}
	}
	return out, nil
}

func exportLosses(entries []transfer.Entry, conflicts []records.Conflict, earlier []transfer.EarlierFile) (losses []string) {
	for _, path := range slices.Compact(lists.Map(conflicts, func(c records.Conflict) string { return c.Path })) {
		losses = append(losses, fmt.Sprintf("%q is in conflict, and the export shows one side as if it were sure; resolve it first", path))
	}
	for _, e := range entries {
		if e.Withheld != nil {
			losses = append(losses, withheldLoss(e.Path, e.Withheld))
		}
		if e.Crossed != nil && !e.Trashed {
			losses = append(losses, fmt.Sprintf("%q is exported as if it were sure, though %s", e.Path, crossedLoss(e.Crossed)))
		}
	}
	for _, f := range earlier {
		losses = append(losses, fmt.Sprintf("%q: the export leaves out an earlier attachment %q, which only the history has", f.Path, f.Name))
	}
	return losses
}
