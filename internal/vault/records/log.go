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
func (s *State) Log(limit int) (out []LogEntry) {
	type key struct{ edit, record uint64 }
	type item struct {
		changes []*change
		header  header // of the newest
	}
	var items []*item
	byKey, last := map[key]*item{}, map[uint64]*source{}
	for _, c := range s.changes {
		h, edit := c.header(), c.src.edit
		if !c.applied() {
			continue
		}
		if last[edit] == nil || c.src.compare(last[edit]) > 0 {
			last[edit] = c.src
		}
		h.record = s.shown(h.record).id
		it := byKey[key{edit, h.record}]
		if it == nil {
			it = &item{header: h}
			byKey[key{edit, h.record}], items = it, append(items, it)
		}
		it.changes, it.header.clock = append(it.changes, c), max(it.header.clock, h.clock)
	}
	slices.SortFunc(items, func(a, b *item) int {
		x, y := last[a.changes[0].src.edit], last[b.changes[0].src.edit]
		return cmp.Or(cmp.Compare(b.header.clock, a.header.clock), cmp.Compare(y.Time, x.Time),
			cmp.Compare(x.edit, y.edit), cmp.Compare(a.header.record, b.header.record))
	})
	for _, it := range items {
		if limit > 0 && len(out) == limit {
			break
		}
		r := s.shown(it.header.record)
		if action, fields := describe(r.written(it.changes)); r.visible && action != "" {
			out = append(out, LogEntry{last[it.changes[0].src.edit].Origin, s.name(r), action, fields})
		}
	}
	return out
}

// written returns what the record remembers of some changes, by key, newest first.
func (r *record) written(changes []*change) (h heads) {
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
