package records

import (
	"cmp"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records/codec"
)

// LogEntry is what one edit did to one record.
type LogEntry struct {
	// Origin is the last revision of the edit.
	Origin Origin
	Path   string
	// Action is "create", "delete", "undelete", "move", "archive", "unarchive" or "edit"; or "copy", for Housekeeping.
	Action string
	Fields []string
	// Purged says that values which it replaced have been purged, so that it cannot be undone in this record.
	Purged bool
	// Written, if not zero, says that the revision is a copy, and when its changes say that they were first made.
	Written int64
}

// Log lists what the applied edits did, newest first, as far back as history is kept.
// A limit of 0 means all.
func (s *State) Log(limit int) []LogEntry {
	return LogOf(s.SurveyLog(func(o Origin) int64 { return o.Time }).AtOnce(), limit)
}

// Logged is one edit's changes to one record, on their way to LogOf.
type Logged struct {
	entry      LogEntry // with no Action if it is not to be listed
	loggedEdit          // as far as these changes show
	record     uint64
}

// SurveyLog is the part of Log that reads the records. Within its steps it asks madeAt for the time of each edit.
func (s *State) SurveyLog(madeAt func(Origin) int64) *Survey[*Logged] {
	var changes []*Change
	var h Heads
	return NewSurvey(s, func(r *Merged, emit func(string, *Logged)) {
		changes = slices.DeleteFunc(slices.AppendSeq(changes[:0], r.All()), func(c *Change) bool { return !c.Applied() })
		slices.SortFunc(changes, func(a, b *Change) int { return cmp.Compare(a.src.Edit, b.src.Edit) })
		for rest, path := changes, s.ShownPath(r); len(rest) > 0; {
			it, n := &Logged{loggedEdit: s.logged(rest[0]), record: r.id}, 1
			for ; n < len(rest) && rest[n].src.Edit == it.last.Edit; n++ {
				it.add(s.logged(rest[n]))
			}
			if it.date = madeAt(it.last.Origin); it.written != 0 {
				it.date = min(it.date, it.written)
			}
			if it.entry.Path = path; r.visible {
				h = r.Written(rest[:n], h[:0])
				it.entry.Action, it.entry.Fields = describe(h)
				if it.entry.Action != "" && slices.ContainsFunc(rest[:n], (*Change).Housekeeping) {
					it.entry.Action = "copy"
				}
				it.entry.Purged = it.entry.Action != "create" && slices.ContainsFunc(h, Write.PriorErased)
			}
			emit("", it)
			rest = rest[n:]
		}
	})
}

func (s *State) logged(c *Change) loggedEdit {
	e := loggedEdit{last: c.src, highest: c.Header().Clock}
	if c.src.original.Seq != 0 {
		e.written = c.Header().Time
	}
	for p := range s.ParentsOf(c) {
		e.replaces = append(e.replaces, p.src.Edit)
	}
	return e
}

// LogOf is the rest of Log.
func LogOf(all []*Logged, limit int) (out []LogEntry) {
	edits := map[uint64]*loggedEdit{}
	for _, it := range all {
		if known := edits[it.last.Edit]; known != nil {
			known.add(it.loggedEdit)
		} else {
			edits[it.last.Edit] = new(it.loggedEdit)
		}
	}
	dateAfterSeen(edits)
	all = slices.DeleteFunc(all, func(it *Logged) bool { return it.entry.Action == "" })
	slices.SortFunc(all, func(a, b *Logged) int {
		x, y := edits[a.last.Edit], edits[b.last.Edit]
		return cmp.Or(cmp.Compare(y.date, x.date), y.compareClocks(x), cmp.Compare(a.record, b.record))
	})
	if limit > 0 {
		all = all[:min(limit, len(all))]
	}
	for _, it := range all {
		it.entry.Origin, it.entry.Written = edits[it.last.Edit].last.Origin, edits[it.last.Edit].written
		out = append(out, it.entry)
	}
	return out
}

// Written returns what the record remembers of some changes, by key, newest first.
func (r *Merged) Written(changes []*Change, h Heads) Heads {
	for _, c := range changes {
		for w := range c.Writes() {
			if r.Remembers(w) && !w.Redates() && (w.Notable() || w.Key == codec.KeyCreated) {
				h = append(h, w)
			}
		}
	}
	slices.SortFunc(h, func(a, b Write) int { return cmp.Or(strings.Compare(a.Key, b.Key), NewestFirst(a.Of, b.Of)) })
	return h
}

// Creates reports whether the write of a date made its record. The first edit of a record that has outlived a purge
// dates it too: with a flag that says so, or in an earlier release, in a change that replaces something.
func (w Write) Creates() bool {
	_, accepted := w.Of.Accepts()
	return !w.Redates() && (accepted || len(w.Of.Header().Parents) == 0)
}

func describe(h Heads) (action string, fields []string) {
	for of := range h.ByKey() {
		if key := of[0].Key; key[0] == codec.TagField || key[0] == codec.TagFile {
			action, fields = "edit", append(fields, strings.Clone(codec.Label(key)))
		}
	}
	switch state := h.Of(codec.KeyState); {
	case slices.ContainsFunc(h.Of(codec.KeyCreated), Write.Creates):
		action = "create"
	case len(state) > 0 && state[0].Removes():
		action = "delete"
	case len(state) > 0:
		action = "undelete"
	case h.Has(codec.KeyPath):
		action = "move"
	case h.Has(codec.KeyArchived):
		action = "archive"
	case len(h.Of(codec.KeyArchived)) > 0:
		action = "unarchive"
	}
	return action, fields
}
