package edits

import (
	"fmt"
	"slices"
)

// A fault ends a script. Shrinking keeps its kind.
type fault struct{ kind, text string }

func (f *fault) Error() string { return f.kind + ": " + f.text }

func fail(kind, format string, args ...any) { panic(&fault{kind, fmt.Sprintf(format, args...)}) }

func ok(err error) {
	if err != nil {
		fail("error", "%v", err)
	}
}

// require holds what a device shows of a record, or nil, to the verdict.
func (v *verdict) require(s *shown) {
	listed := s != nil && s.listed
	if s == nil {
		s = &shown{path: "nothing"}
	}
	v.requireKept(s)
	v.requireCurrent(s)
	v.requirePurged(s)
	states := valuesOf(v.current(keyState))
	switch {
	case !listed && len(v.all) > 0 && !v.all[0].by.held && len(v.current(keyPurge)) == 0:
		fail("vanished", "a record is not listed")
	case listed && !slices.ContainsFunc(v.all, func(w *write) bool { return !v.erased[w] && (w.key != keyPurge || v.isHeld(w)) }):
		fail("unpurged", "a purged record is listed: %v", s)
	case listed && len(s.values) == len(s.values.of(keyArchived)) && (v.erased[v.all[0]] || v.all[0].by.held):
	// Old values alone, without the creation of their record, are in the trash.
	case listed && len(states) > 0 && !slices.Contains(states, unjudged) && s.trashed != slices.Equal(states, []string{deleted}):
		fail("trash", "the states are %q, in %v", states, s)
	}
	paths := valuesOf(only(v.current(keyPath), func(w *write) bool { return !v.discarded[w] || w.by.held }))
	if listed && len(paths) > 0 && !slices.Contains(paths, claimed(s.path)) {
		fail("path", "want one of %q, in %v", paths, s)
	}
}

// requireCurrent says that a value gives way to an edit that had seen it, and to nothing else.
func (v *verdict) requireCurrent(s *shown) {
	isValue := func(value string) bool { return value != unset }
	for _, key := range append([]string{keyArchived}, contentKeys...) {
		if key == keyArchived && (!s.listed || len(s.values) == 0 && v.erased[v.all[0]]) {
			continue // A flag does not keep a purged record.
		}
		want := only(valuesOf(v.current(key)), isValue)
		got := only(distinct(append(s.values.of(key), s.conflicts.of(key)...)), isValue)
		for _, value := range got {
			if !slices.Contains(want, value) {
				fail("revived", "%s should be %q, in %v", key, want, s)
			}
		}
		// The trash lists no conflicts.
		if len(got) < len(want) && (!s.trashed || len(got) == 0) {
			fail("displaced", "%s should be %q, in %v", key, want, s)
		}
	}
}

// requireKept says that a value stays until a purge or a discard that had seen it.
func (v *verdict) requireKept(s *shown) {
	for _, w := range v.all {
		switch {
		case !isContent(w.key) || w.value == unset || v.erased[w] || v.discarded[w] && !v.applied[w] || w.neverBrought:
		case v.isHeld(w):
			if !s.held.has(w.key, w.value) {
				fail("unheld", "%s=%s should be held, in %v", w.key, w.value, s)
			}
		case !s.history.has(w.key, w.value):
			fail("lost", "%s=%s is not in the history of %v", w.key, w.value, s)
		case !s.exported.has(w.key, w.value) && (w.key != keyFile || !v.dead[w]): // An export names the earlier attachments that it lacks.
			fail("unexported", "%s=%s is not in the export of %v", w.key, w.value, s)
		}
	}
	for _, old := range s.history {
		if old.key != keyFile && !s.exported.has(old.key, old.value) {
			fail("unexported", "%v is not in the export of %v", old, s)
		}
	}
	for _, restore := range only(v.current(keyState), func(w *write) bool { return w.value == restored }) {
		followers := func(purge *write) bool { return purge.by.held && restore.by.held } // It brings nothing that it had purged.
		for _, w := range slices.Concat(restore.spares, restore.sparesOld) {
			if v.sparedBy(restore, w) && !v.discarded[w] && !v.purgedWith(restore, w, followers) && !s.held.has(w.key, w.value) && !s.history.has(w.key, w.value) {
				fail("unspared", "%s=%s was restored unseen by the purge, in %v", w.key, w.value, s)
			}
		}
	}
}

// requirePurged says that every listed value was saved to this record, and has outlived all purges.
func (v *verdict) requirePurged(s *shown) {
	for _, i := range slices.Concat(s.history, s.exported, s.held) {
		if isContent(i.key) && i.value != unset && !slices.ContainsFunc(v.all, func(w *write) bool {
			return w.key == i.key && w.value == i.value && (!v.erased[w] || v.spared(w) || v.mayBeMissed(w) && !s.held.has(i.key, i.value))
		}) {
			fail("unpurged", "%v is still in %v", i, s)
		}
	}
	// A purge may have ended a discard, and not its value.
	purged := slices.Contains(valuesOf(v.current(keyPurge)), ofRecord)
	for _, i := range s.held {
		if isContent(i.key) && i.value != unset && !slices.ContainsFunc(v.all, func(w *write) bool {
			return w.key == i.key && w.value == i.value && (!v.discarded[w] || v.applied[w] || v.spared(w) || purged)
		}) {
			fail("unsettled", "%v was discarded, in %v", i, s)
		}
	}
}
