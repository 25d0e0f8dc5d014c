package transfer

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

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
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
	records.File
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
	if codec.ValidName(name, limit) {
		return name
	}
	return cmp.Or(codec.Truncate(strings.Map(func(r rune) rune {
		if codec.Unprintable(r) {
			return ' '
		}
		return r
	}, name), limit), "untitled")
}

// uniqueName returns a valid name that taken does not report.
func uniqueName(name string, taken func(string) bool) string {
	name = cleanName(name, records.MaxName)
	free := name
	for n := 2; taken(free); n++ {
		free = codec.Numbered(name, n, records.MaxName)
	}
	return free
}

// NumberedPath returns the first of "path (2)", "path (3)" and so on that taken does not report.
func NumberedPath(path string, taken func(string) bool) string {
	for n := 2; ; n++ {
		if free := codec.Numbered(path, n, records.MaxPath); !taken(free) {
			return free
		}
	}
}

func cleanFields(fields map[string]string) (map[string]string, error) {
	valid := true
	for name, value := range fields {
		valid = valid && codec.CheckField(name, value) == nil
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
		if err := codec.CheckField(clean, fields[name]); err != nil {
			return nil, err
		}
		out[clean] = fields[name]
	}
	return out, nil
}

// Clean returns a copy of the entry with valid names. Values are never altered.
func (in Entry) Clean() (out Entry, err error) {
	out = in
	out.Path, out.Files, out.History = cleanName(in.Path, records.MaxPath), slices.Clone(in.Files), slices.Clone(in.History)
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
		if f.Size > records.MaxFile {
			return out, fmt.Errorf("%w attachment %q: it is larger than %d MiB", records.ErrInvalid, f.Name, records.MaxFile>>20)
		}
		out.Files[i].Name = uniqueName(f.Name, func(s string) bool { return used[s] })
		used[out.Files[i].Name] = true
	}
	slices.SortFunc(out.Files, func(a, b NamedFile) int { return strings.Compare(a.Name, b.Name) })
	return out, nil
}

// Fingerprint hashes an entry without its dates, which some programs make up on export.
func (in Entry) Fingerprint() string {
	b, names := make([]byte, 0, 1024), make([]string, 0, 16)
	b = append(codec.AppendList(b, in.Path, 1), codec.BoolByte(in.Archived), codec.BoolByte(in.Trashed))
	b = binary.AppendUvarint(b, uint64(len(in.Files)))
	for _, f := range in.Files {
		b = append(codec.AppendList(b, f.Name, 1), f.Digest[:]...)
	}
	for _, past := range append([]Past{{Fields: in.Fields}}, in.History...) {
		b = binary.AppendUvarint(b, uint64(len(past.Fields)))
		names = slices.AppendSeq(names[:0], maps.Keys(past.Fields))
		slices.Sort(names)
		for _, name := range names {
			b = codec.AppendList(codec.AppendList(b, name, 1), past.Fields[name], 1)
		}
	}
	sum := sha256.Sum256(b)
	return string(sum[:16])
}

// importer decides where entries go.
type importer struct {
	*edit.Editor
	known  map[string]*records.Merged // by fingerprint; one outside the trash if there is any
	probes map[string]int             // the next number to try for each seed of an ID
	byPath map[string]map[string]*alike
	own    uint32 // the random half of the IDs
}

// id returns a new record ID for an entry. Its family is derived, so that one file imported on two devices makes
// twins; and not from secrets, because IDs are shown. The rest is random, since two entries with one name may be unrelated.
func (im importer) id(in Entry) uint64 {
	seed := codec.AppendList(codec.AppendList(codec.AppendList(nil, in.Path, 1), in.Fields["username"], 1), in.Fields["url"], 1)
	own := im.own
	if in.Trashed {
		// Twins are not joined in the trash, so there its dates tell one entry from another.
		own = uint32(codec.Derive("keystead trash 1", binary.AppendVarint(binary.AppendVarint(nil, knownTime(in.Created)), knownTime(in.Modified))))
	}
	for n := im.probes[string(seed)]; ; n++ {
		if f := codec.FamilyOf(edit.Probe("keystead import 1", seed, n)); im.ClaimFamily(f) {
			if n > 0 {
				im.probes[string(seed)] = n + 1
			}
			return uint64(f)<<32 | uint64(own)
		}
	}
}

