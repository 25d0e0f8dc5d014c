package transfer

import (
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Skipped is an entry that an import skips, with what the vault has of it. The record may have
// been edited since it was imported, or have come from a poorer export.
type Skipped struct {
	Index int    // among the entries
	Path  string // as the record is shown now
	// LacksValues says that some value of the entry is neither in the record nor in its history.
	LacksValues bool
	// Files are the record's attachments.
	Files []NamedFile
}

// Covers reports whether the record makes it needless to import an entry that it equals.
func Covers(r *records.Merged, in Entry) bool {
	return r != nil && r.Visible() && (!r.Trashed() || in.Trashed)
}

// alike is some records with the same fields and attachments, those outside the trash first.
type alike struct {
	records []*records.Merged
	values  map[string]bool // all that they remember, once that is needed
}

// contents hashes fields and attachments.
func contents(fields map[string]string, files []NamedFile) string {
	slices.SortFunc(files, func(a, b NamedFile) int { return strings.Compare(a.Name, b.Name) })
	return Entry{Fields: fields, Files: files}.Fingerprint()
}

// at returns, by their contents, the records that were given a path or are shown with it.
func (im importer) at(path string) map[string]*alike {
	found, ok := im.byPath[path]
	first := im.State.Lookup(path)
	if ok || first == nil {
		return found
	}
	found = map[string]*alike{}
	for i, r := range append([]*records.Merged{first}, im.State.ClaimsTo(names.Normal(path))...) {
		if i > 0 && r == first || !r.Visible() {
			continue
		}
		h := r.Heads(nil)
		// An export also has the attachments that a conflict hides.
		for _, key := range slices.Compact([]string{contents(h.Fields(), FilesOf(h)), contents(h.Fields(), allFilesOf(h))}) {
			if found[key] == nil {
				found[key] = &alike{}
			}
			found[key].records = append(found[key].records, r)
		}
	}
	im.byPath[path] = found
	return found
}

// duplicate returns what the vault has of a clean entry, or nil. Its fingerprint finds it again
// after it was renamed or edited.
func (im importer) duplicate(in Entry, fingerprint string) *alike {
	if there := im.at(in.Path); there != nil {
		if same := there[contents(in.Fields, in.Files)]; same != nil && Covers(same.records[0], in) {
			return same
		}
	}
	if r := im.known[fingerprint]; Covers(r, in) {
		return &alike{records: []*records.Merged{r}}
	}
	// A last version that equals the present one only dates it, and dates make no other entry.
	if last := len(in.History) - 1; last >= 0 && maps.Equal(in.History[last].Fields, in.Fields) {
		in.History = in.History[:last]
		if r := im.known[in.Fingerprint()]; Covers(r, in) {
			return &alike{records: []*records.Merged{r}}
		}
	}
	return nil
}

// lacksValues reports whether an entry has a value, now or earlier, that none of the records remembers.
func (a *alike) lacksValues(s *records.State, in Entry) bool {
	present := a.records[0].Heads(nil).Fields()
	for _, past := range append([]Past{{Fields: in.Fields}}, in.History...) {
		for name, value := range past.Fields {
			if value != "" && value != present[name] && !a.remembers(s, value) {
				return true
			}
		}
	}
	return false
}

func (a *alike) remembers(s *records.State, value string) bool {
	if a.values == nil {
		a.values = map[string]bool{}
		for _, r := range a.records {
			for _, past := range withOtherPast(versionsOf(r), s.OtherPast(r)) {
				for value := range maps.Values(past.Fields) {
					a.values[value] = true
				}
			}
		}
	}
	return a.values[value]
}

// Review is what an import would do.
type Review struct {
	Outcomes []Outcome
	Skipped  []Skipped
	Changed  []Changed
}

// ReviewImport says what Import would do, and what the vault has of the entries already.
// Files need only their digest and size.
func ReviewImport(s *records.State, entries []Entry) (review Review, err error) {
	var added []Entry
	add := func(_ uint64, in Entry, _ string) error {
		added = append(added, in)
		return nil
	}
	review.Outcomes, err = plan(edit.New(s, 0), entries, add, func(i int, in Entry, same *alike) {
		r := same.records[0]
		review.Skipped = append(review.Skipped, Skipped{i, strings.Clone(s.ShownPath(r)), same.lacksValues(s, in), allFilesOf(r.Heads(nil))})
	})
	if err != nil {
		return Review{}, err
	}
	logins, addedAt := loginsIn(s), map[string]Entry{}
	for _, in := range added {
		if !in.Trashed {
			addedAt[in.Path] = in
		}
	}
	for i, outcome := range review.Outcomes {
		if outcome == Duplicate {
			continue
		}
		if changed, ok := logins.changed(entries[i].Path, added[0]); ok {
			review.Changed = append(review.Changed, changed)
		} else if first, ok := addedAt[entries[i].Path]; ok && outcome == Renamed && hasOtherPassword(first, added[0]) {
			review.Changed = append(review.Changed, Changed{Path: first.Path, AddedAs: added[0].Path, InFile: true})
		}
		added = added[1:]
	}
	return review, nil
}
