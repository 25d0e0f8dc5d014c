package keystead

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"keystead.example/keystead/internal/core"
	"keystead.example/keystead/internal/format"
	"keystead.example/keystead/internal/records"
)

func entryTime(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

// unsealed converts an entry, with enough of each file to tell whether the vault has it.
func unsealed(e Entry) records.Entry {
	return records.Entry{
		Path: e.Path, Fields: e.Fields, Archived: e.Archived, Trashed: e.Trashed,
		Created: entryTime(e.Created), Modified: entryTime(e.Modified),
		Files: mapped(e.Files, func(f File) records.NamedFile {
			return records.NamedFile{Name: f.Name, File: records.File{Digest: sha256.Sum256(f.Data), Size: int64(len(f.Data))}}
		}),
		History: mapped(e.History, func(p Past) records.Past { return records.Past{Time: entryTime(p.Time), Fields: p.Fields} }),
	}
}

// Import adds the entries that the vault lacks, all or none, and changes no record.
// An entry whose path is taken is added as "path (2)". Values are kept exactly; control
// characters in paths and names become spaces. A dry run only counts.
// If the vault has an entry but not all that it holds, Imported.Warnings names the record.
func (v *Vault) Import(entries []Entry, dryRun bool) (Imported, error) {
	in := mapped(entries, unsealed)
	var skipped []records.Skipped
	outcomes, err := query(v, func(s *records.State) (outcomes []records.Outcome, err error) {
		outcomes, skipped, err = s.ReviewImport(in)
		return outcomes, err
	})
	var done Imported
	if err == nil && !dryRun {
		seal := func(b *chunkBatch) error { return b.sealFiles(entries, in, outcomes) }
		done.Edit, err = v.withFiles(seal, func(s *records.State, now int64) (d records.Draft, err error) {
			d, outcomes, err = s.Import(now, rand.Reader, in)
			return d, err
		})
	}
	if err != nil {
		return Imported{}, err
	}
	for _, outcome := range outcomes {
		switch outcome {
		case records.Added:
			done.Added++
		case records.Renamed:
			done.Added++
			done.Renamed++
		case records.Duplicate:
			done.Duplicates++
		}
	}
	for _, s := range skipped {
		v.makeUp(&done, s, entries[s.Index].Files, in[s.Index].Files, dryRun)
	}
	return done, nil
}

// sealFiles stores the files of the entries that will be added, and completes in.
func (b *chunkBatch) sealFiles(entries []Entry, in []records.Entry, outcomes []records.Outcome) (err error) {
	for i, e := range entries {
		if len(e.Files) == 0 || outcomes[i] == records.Duplicate {
			continue
		}
		for j, f := range e.Files {
			if in[i].Files[j].File, err = b.seal(bytes.NewReader(f.Data)); err != nil {
				return err
			}
		}
	}
	return nil
}

// makeUp fills in, from a skipped entry, the attachments that have not reached this device,
// and warns of all else that the vault lacks of it.
func (v *Vault) makeUp(done *Imported, s records.Skipped, files []File, sums []records.NamedFile, dryRun bool) {
	warn := func(format string, args ...any) {
		done.Warnings = append(done.Warnings, fmt.Sprintf("%q is in the vault already, so it is skipped, but ", s.Path)+fmt.Sprintf(format, args...))
	}
	const remedy = "; to get all of it, move the record to the trash and import again"
	if s.LacksValues {
		warn("its history lacks some values that the file has" + remedy)
	}
	had := map[format.Hash][]records.File{}
	for _, f := range s.Files {
		had[f.Digest] = append(had[f.Digest], f.File)
	}
	for i, f := range files {
		same := had[sums[i].Digest]
		if same == nil {
			warn("it lacks the attachment %q"+remedy, f.Name)
		}
		for _, stored := range same {
			if v.holds(stored) {
				continue
			}
			if dryRun || v.refill(stored, f.Data) {
				done.Completed++
			} else {
				warn("the attachment %q has not reached this device, and could not be stored; is the disk full?", f.Name)
			}
		}
	}
}

// holds reports whether all of a file has reached this device.
func (v *Vault) holds(f records.File) (all bool) {
	err := v.view(func(c *core.Core) error {
		all = !slices.ContainsFunc(f.Chunks, func(h format.Hash) bool { return !c.HoldsChunk(h) })
		return nil
	})
	return all && err == nil
}

// refill seals a file's contents under its own key again, which gives the very chunks that the record names.
// Only those are stored, so the key never comes to cover other contents.
func (v *Vault) refill(f records.File, data []byte) bool {
	_, err := records.Seal(bytes.NewReader(data), bytes.NewReader(f.Key[:]), func(chunk []byte) error {
		return v.do(func(c *core.Core) error { c.Refill(chunk); return nil })
	})
	return err == nil && v.holds(f)
}
