package records

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

// Epoch stands for the first moment of 1970 in an Entry that is imported, where a time of 0 is unknown.
const Epoch = math.MinInt64

// knownTime returns the first of some entry's times that is known.
func knownTime(times ...int64) int64 {
	if t := cmp.Or(times...); t != Epoch {
		return t
	}
	return 0
}

// Entry is a whole record, for moving in and out.
type Entry struct {
	Path              string
	Fields            map[string]string
	Files             []NamedFile
	Created, Modified int64
	Archived, Trashed bool
	History           []Past // oldest first
}

// NamedFile is an attachment of an Entry.
type NamedFile struct {
	Name string
	File
}

// Past is all the fields of a record at an earlier time.
type Past struct {
	Time   int64
	Fields map[string]string
}

// Outcome is what an import does with one entry.
type Outcome int

// The outcomes.
const (
	Added     Outcome = iota
	Renamed           // added under another path, because its own was taken
	Duplicate         // skipped, because the vault has it
)

// cleanName turns what another program allowed into a valid name.
func cleanName(name string, limit int) string {
	if validName(name, limit) {
		return name
	}
	return cmp.Or(truncate(strings.Map(func(r rune) rune {
		if unprintable(r) {
			return ' '
		}
		return r
	}, name), limit), "untitled")
}

// uniqueName returns a valid name that taken does not report.
func uniqueName(name string, taken func(string) bool) string {
	name = cleanName(name, MaxName)
	free := name
	for n := 2; taken(free); n++ {
		free = numbered(name, n, MaxName)
	}
	return free
}

// NumberedPath returns the first of "path (2)", "path (3)" and so on that taken does not report.
func NumberedPath(path string, taken func(string) bool) string {
	for n := 2; ; n++ {
		if free := numbered(path, n, MaxPath); !taken(free) {
			return free
		}
	}
}

func cleanFields(fields map[string]string) (map[string]string, error) {
	valid := true
	for name, value := range fields {
		valid = valid && checkField(name, value) == nil
	}
	if valid {
		return fields, nil
	}
	out := make(map[string]string, len(fields))
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		clean := uniqueName(name, func(s string) bool {
			_, used := out[s]
			_, reserved := fields[s]
			return used || reserved && s != name
		})
		if err := checkField(clean, fields[name]); err != nil {
			return nil, err
		}
		out[clean] = fields[name]
	}
	return out, nil
}

// clean returns a copy of the entry with valid names. Values are never altered.
func (in Entry) clean() (out Entry, err error) {
	out = in
	out.Path, out.Files, out.History = cleanName(in.Path, MaxPath), slices.Clone(in.Files), slices.Clone(in.History)
	if out.Fields, err = cleanFields(in.Fields); err != nil {
		return out, err
	}
	for i, past := range in.History {
		if out.History[i].Fields, err = cleanFields(past.Fields); err != nil {
			return out, err
		}
	}
	used := map[string]bool{}
	for i, f := range in.Files {
		if f.Size > MaxFile {
			return out, fmt.Errorf("%w attachment %q: it is larger than %d MiB", ErrInvalid, f.Name, MaxFile>>20)
		}
		out.Files[i].Name = uniqueName(f.Name, func(s string) bool { return used[s] })
		used[out.Files[i].Name] = true
	}
	slices.SortFunc(out.Files, func(a, b NamedFile) int { return strings.Compare(a.Name, b.Name) })
	return out, nil
}

// fingerprint hashes an entry without its dates, which some programs make up on export.
func (in Entry) fingerprint() string {
	b, names := make([]byte, 0, 1024), make([]string, 0, 16)
	b = append(appendList(b, in.Path, 1), boolByte(in.Archived), boolByte(in.Trashed))
	b = binary.AppendUvarint(b, uint64(len(in.Files)))
	for _, f := range in.Files {
		b = append(appendList(b, f.Name, 1), f.Digest[:]...)
	}
	for _, past := range append([]Past{{Fields: in.Fields}}, in.History...) {
		b = binary.AppendUvarint(b, uint64(len(past.Fields)))
		names = slices.AppendSeq(names[:0], maps.Keys(past.Fields))
		slices.Sort(names)
		for _, name := range names {
			b = appendList(appendList(b, name, 1), past.Fields[name], 1)
		}
	}
	sum := sha256.Sum256(b)
	return string(sum[:16])
}

