package keystead

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"slices"
	"time"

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
func (v *Vault) Import(entries []Entry, dryRun bool) (Imported, error) {
	in := mapped(entries, unsealed)
	outcomes, err := query(v, func(s *records.State) ([]records.Outcome, error) {
		if !dryRun && !slices.ContainsFunc(entries, func(e Entry) bool { return len(e.Files) > 0 }) {
			return nil, nil // Only files must be planned ahead, so as to store none in vain.
		}
		return s.PlanImport(in)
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

// Export returns every record, trash and archive too, with its files and history. It
// fails with ErrNotFound rather than leave out an attachment that has not arrived yet.
func (v *Vault) Export() ([]Entry, error) {
	entries, err := query(v, func(s *records.State) ([]records.Entry, error) { return s.Export(), nil })
	if err != nil {
		return nil, err
	}
	out := make([]Entry, len(entries))
	for i, e := range entries {
		out[i] = Entry{
			Path: e.Path, Fields: e.Fields, Archived: e.Archived, Trashed: e.Trashed,
			Created: recordTime(e.Created), Modified: recordTime(e.Modified),
		}
		for _, p := range e.History {
			out[i].History = append(out[i].History, Past{Time: recordTime(p.Time), Fields: p.Fields})
		}
		for _, f := range e.Files {
			data := bytes.NewBuffer(make([]byte, 0, f.Size))
			if err := v.openFile(e.Path, f.Name, f.File, data); err != nil {
				return nil, err
			}
			out[i].Files = append(out[i].Files, File{Name: f.Name, Data: data.Bytes()})
		}
	}
	return out, nil
}
