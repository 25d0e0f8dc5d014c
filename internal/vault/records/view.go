package records

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
)

// The names under which values other than fields are listed.
const (
	FieldPath     = "@path"
	FieldState    = "@state"    // "kept" or "deleted"
	FieldArchived = "@archived" // "yes" or unset
	FieldPurge    = "@purge"    // only among held values
	FieldFile     = "@file/"    // followed by the attachment's name
)

// Record is what the owner sees of a record. Times are in Unix milliseconds.
type Record struct {
	ID, Path          string
	Fields            map[string]string
	Files             []FileInfo
	Created, Modified int64
	Archived, Trashed bool
	Conflicts         []string
	Held              []string // the fields that have a held value, in this record or another that claims its path
	Rivals            []string // the shown paths of the other records outside the trash that claim its path
	Version           string
	// User and Address tell logins apart in a list. They are as saved, so either may hold a password.
	User, Address string
}

// FileInfo describes an attachment.
type FileInfo struct {
	Name string
	Size int64
}

// Value is one write.
type Value struct {
	ID, Path, Field, Value string
	Unset, Current         bool
	Replaced               bool  // it is history, and neither current nor in conflict
	Time                   int64 // when it was written, even if it was imported later
	Origin                 Origin
	// Writer is Origin's author, or if the value is a held copy, the author of its original.
	Writer format.DeviceID
	// Earlier, if Origin's author has moved the value here from an old vault, names the device that it says wrote it there.
	Earlier string
}

// Conflict is the concurrent values of one field, the shown one first.
type Conflict struct {
	Path, Field string
	Values      []Value
	Version     string // of the record
}

// label returns the name under which a key is listed, or "" if it never is.
func label(key string) string {
	switch {
	case key[0] == tagField:
		return key[1:]
	case key[0] == tagFile:
		return FieldFile + key[1:]
	case key == keyPath:
		return FieldPath
	case key == keyState:
		return FieldState
	case key == keyArchived:
		return FieldArchived
	case key == keyPurge:
		return FieldPurge
	}
	return ""
}

// handle is a write's ID for people. The writes of one change differ from the first digit.
func (w write) handle() string {
	return hexID(binary.BigEndian.Uint64(w.of.id[:]) + uint64(w.index)*0x9e3779b97f4a7c15)
}

func hexID(n uint64) string { return hex.EncodeToString(binary.BigEndian.AppendUint64(nil, n)) }

func (w write) show(path string, current bool) Value {
	v := Value{
		ID: w.handle(), Path: path, Field: strings.Clone(label(w.key)), Unset: w.unset(), Current: current, Replaced: w.dead(),
		Time: w.of.header().time, Origin: w.of.src.Origin, Writer: w.of.writer(),
	}
	switch {
	case w.unset():
	case w.key == keyState && w.removes():
		v.Value = "deleted"
	case w.key == keyState:
		v.Value = "kept"
	case w.key == keyArchived || w.key == keyPurge:
		v.Value = "yes"
	case w.key[0] == tagFile:
		f := fileOf(w.cell)
		v.Value = fmt.Sprintf("%d bytes, SHA-256 %s", f.Size, f.Digest)
	default:
		v.Value = strings.Clone(w.value)
	}
	return v
}

func (h heads) fields() map[string]string {
	fields := map[string]string{}
	for of := range h.byKey() {
		if w := of[0]; w.key[0] == tagField && !w.unset() {
			fields[strings.Clone(w.key[1:])] = strings.Clone(w.value)
		}
	}
	return fields
}

// summary is a record without its fields and version.
func (s *State) summary(r named, h heads) Record {
	out := Record{
		ID: hexID(r.id), Path: r.path,
		Created: r.created, Modified: r.modified, Archived: r.archived, Trashed: r.trashed,
		User: h.firstOf("fusername", "femail"), Address: h.firstOf("furl"),
	}
	for of := range h.byKey() {
		if w := of[0]; w.key[0] == tagFile && !w.unset() {
			out.Files = append(out.Files, FileInfo{strings.Clone(w.key[1:]), fileOf(w.cell).Size})
		}
	}
	for _, c := range s.conflicts(r.record, h) {
		out.Conflicts = append(out.Conflicts, c.Field)
	}
	out.Held, out.Rivals = s.claims.on(r.record.path), s.rivals(r.record)
	return out
}

