package records

import (
	"cmp"
	"fmt"
	"io"
	"maps"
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
			if r.remembers(w) && (w.notable() || w.key == keyCreated) {
				h = append(h, w)
			}
		}
	}
	slices.SortFunc(h, func(a, b write) int { return cmp.Or(strings.Compare(a.key, b.key), newestFirst(a.of, b.of)) })
	return h
}

func describe(h heads) (action string, fields []string) {
	for of := range h.byKey() {
		if key := of[0].key; key[0] == tagField || key[0] == tagFile {
			action, fields = "edit", append(fields, strings.Clone(label(key)))
		}
	}
	switch state := h.of(keyState); {
	case h.has(keyCreated):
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

// Undo drafts reverting edits, each named by the hash, or a unique prefix, of any of
// its revisions. What has been changed again since is left alone. A record that they
// created goes to the trash.
func (s *State) Undo(now int64, random io.Reader, edits ...string) (Draft, error) {
	return s.draft(now, random, func(e *editor) error {
		p, seen := newPrefixes[uint64]("edit", edits), map[*source]bool{}
		for _, c := range s.changes {
			if c.applied() && !seen[c.src] {
				seen[c.src] = true
				p.offer(c.src.Rev.String(), c.src.edit)
			}
		}
		found, err := p.resolve()
		if err != nil {
			return err
		}
		undone, byRecord := map[uint64]bool{}, map[uint64][]*change{}
		for _, edit := range found {
			undone[edit] = true
		}
		for _, c := range s.changes {
			if !c.applied() || !undone[c.src.edit] {
				continue
			}
			if _, ok := c.find(keyPurge); ok {
				return fmt.Errorf("%w undo: a purge cannot be undone", ErrInvalid)
			}
			id := s.shown(c.header().record).id
			byRecord[id] = append(byRecord[id], c)
		}
		for _, id := range slices.Sorted(maps.Keys(byRecord)) {
			if r := s.shown(id); r.visible {
				if err := e.undo(r, r.written(byRecord[id]), undone); err != nil {
					return err
				}
			}
		}
		if len(e.Bodies) == 0 && len(edits) > 0 {
			return fmt.Errorf("%w undo: all that was changed has been changed again since", ErrInvalid)
		}
		return nil
	})
}

// undo reverts the given writes to one record.
func (e *editor) undo(r *record, written heads, undone map[uint64]bool) error {
	h := r.heads(nil)
	created := written.has(keyCreated)
	if created && asWritten(h, written) {
		if !r.trashed {
			e.change(r, []staged{h.over(stateCell(stateTrashed))}, nil)
		}
		return nil
	}
	var writes []staged
	for of := range written.byKey() {
		w, current := of[0], h.of(of[0].key)
		if w.key == keyCreated || w.dead() && (len(current) == 0 || !current[0].same(w.cell)) {
			continue
		}
		back, ok := e.before(r, of, undone)
		// A concurrent value is better than the one that both replaced.
		if i := slices.IndexFunc(current, func(o write) bool { return !undone[o.of.src.edit] && !o.same(w.cell) }); i >= 0 {
			back, ok = current[i].cell, true
		} else if created { // the record stays, for the sake of what others wrote in it
			continue
		}
		if !ok {
			return fmt.Errorf("the earlier value of %q in %q was %w: it is no longer kept", label(w.key), e.s.name(r), ErrNotFound)
		}
		if back.same(current[0].cell) && !current.conflicting() {
			continue
		}
		if back.key == keyPath {
			back.value = e.freePath(back.value, r)
		}
		writes = append(writes, h.over(back))
	}
	if len(writes) > 0 {
		e.change(r, writes, nil)
	}
	return nil
}

// asWritten reports whether a record holds the written values and no others.
func asWritten(h, written heads) bool {
	for _, w := range h {
		if w.key == keyState || !w.notable() {
			continue
		}
		if of := written.of(w.key); len(of) == 0 && !w.unset() || len(of) > 0 && !of[0].same(w.cell) {
			return false
		}
	}
	return true
}

// before returns what a key held before the undone edits made the given writes to it.
func (e *editor) before(r *record, written heads, undone map[uint64]bool) (cell, bool) {
	w := written[0]
	if w.key == keyState {
		if written[len(written)-1].removes() {
			return stateCell(stateRestored), true
		}
		return stateCell(stateTrashed), true
	}
	// The bound is for a forged snapshot, where IDs are not hashes and could form a loop.
	for range written {
		if w.prior == 0 {
			return unsetCell(w.key), w.key != keyPath
		}
		parent := e.s.changes[changeID(w.of.header().parents[(w.prior-1)*idSize:])]
		if parent == nil {
			break
		}
		var ok bool
		if w, ok = parent.find(w.key); !ok || w.of.applied() && !r.remembers(w) {
			break
		}
		if !undone[parent.src.edit] {
			return w.cell, true
		}
	}
	return cell{}, false
}
