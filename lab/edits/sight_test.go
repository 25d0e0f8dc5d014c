package edits

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// An item is a value as a listing gives it.
type item struct{ key, value, id string }

func (i item) String() string { return i.key + "=" + i.value }

// listing is in order of key and value, with each value once.
type listing []item

func (l listing) has(key, value string) bool {
	return slices.ContainsFunc(l, func(i item) bool { return i.key == key && i.value == value })
}

func (l listing) of(key string) (values []string) {
	for _, i := range l {
		if i.key == key {
			values = append(values, i.value)
		}
	}
	return values
}

func (l *listing) add(i item) {
	if at, found := slices.BinarySearchFunc(*l, i, func(a, b item) int { return strings.Compare(a.String(), b.String()) }); !found {
		*l = slices.Insert(*l, at, i)
	}
}

// shown is all that a device tells its owner of one record.
type shown struct {
	path, version                              string
	listed, trashed                            bool
	values, conflicts, history, held, exported listing
	// allHeld has equal values too.
	allHeld []item
}

func (s *shown) String() string {
	return fmt.Sprintf("%s: trashed %v, values %v, conflicts %v, history %v, held %v, exported %v",
		claimed(s.path), s.trashed, s.values, s.conflicts, s.history, s.held, s.exported)
}

// claimed strips a path of the ID or number that sets it apart from a rival's.
func claimed(path string) string { return path[:strings.IndexAny(path+" ", "~ ")] }

// sight has the records that a device shows, by their numbers in the model.
type sight map[int]*shown

func (s sight) numbers() []int { return slices.Sorted(maps.Keys(s)) }

// version returns that of the record which a step's number picks.
func (s sight) version(pick int) string {
	if len(s) == 0 {
		return ""
	}
	return s[s.numbers()[pick%len(s)]].version
}

func (s sight) String() string {
	var b strings.Builder
	for _, n := range s.numbers() {
		fmt.Fprintf(&b, "\n  %v", s[n])
	}
	return b.String()
}

func describeFile(contents string) string {
	return fmt.Sprintf("%d bytes, SHA-256 %s", len(contents), format.Hash(sha256.Sum256([]byte(contents))))
}

func (w *world) item(v records.Value) item {
	switch {
	case v.Field == keyFile && !v.Unset:
		v.Value = w.files[v.Value]
	case v.Field == keyPath:
		v.Value = claimed(v.Value)
	}
	return item{v.Field, v.Value, v.ID}
}

func (w *world) read(d store, f records.File) item {
	var contents strings.Builder
	if err := f.Open(&contents, d.chunk); err != nil {
		fail("unreadable", "an attachment: %v", err)
	}
	return item{key: keyFile, value: contents.String()}
}

// look reads a device as its clients do.
func (w *world) look(d store) sight {
	b, isBare := d.(*bare)
	if !isBare {
		return w.lookAnew(d)
	}
	if b.sight == nil {
		b.sight = w.lookAnew(d)
	}
	return b.sight
}

func (w *world) lookAnew(d store) sight {
	s, all := d.state(), sight{}
	export, conflicts := transfer.Export(s), s.Conflicts()
	for _, r := range s.List(true) {
		n := w.number(r.ID)
		if all[n] != nil {
			fail("doubled", "%s and %s are one record", r.Path, all[n].path)
		}
		all[n] = w.lookAt(d, s, r.Path, conflicts)
		// An export has no IDs, and leaves out a record that has only held values.
		if i := slices.IndexFunc(export, func(e transfer.Entry) bool {
			return e.Created == r.Created && e.Modified == r.Modified && claimed(e.Path) == claimed(r.Path)
		}); i >= 0 {
			all[n].exported = w.exported(d, export[i])
			export = slices.Delete(export, i, i+1)
		}
	}
	// The list of held values gives no record's ID, and a path may be another's too.
	owners := map[string]int{}
	for r := range s.AllShown() {
		if r.Tally().Held == 0 {
			continue
		}
		for _, held := range r.Held(r.Heads(nil)) {
			owners[held.Handle()] = w.number(records.HexID(r.ID()))
		}
	}
	for _, v := range s.Held() {
		if all[owners[v.ID]] == nil {
			all[owners[v.ID]] = &shown{path: v.Path}
		}
		out := all[owners[v.ID]]
		out.held.add(w.item(v))
		out.allHeld = append(out.allHeld, w.item(v))
	}
	return all
}

// number returns a record's in the model. One that is new was made by the present step.
func (w *world) number(id string) int {
	family := id[:8]
	if w.records[family] == 0 {
		w.records[family] = w.now
	}
	return w.records[family]
}

func (w *world) lookAt(d store, s *records.State, path string, conflicts []records.Conflict) *shown {
	r, err := s.Get(path)
	ok(err)
	out := &shown{path: path, version: r.Version, listed: true, trashed: r.Trashed}
	for key, value := range r.Fields {
		out.values.add(item{key: key, value: value})
	}
	if r.Archived {
		out.values.add(item{key: keyArchived, value: "yes"})
	}
	if f, err := s.File(path, "f"); err == nil {
		out.values.add(w.read(d, f))
	}
	for _, c := range only(conflicts, func(c records.Conflict) bool { return c.Path == path }) {
		for _, v := range c.Values {
			out.conflicts.add(w.item(v))
		}
	}
	history, err := s.WholeHistory(path)
	ok(err)
	for _, v := range only(history, func(v records.Value) bool { return isContent(v.Field) && !v.Unset }) {
		out.history.add(w.item(v))
	}
	return out
}

func (w *world) exported(d store, e transfer.Entry) (all listing) {
	for _, past := range append(e.History, transfer.Past{Fields: e.Fields}) {
		for key, value := range past.Fields {
			all.add(item{key: key, value: value})
		}
	}
	for _, f := range e.Files {
		all.add(w.read(d, f.File))
	}
	return all
}