// Get returns the record with this path, which may be in the trash.
func (s *State) Get(path string) (Record, error) {
	r := s.lookup(path)
	if r == nil {
		return Record{}, notFound(path)
	}
	return s.whole(r), nil
}

func (s *State) whole(r *record) Record {
	h := r.heads(make(heads, 0, 16))
	out := s.summary(named{s.name(r), r}, h)
	out.Fields, out.Version = h.fields(), r.version(h)
	return out
}

// File returns an attachment of the record with this path.
func (s *State) File(path, name string) (File, error) {
	r := s.lookup(path)
	if r == nil {
		return File{}, notFound(path)
	}
	h := r.heads(nil)
	of := h.of(h.keyFor(tagFile, name))
	if len(of) == 0 || of[0].unset() {
		return File{}, fmt.Errorf("attachment %q of %q %w", name, path, ErrNotFound)
	}
	return of.file(of[0]), nil
}

// named is a record and the path that is shown for it.
type named struct {
	path string
	*record
}

// inOrder returns the visible records that keep accepts, in order of path.
func (s *State) inOrder(keep func(*record) bool) []named {
	out := make([]named, 0, len(s.paths))
	for _, claims := range s.paths {
		for i, r := range claims {
			switch {
			case !keep(r):
			case i == 0: // This spares the look-up in name, and puts the paths side by side for sorting.
				out = append(out, named{strings.Clone(r.path), r})
			default:
				out = append(out, named{s.name(r), r})
			}
		}
	}
	slices.SortFunc(out, func(a, b named) int { return strings.Compare(a.path, b.path) })
	return out
}

// listing surveys the visible records that keep accepts. convert is called within a step.
func listing[T any](s *State, keep func(*record) bool, convert func(Record) T) *Survey[T] {
	var h heads
	return survey(s, func(r *record, emit func(string, T)) {
		if !r.visible || !keep(r) {
			return
		}
		h = r.heads(h[:0])
		out := s.summary(named{s.name(r), r}, h)
		if r.trashed {
			out.Version = r.version(h)
		}
		emit(out.Path, convert(out))
	})
}

func asIs(r Record) Record { return r }

func listed(all bool) func(*record) bool {
	return func(r *record) bool { return all || !r.trashed && !r.archived }
}

// List returns records in order of path, without fields, and with versions only in the trash. That and
// the archive are left out unless all is set.
func (s *State) List(all bool) []Record { return SurveyList(s, all, asIs).atOnce() }

// SurveyList is List in steps, within which it calls convert.
func SurveyList[T any](s *State, all bool, convert func(Record) T) *Survey[T] {
	return listing(s, listed(all), convert)
}

// Paths returns the paths of the records that List would.
func (s *State) Paths(all bool) []string { return s.SurveyPaths(all).atOnce() }

// SurveyPaths is Paths in steps.
func (s *State) SurveyPaths(all bool) *Survey[string] { return s.pathsOf(listed(all)) }

func (s *State) pathsOf(keep func(*record) bool) *Survey[string] {
	return survey(s, func(r *record, emit func(string, string)) {
		if r.visible && keep(r) {
			path := s.name(r)
			emit(path, path)
		}
	})
}

// Search lists the records outside the trash that hold every word of the query, whatever
// its case and accents, in their path, an attachment's name or a field. It skips the fields
// "password" and "totp".
func (s *State) Search(query string) []Record { return SurveySearch(s, query, asIs).atOnce() }

// SurveySearch is Search in steps, within which it calls convert.
func SurveySearch[T any](s *State, query string, convert func(Record) T) *Survey[T] {
	return listing(s, matching(query), convert)
}

// SurveySearchPaths is SurveySearch for the paths alone.
func (s *State) SurveySearchPaths(query string) *Survey[string] { return s.pathsOf(matching(query)) }

func matching(query string) func(*record) bool {
	words := bytes.Fields(appendFolded(nil, query))
	var (
		h    heads
		text []byte
	)
	return func(r *record) bool {
		h, text = r.heads(h[:0]), appendFolded(text[:0], r.path)
		for of := range h.byKey() {
			switch w := of[0]; {
			case w.unset() || w.key == "fpassword" || w.key == "ftotp":
			case w.key[0] == tagField:
				text = appendFolded(append(text, '\n'), w.value)
			case w.key[0] == tagFile:
				text = appendFolded(append(text, '\n'), w.key[1:])
			}
		}
		return !r.trashed && !slices.ContainsFunc(words, func(word []byte) bool { return !bytes.Contains(text, word) })
	}
}