// importer decides where entries go.
type importer struct {
	*editor
	known  map[string]*record // by fingerprint; one outside the trash if there is any
	probes map[string]int     // the next number to try for each seed of an ID
	byPath map[string]map[string]*alike
	own    uint32 // the random half of the IDs
}

// id returns a new record ID for an entry. Its family is derived, so that one file imported on two devices makes
// twins; and not from secrets, because IDs are shown. The rest is random, since two entries with one name may be unrelated.
func (im importer) id(in Entry) uint64 {
	seed := appendList(appendList(appendList(nil, in.Path, 1), in.Fields["username"], 1), in.Fields["url"], 1)
	own := im.own
	if in.Trashed {
		// Twins are not joined in the trash, so there its dates tell one entry from another.
		own = uint32(derive("keystead trash 1", binary.AppendVarint(binary.AppendVarint(nil, knownTime(in.Created)), knownTime(in.Modified))))
	}
	for n := im.probes[string(seed)]; ; n++ {
		if f := familyOf(probe("keystead import 1", seed, n)); im.claimFamily(f) {
			if n > 0 {
				im.probes[string(seed)] = n + 1
			}
			return uint64(f)<<32 | uint64(own)
		}
	}
}

// plan calls add for each entry that the vault lacks, cleaned and with a free path, and skip for
// each that a record of the vault has.
func (e *editor) plan(entries []Entry, add func(id uint64, in Entry, fingerprint string) error, skip func(int, Entry, *alike)) ([]Outcome, error) {
	im := importer{e, make(map[string]*record, len(entries)), map[string]int{}, map[string]map[string]*alike{}, e.ownHalf()}
	var h heads
	for r := range e.s.allShown() {
		h = r.heads(h[:0])
		for _, w := range h.of(keyImported) {
			if r.visible && !im.known[w.value].active() {
				im.known[w.value] = r
			}
		}
	}
	outcomes, added := make([]Outcome, len(entries)), &record{visible: true}
	for i, entry := range entries {
		in, err := entry.clean()
		if err != nil {
			return nil, fmt.Errorf("%q: %w", in.Path, err)
		}
		fingerprint := in.fingerprint()
		if same := im.duplicate(in, fingerprint); same != nil {
			if outcomes[i] = Duplicate; same.records[0] != added {
				skip(i, in, same)
			}
			continue
		}
		id, path := im.id(in), in.Path
		if im.known[fingerprint] = added; !in.Trashed {
			in.Path = e.freePath(path, nil)
		}
		if in.Path != path {
			outcomes[i] = Renamed
		}
		if err := add(id, in, fingerprint); err != nil {
			return nil, fmt.Errorf("%q: %w", path, err)
		}
	}
	return outcomes, nil
}

// Import drafts adding the entries that the vault lacks. It never changes a record.
func (s *State) Import(now int64, random io.Reader, entries []Entry) (d Draft, outcomes []Outcome, err error) {
	d, err = s.draft(now, random, func(e *editor) error {
		outcomes, err = e.plan(entries, e.importEntry, func(int, Entry, *alike) {})
		return err
	})
	return d, outcomes, err
}

func (e *editor) importEntry(id uint64, in Entry, fingerprint string) (err error) {
	if len(in.History) == 0 {
		return e.emitVersions(id, in, fingerprint)
	}
	e.backwards(func() { err = e.emitVersions(id, in, fingerprint) })
	return err
}

