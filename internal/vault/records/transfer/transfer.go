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
	Source            Source
	// An export names in Withheld the fields whose values it sets apart as another site's, and in Crossed the addresses
	// that were saved without sight of one of the secrets.
	Withheld, Crossed []string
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
	Added      Outcome = iota
	Renamed            // added under another path, because its own was taken
	Duplicate          // skipped, because the vault has it
	Updated            // its earlier record takes its new values
	Conflicted         // some of its values go beside its earlier record's
	Trashed            // skipped, because its earlier record is in the trash
	Purged             // skipped, because its earlier record was purged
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

// clean returns a copy of the entry with valid names. Values are never altered.
func (in Entry) clean() (out Entry, err error) {
	out = in
	out.Path, out.Files, out.History = cleanName(in.Path, records.MaxPath), slices.Clone(in.Files), slices.Clone(in.History)
	if len(in.Source.Product) > maxSource || len(in.Source.ID) > maxSource {
		out.Source.Product, out.Source.ID = codec.Truncate(in.Source.Product, maxSource), ""
	}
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

// id returns a new record ID for an entry. Its family is derived, so that one file imported on two devices makes
// twins; and not from secrets, because IDs are shown. The rest is random, since two entries with one name may be unrelated.
func (im *importer) id(in Entry) uint64 {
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

// Import drafts adding the entries that the vault lacks, and bringing up to date what an earlier export has brought.
func Import(s *records.State, now int64, random io.Reader, entries []Entry) (d records.Draft, outcomes []Outcome, err error) {
	d, err = edit.Draft(s, now, random, func(e *edit.Editor) error {
		im, err := plan(e, entries)
		if err != nil {
			return err
		}
		collection := im.collection()
		for _, st := range im.steps {
			outcomes = append(outcomes, st.outcome)
			if err := im.emit(st, collection, random); err != nil {
				return fmt.Errorf("%q: %w", st.Path, err)
			}
		}
		im.ledger.emit(e)
		return nil
	})
	return d, outcomes, err
}

func (im *importer) emit(st *step, collection uint32, random io.Reader) (err error) {
	m, marks := markFor(st, collection)
	// A fingerprint would confirm a guess of a value that is purged from the history, so a mark takes its place.
	origin := codec.Cell{Key: codec.KeyImported, Value: st.fingerprint}
	if marks {
		origin, err = m.cell(), im.ledger.add(st.Source, random)
	}
	if marks && im.byID[itemID{m.product, m.id}] == nil {
		im.WantItems(m.item(), records.UndoneItem(m.item()))
	}
	switch first := cmp.Or(st.copyOf, st); {
	case err != nil:
	case st.adds() && len(st.History) == 0:
		err = emitVersions(im.Editor, st.id, st.Entry, origin)
	case st.adds():
		im.Backwards(func() { err = emitVersions(im.Editor, st.id, st.Entry, origin) })
	case first.record != nil:
		if st.record != nil {
			err = emitDiff(im.Editor, st)
		}
		if marks {
			emitMark(im.Editor, first.record.ID(), m)
		}
	case first.adds() && marks:
		emitMark(im.Editor, first.id, m)
	}
	return err
}

// emitVersions emits each past version in turn, and then the present one.
func emitVersions(e *edit.Editor, id uint64, in Entry, origin codec.Cell) error {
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
			cells = append(cells, codec.Cell{Key: codec.KeyPath, Value: in.Path}, codec.CreatedCell(created), origin)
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
					return notStored(f.Name)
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