// plan calls add for each entry that the vault lacks, cleaned and with a free path, and skip for
// each that a record of the vault has.
func plan(e *edit.Editor, entries []Entry, add func(id uint64, in Entry, fingerprint string) error, skip func(int, Entry, *alike)) ([]Outcome, error) {
	im := importer{e, make(map[string]*records.Merged, len(entries)), map[string]int{}, map[string]map[string]*alike{}, e.OwnHalf()}
	var h records.Heads
	for r := range e.State.AllShown() {
		h = r.Heads(h[:0])
		for _, w := range h.Of(codec.KeyImported) {
			if r.Visible() && !im.known[w.Value].Active() {
				im.known[w.Value] = r
			}
		}
	}
	outcomes, added := make([]Outcome, len(entries)), records.Placeholder()
	var news []planned
	for i, entry := range entries {
		in, err := entry.Clean()
		if err != nil {
			return nil, fmt.Errorf("%q: %w", in.Path, err)
		}
		fingerprint := in.Fingerprint()
		if same := im.duplicate(in, fingerprint); same != nil {
			if outcomes[i] = Duplicate; same.records[0] != added {
				skip(i, in, same)
			}
			continue
		}
		news, im.known[fingerprint] = append(news, planned{in, i, im.id(in), fingerprint}), added
	}
	for _, archived := range []bool{false, true} { // A path goes to an entry that is in use, if one wants it.
		for i, n := range news {
			if n.Trashed || n.Archived != archived {
				continue
			}
			if news[i].Path = e.FreePath(n.Path, nil); news[i].Path != n.Path {
				outcomes[n.index] = Renamed
			}
		}
	}
	for _, n := range news {
		if err := add(n.id, n.Entry, n.fingerprint); err != nil {
			return nil, fmt.Errorf("%q: %w", n.Path, err)
		}
	}
	return outcomes, nil
}

// planned is an entry that the vault lacks.
type planned struct {
	Entry
	index       int
	id          uint64
	fingerprint string
}

// Import drafts adding the entries that the vault lacks. It never changes a record.
func Import(s *records.State, now int64, random io.Reader, entries []Entry) (d records.Draft, outcomes []Outcome, err error) {
	d, err = edit.Draft(s, now, random, func(e *edit.Editor) error {
		outcomes, err = plan(e, entries, func(id uint64, in Entry, fingerprint string) (err error) { return importEntry(e, id, in, fingerprint) }, func(int, Entry, *alike) {})
		return err
	})
	return d, outcomes, err
}

func importEntry(e *edit.Editor, id uint64, in Entry, fingerprint string) (err error) {
	if len(in.History) == 0 {
		return emitVersions(e, id, in, fingerprint)
	}
	e.Backwards(func() { err = emitVersions(e, id, in, fingerprint) })
	return err
}

// emitVersions emits each past version in turn, and then the present one.
func emitVersions(e *edit.Editor, id uint64, in Entry, fingerprint string) error {
	modified := codec.ClampTime(knownTime(in.Modified, in.Created, e.Now))
	created := codec.ClampTime(knownTime(in.Created, modified))
	var (
		made   map[string]codec.ChangeID
		before map[string]string
	)
	if len(in.History) > 0 {
		made = map[string]codec.ChangeID{}
	}
	for i, past := range append(in.History, Past{cmp.Or(modified, Epoch), in.Fields}) {
		cells := []codec.Cell{codec.StateCell(codec.StateEdited)}
		if i == 0 {
			cells = append(cells, codec.Cell{Key: codec.KeyPath, Value: in.Path}, codec.CreatedCell(created), codec.Cell{Key: codec.KeyImported, Value: fingerprint})
		}
		if i == len(in.History) {
			if in.Trashed {
				cells[0] = codec.StateCell(codec.StateTrashed)
			}
			if in.Archived {
				cells = append(cells, codec.ArchivedCell(true))
			}
			for _, f := range in.Files {
				if cells = append(cells, f.Cell(f.Name)); !codec.ValidFile(cells[len(cells)-1]) {
					return fmt.Errorf("attachment %q was not stored, because the vault changed meanwhile; import again", f.Name)
				}
			}
		}
		writes := make([]edit.Staged, 0, len(cells)+len(past.Fields))
		for _, c := range append(cells, difference(before, past.Fields)...) {
			w := edit.Staged{Cell: c, Fresh: true}
			if old, ok := made[c.Key]; ok {
				w.Replaces, w.Fresh = []codec.ChangeID{old}, false
			}
			writes = append(writes, w)
		}
		h := e.Header(id, 1+i)
		h.Flags, h.Time = codec.ChangeImported, codec.ClampTime(knownTime(past.Time, created))
		e.Emit(h, writes, made)
		before = past.Fields
	}
	return nil
}

func difference(before, after map[string]string) (cells []codec.Cell) {
	for name, value := range after {
		if old, ok := before[name]; !ok || old != value {
			cells = append(cells, codec.FieldCell(name, value))
		}
	}
	for name := range before {
		if _, ok := after[name]; !ok {
			cells = append(cells, codec.UnsetCell(string(codec.TagField)+name))
		}
	}
	return cells
}