// appendFolded appends what names.Fold returns. Most text is ASCII, and takes one pass and no allocation.
func appendFolded(b []byte, s string) []byte {
	start := len(b)
	b = append(b, s...)
	var all byte
	for i, c := range b[start:] {
		if all |= c; c-'A' < 26 {
			b[start+i] = c + 'a' - 'A'
		}
	}
	if all >= utf8.RuneSelf {
		return append(b[:start], names.Fold(s)...)
	}
	return b
}

// history returns the record's applied changes, newest first.
func (r *record) history() (out []*change) {
	for c := range r.all() {
		if c.applied() {
			out = append(out, c)
		}
	}
	slices.SortFunc(out, newestFirst)
	return out
}

// History lists the values of a record's fields and attachments, and the times that it
// was moved, archived, deleted or restored, newest first.
func (s *State) History(path string) ([]Value, error) {
	r := s.lookup(path)
	if r == nil {
		return nil, notFound(path)
	}
	h := r.heads(nil)
	var out []Value
	for _, c := range r.history() {
		for w := range c.writes() {
			// The path that a record has had from the start is not news.
			if r.remembers(w) && w.notable() && (w.key != keyPath || w.dead() || w.prior != 0) {
				out = append(out, s.credited(w, path, !w.dead() && h.of(w.key)[0].of == c))
			}
		}
	}
	for _, w := range s.salvagedPast(r) {
		out = append(out, w.show(path, false))
	}
	return append(out, r.showRecalled(h, path)...), nil
}

// clashes reports whether an older record outside the trash has r's path.
func (s *State) clashes(r *record) bool { return r.active() && s.owner(r.path) != r }

func (s *State) inConflict(r *record) bool { return r.tally.conflicts > 0 || s.clashes(r) }

func (s *State) conflicts(r *record, h heads) (out []Conflict) {
	if !s.inConflict(r) {
		return nil
	}
	path := s.name(r)
	for of := range h.byKey() {
		if !of.conflicting() {
			continue
		}
		c := Conflict{Path: path, Field: strings.Clone(label(of[0].key))}
		for i, w := range of.distinct() {
			c.Values = append(c.Values, s.credited(w, path, i == 0))
		}
		out = append(out, c)
	}
	// These two have one value. Choosing it keeps the record, under a path of its own.
	alone := func(key string) {
		// Without a path it lists the state, since choosing a field's value would settle that field's conflict too.
		v := slices.Concat(h.of(key), h.of(keyState), h[:1])[0].show(path, true)
		v.Field, v.Value = FieldPath, strings.Clone(r.path)
		out = append(out, Conflict{Path: path, Field: FieldPath, Values: []Value{v}})
	}
	if h.nameless() {
		alone(keyState)
	}
	if s.clashes(r) {
		alone(keyPath)
	}
	return out
}

// Conflicts lists what the owner has to choose between, in order of path.
func (s *State) Conflicts() []Conflict { return s.SurveyConflicts().atOnce() }

// SurveyConflicts is Conflicts in steps.
func (s *State) SurveyConflicts() *Survey[Conflict] {
	return survey(s, func(r *record, emit func(string, Conflict)) {
		for _, c := range s.versionedConflicts(r) {
			emit(c.Path, c)
		}
	})
}

// ConflictsAt is Conflicts for the record with this path, if there is one.
func (s *State) ConflictsAt(path string) []Conflict {
	if r := s.lookup(path); r != nil {
		return s.versionedConflicts(r)
	}
	return nil
}

func (s *State) versionedConflicts(r *record) []Conflict {
	if !s.inConflict(r) {
		return nil
	}
	h := r.heads(nil)
	all, version := s.conflicts(r, h), r.version(h)
	for i := range all {
		all[i].Version = version
	}
	return all
}

// Held lists the writes that take effect only if the owner chooses them, in order of
// path and newest first.
func (s *State) Held() []Value { return s.SurveyHeld().atOnce() }

// SurveyHeld is Held in steps.
func (s *State) SurveyHeld() *Survey[Value] {
	return survey(s, func(r *record, emit func(string, Value)) {
		if r.tally.held == 0 {
			return
		}
		writes, key := r.held(r.heads(nil)), r.path+"\x00"+hexID(r.id)
		slices.SortStableFunc(writes, func(a, b write) int { return newestFirst(a.of, b.of) })
		for _, w := range writes {
			emit(key, s.credited(w.plain(), s.name(r), false))
		}
	})
}
