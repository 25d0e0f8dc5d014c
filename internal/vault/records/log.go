package records

import (
	"cmp"
	"slices"
	"strings"
)

// LogEntry is what one edit did to one record.
type LogEntry struct {
	// Origin is the last revision of the edit.
	Origin Origin
	Path   string
	// Action is "create", "delete", "undelete", "move", "archive", "unarchive" or "edit".
	Action string
	Fields []string
}

// Log lists what the applied edits did, newest first, as far back as history is kept.
// A limit of 0 means all.
func (s *State) Log(limit int) []LogEntry { return LogOf(s.SurveyLog().atOnce(), limit) }

// Logged is one edit's changes to one record, on their way to LogOf.
type Logged struct {
	entry         LogEntry // with no Action if it is not to be listed
	last          *source  // among these changes
	clock, record uint64
}

// SurveyLog is the part of Log that reads the records.
func (s *State) SurveyLog() *Survey[*Logged] {
	var changes []*change
	var h heads
	return survey(s, func(r *record, emit func(string, *Logged)) {
		changes = slices.DeleteFunc(slices.AppendSeq(changes[:0], r.all()), func(c *change) bool { return !c.applied() })
		slices.SortFunc(changes, func(a, b *change) int { return cmp.Compare(a.src.edit, b.src.edit) })
		for rest, path := changes, s.name(r); len(rest) > 0; {
			it, n := &Logged{last: rest[0].src, record: r.id}, 0
			for ; n < len(rest) && rest[n].src.edit == it.last.edit; n++ {
				if it.clock = max(it.clock, rest[n].header().clock); rest[n].src.compare(it.last) > 0 {
					it.last = rest[n].src
				}
			}
			if it.entry.Path = path; r.visible {
				h = r.written(rest[:n], h[:0])
				it.entry.Action, it.entry.Fields = describe(h)
			}
			emit("", it)
			rest = rest[n:]
		}
	})
}

// LogOf is the rest of Log.
func LogOf(all []*Logged, limit int) (out []LogEntry) {
	last := map[uint64]*source{}
	for _, it := range all {
		if known := last[it.last.edit]; known == nil || it.last.compare(known) > 0 {
			last[it.last.edit] = it.last
		}
	}
	all = slices.DeleteFunc(all, func(it *Logged) bool { return it.entry.Action == "" })
	for _, it := range all {
		it.last = last[it.last.edit]
	}
	slices.SortFunc(all, func(a, b *Logged) int {
		return cmp.Or(cmp.Compare(b.clock, a.clock), cmp.Compare(b.last.Time, a.last.Time), cmp.Compare(a.last.edit, b.last.edit), cmp.Compare(a.record, b.record))
	})
	if limit > 0 {
		all = all[:min(limit, len(all))]
	}
	for _, it := range all {
		it.entry.Origin = it.last.Origin
		out = append(out, it.entry)
	}
	return out
}

// written returns what the record remembers of some changes, by key, newest first.
func (r *record) written(changes []*change, h heads) heads {
	for _, c := range changes {
		for w := range c.writes() {
			if r.remembers(w) && !w.redates() && (w.notable() || w.key == keyCreated) {
				h = append(h, w)
			}
		}
	}
	slices.SortFunc(h, func(a, b write) int { return cmp.Or(strings.Compare(a.key, b.key), newestFirst(a.of, b.of)) })
	return h
}

// creates reports whether the write of a date made its record. The first edit of a record that has outlived a purge
// dates it too: with a flag that says so, or in an earlier release, in a change that replaces something.
func (w write) creates() bool {
	_, accepted := w.of.accepts()
	return !w.redates() && (accepted || len(w.of.header().parents) == 0)
}

func (c cell) redates() bool { return c.key == keyCreated && c.flags&writeRedate != 0 }

func describe(h heads) (action string, fields []string) {
	for of := range h.byKey() {
		if key := of[0].key; key[0] == tagField || key[0] == tagFile {
			action, fields = "edit", append(fields, strings.Clone(label(key)))
		}
	}
	switch state := h.of(keyState); {
	case slices.ContainsFunc(h.of(keyCreated), write.creates):
		action = "create"
	case len(state) > 0 && state[0].removes():
		action = "delete"
	case len(state) > 0:
		action = "undelete"
	case h.has(keyPath):
		action = "move"
	case h.has(keyArchived):
		action = "archive"
	case len(h.of(keyArchived)) > 0:
		action = "unarchive"
	}
	return action, fields
}
