package transfer

import (
	"crypto/sha256"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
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

// covers reports whether the record makes it needless to import an entry that it equals.
func covers(r *records.Merged, in Entry) bool {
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
func (im *importer) at(path string) map[string]*alike {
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
		for _, key := range slices.Compact([]string{contents(h.Fields(), filesOf(h)), contents(h.Fields(), allFilesOf(h))}) {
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
func (im *importer) duplicate(in Entry, fingerprint string) *alike {
	if there := im.at(in.Path); there != nil {
		if same := there[contents(in.Fields, in.Files)]; same != nil && covers(same.records[0], in) {
			return same
		}
	}
	if r := im.known[fingerprint]; covers(r, in) {
		return &alike{records: []*records.Merged{r}}
	}
	// A last version that equals the present one only dates it, and dates make no other entry.
	if last := len(in.History) - 1; last >= 0 && maps.Equal(in.History[last].Fields, in.Fields) {
		in.History = in.History[:last]
		if r := im.known[in.Fingerprint()]; covers(r, in) {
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

// Matched is an entry that an earlier export has brought, and of which the owner must hear.
type Matched struct {
	Index int    // among the entries
	Path  string // of its record, as that is shown now; or its own, if that was purged
	// Updated and Rivals name the values that replace the record's, and those that go beside them.
	Updated, Rivals []string
	// LeftOut names the values that were purged here, since the item has not changed since an import brought it.
	LeftOut []string
	// AfterPurge says that some of the rivals may be values that were purged here.
	AfterPurge bool
	// Files has the digests of the attachments among those.
	Files [][sha256.Size]byte
	// Moved says that the entry has a new path, which the record does not take.
	Moved bool
	// Unarchived says that the record is in the archive, as the entry was and no longer is.
	Unarchived bool
	// LacksValues is as in Skipped, for a record in the trash.
	LacksValues bool
}

// Review is what an import would do.
type Review struct {
	Outcomes []Outcome
	Skipped  []Skipped
	Changed  []Changed
	Matched  []Matched
	// Gone has the paths of the records that an earlier export brought, and that this one lacks.
	Gone []string
	// Unsure has the paths of the added entries that have no ID, if an earlier export is known. Any may have been purged here.
	Unsure []string
}

// ReviewImport says what Import would do, and what the vault has of the entries already.
// Files need only their digest and size.
func ReviewImport(s *records.State, entries []Entry) (review Review, err error) {
	im, err := plan(edit.New(s, 0), entries)
	if err != nil {
		return Review{}, err
	}
	var added []int
	repeated := false
	for i, st := range im.steps {
		review.Outcomes = append(review.Outcomes, st.outcome)
		same := st.same
		if same == nil && st.record != nil {
			same = &alike{records: []*records.Merged{st.record.Merged}}
		}
		if st.record != nil {
			repeated = repeated || slices.ContainsFunc(st.record.marks, func(m mark) bool { return m.product == st.Source.Product })
		}
		switch {
		case st.adds():
			added = append(added, i)
		case st.outcome == Purged:
			review.Matched = append(review.Matched, Matched{Index: i, Path: st.Path})
		case st.outcome == Duplicate && same != nil:
			r := same.records[0]
			lacks := st.diff.leftOut == nil && same.lacksValues(s, st.Entry)
			review.Skipped = append(review.Skipped, Skipped{i, strings.Clone(s.ShownPath(r)), lacks, allFilesOf(r.Heads(nil))})
		}
		if st.record != nil && (st.outcome != Duplicate || st.diff.moved || st.unarchived() || st.diff.leftOut != nil) {
			m := matchedOf(i, st, strings.Clone(s.ShownPath(st.record.Merged)))
			m.LacksValues = st.outcome == Trashed && same.lacksValues(s, st.Entry)
			review.Matched = append(review.Matched, m)
		}
	}
	review.Gone, review.Changed = im.gone(), im.changed(added, entries)
	for _, i := range added {
		if st := im.steps[i]; repeated && st.Source.ID == "" && !st.Trashed {
			review.Unsure = append(review.Unsure, st.Path)
		}
	}
	return review, nil
}

func matchedOf(index int, st *step, path string) Matched {
	m := Matched{Index: index, Path: path, Moved: st.diff.moved, Unarchived: st.unarchived(), LeftOut: st.diff.leftOut, AfterPurge: st.diff.afterPurge}
	labels := func(cells []codec.Cell) (names []string) {
		for _, c := range cells {
			if names = append(names, strings.Clone(codec.Label(c.Key))); c.Key[0] == codec.TagFile {
				m.Files = append(m.Files, codec.FileOf(c).Digest)
			}
		}
		slices.Sort(names)
		return names
	}
	m.Updated, m.Rivals = labels(st.diff.updates), labels(st.diff.rivals)
	return m
}

// changed compares the entries that are added, given by their indexes, with the vault's logins and with each other.
func (im *importer) changed(added []int, entries []Entry) (all []Changed) {
	if added == nil {
		return nil
	}
	logins, addedAt := loginsIn(im.State), make(map[string]*step, len(added))
	for _, i := range added {
		if st := im.steps[i]; !st.Trashed {
			addedAt[st.Path] = st
		}
	}
	for _, i := range added {
		st := im.steps[i]
		if changed, ok := logins.changed(entries[i].Path, st.Entry); ok {
			all = append(all, changed)
		} else if first, ok := addedAt[entries[i].Path]; ok && st.outcome == Renamed && hasOtherPassword(first.Entry, st.Entry) {
			all = append(all, Changed{Path: first.Path, AddedAs: st.Path, InFile: true})
		}
	}
	return all
}