// emitVersions emits each past version in turn, and then the present one.
func (e *editor) emitVersions(id uint64, in Entry, fingerprint string) error {
	modified := clampTime(knownTime(in.Modified, in.Created, e.now))
	created := clampTime(knownTime(in.Created, modified))
	var (
		made   map[string]changeID
		before map[string]string
	)
	if len(in.History) > 0 {
		made = map[string]changeID{}
	}
	for i, past := range append(in.History, Past{cmp.Or(modified, Epoch), in.Fields}) {
		cells := []cell{stateCell(stateEdited)}
		if i == 0 {
			cells = append(cells, cell{key: keyPath, value: in.Path}, createdCell(created), cell{key: keyImported, value: fingerprint})
		}
		if i == len(in.History) {
			if in.Trashed {
				cells[0] = stateCell(stateTrashed)
			}
			if in.Archived {
				cells = append(cells, archivedCell(true))
			}
			for _, f := range in.Files {
				if cells = append(cells, f.cell(f.Name)); !validFile(cells[len(cells)-1]) {
					return fmt.Errorf("attachment %q was not stored, because the vault changed meanwhile; import again", f.Name)
				}
			}
		}
		writes := make([]staged, 0, len(cells)+len(past.Fields))
		for _, c := range append(cells, difference(before, past.Fields)...) {
			w := staged{cell: c, fresh: true}
			if old, ok := made[c.key]; ok {
				w.replaces, w.fresh = []changeID{old}, false
			}
			writes = append(writes, w)
		}
		h := e.header(id, 1+i)
		h.flags, h.time = changeImported, clampTime(knownTime(past.Time, created))
		e.emit(h, writes, made)
		before = past.Fields
	}
	return nil
}

func difference(before, after map[string]string) (cells []cell) {
	for name, value := range after {
		if old, ok := before[name]; !ok || old != value {
			cells = append(cells, fieldCell(name, value))
		}
	}
	for name := range before {
		if _, ok := after[name]; !ok {
			cells = append(cells, unsetCell(string(tagField)+name))
		}
	}
	return cells
}

func (h heads) files() (files []NamedFile) {
	for of := range h.byKey() {
		if w := of[0]; w.key[0] == tagFile && !w.unset() {
			files = append(files, NamedFile{strings.Clone(w.key[1:]), of.file(w)})
		}
	}
	return files
}

// allFiles is files, and then those that a conflict hides, under numbered names.
func (h heads) allFiles() []NamedFile {
	files := h.files()
	taken := func(name string) bool {
		return slices.ContainsFunc(files, func(f NamedFile) bool { return f.Name == name })
	}
	for of := range h.byKey() {
		if len(of) == 1 || of[0].key[0] != tagFile {
			continue
		}
		for _, w := range of.distinct()[1:] {
			if !w.unset() {
				files = append(files, NamedFile{uniqueName(w.key[1:], taken), of.file(w)})
			}
		}
	}
	return files
}

// Export returns every record, the trash too, in order of path. The values that are
// not shown in a conflict are in the history, or among the files. Held values are left out.
func (s *State) Export() []Entry { return s.SurveyExport().atOnce() }

// SurveyExport is Export in steps.
func (s *State) SurveyExport() *Survey[Entry] {
	var h heads
	return survey(s, func(r *record, emit func(string, Entry)) {
		if r.visible && !r.hollow {
			h = r.heads(h[:0])
			shown := named{s.name(r), r}
			emit(r.path+"\x00"+shown.path, shown.entry(h))
		}
	})
}

func (r named) entry(h heads) Entry {
	e := Entry{r.path, h.fields(), h.allFiles(), r.created, r.modified, r.archived, r.trashed, nil}
	if r.trashed { // It shares its path with others, and needs an ID after it only to be named in a command.
		e.Path = strings.Clone(r.record.path)
	}
	if r.twins == nil && r.changes.next == nil && r.changes.dead == 0 {
		return e // as most imported records are, with no past to replay
	}
	e.History = r.versions()
	if n := len(e.History); n > 0 && maps.Equal(e.History[n-1].Fields, e.Fields) {
		e.History = append([]Past(nil), e.History[:n-1]...)
	}
	return e
}

// versions replays what the record remembers, oldest first.
func (r *record) versions() (out []Past) {
	var (
		fields = map[string]string{}
		last   *change
	)
	for _, c := range slices.Backward(r.history()) {
		h, news := c.header(), false
		for w := range c.writes() {
			if !r.remembers(w) {
				continue
			}
			news = news || w.key[0] == tagField || h.flags&changeImported != 0
			if w.key[0] == tagField && w.unset() {
				delete(fields, w.key[1:])
			} else if w.key[0] == tagField {
				fields[strings.Clone(w.key[1:])] = strings.Clone(w.value)
			}
		}
		if !news {
			continue
		}
		if last != nil && last.src.edit == c.src.edit && last.header().clock == h.clock {
			out = out[:len(out)-1] // one version, split over several changes
		}
		out, last = append(out, Past{h.time, maps.Clone(fields)}), c
	}
	return out
}
