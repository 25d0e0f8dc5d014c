package records

import (
	"cmp"
	"iter"
	"slices"
	"strings"
)

// namelessPath is shown for a record whose every name was purged.
const namelessPath = "recovered"

// tally is what one record, or all of them, add to the vault's counts.
type tally struct{ records, conflicts, held, chunks int32 }

func (t *tally) add(o tally, sign int32) {
	t.records += sign * o.records
	t.conflicts += sign * o.conflicts
	t.held += sign * o.held
	t.chunks += sign * o.chunks
}

// record is the changes that share a record ID, or else stands for several such twins.
type record struct {
	id      uint64
	changes *change   // all of them, linked by next
	live    []*change // those that are not spent
	erased  uint64    // dead writes at or below this clock were purged
	stale   bool      // what follows is yet to be refreshed
	visit   int       // its family's latest place in State.toVisit

	outlived map[slot]bool // whether some dead writes were spared by the purges, whatever their clocks

	sibling *record   // the next of its family
	shown   *record   // what the owner sees: this record, or one that stands for it and its twins
	twins   []*record // those that it stands for; it then has no changes of its own

	visible, trashed, archived bool
	hollow                     bool // it is visible only so that the owner sees its reserves, and can purge them

	tally             tally
	path              string // the path that it claims; see State.name
	created, modified int64
}

func (r *record) all() iter.Seq[*change] {
	return func(yield func(*change) bool) {
		for _, twin := range r.twins {
			for c := twin.changes; c != nil; c = c.next {
				if !yield(c) {
					return
				}
			}
		}
		for c := r.changes; c != nil && yield(c); c = c.next {
		}
	}
}

// remembers reports whether a write is current or part of the record's history.
func (r *record) remembers(w write) bool {
	if !w.of.applied() || w.key == keyPurge {
		return false
	}
	if !w.dead() {
		return true
	}
	h := w.of.header()
	twin := r.twin(h.record)
	if outlived, said := twin.outlived[w.slot()]; said && (outlived || w.content()) {
		return outlived
	}
	return h.clock > twin.erased
}

// heads is a record's applied writes that are not dead, by key, the shown one first.
type heads []write

func (r *record) heads(buf heads) heads {
	shadows := false
	for _, c := range r.live {
		if c.applied() {
			buf = c.appendLive(buf)
		}
		shadows = shadows || c.presumed
	}
	if len(r.live) > 1 {
		slices.SortFunc(buf, func(a, b write) int {
			if a.key != b.key {
				return strings.Compare(a.key, b.key)
			}
			return shownFirst(a, b)
		})
	}
	if shadows {
		r.shadow(buf)
	}
	return buf
}

func (c *change) appendLive(buf []write) []write {
	for w := range c.writes() {
		if !w.dead() {
			buf = append(buf, w)
		}
	}
	return buf
}

// shownFirst orders concurrent writes to one key: a value beats its removal.
func shownFirst(a, b write) int {
	return cmp.Or(falseFirst(a.removes(), b.removes()), newestFirst(a.of, b.of))
}

func falseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}

// content reports whether a write is to a field or an attachment.
func (c cell) content() bool { return c.key[0] == tagField || c.key[0] == tagFile }

func (c cell) removes() bool { return c.unset() || c.key == keyState && c.value[0] == stateTrashed }

// same reports whether two writes to one key mean the same to the owner.
func (c cell) same(o cell) bool {
	switch {
	case c.removes() || o.removes() || c.key == keyState:
		return c.removes() == o.removes()
	case c.key[0] == tagFile:
		return fileOf(c).Digest == fileOf(o).Digest
	}
	return c.value == o.value
}

// byKey yields the writes to each key.
func (h heads) byKey() iter.Seq[heads] {
	return func(yield func(heads) bool) {
		for rest := h; len(rest) > 0; {
			n := 1
			for n < len(rest) && rest[n].key == rest[0].key {
				n++
			}
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// of returns the writes to one key.
func (h heads) of(key string) heads {
	i, _ := slices.BinarySearchFunc(h, key, func(w write, key string) int { return strings.Compare(w.key, key) })
	n := i
	for n < len(h) && h[n].key == key {
		n++
	}
	return h[i:n]
}

// has reports whether the key has a value.
func (h heads) has(key string) bool {
	of := h.of(key)
	return len(of) > 0 && !of[0].unset()
}

// conflicting reports whether the writes to one key leave the owner a choice.
func (h heads) conflicting() bool {
	return len(h) > 1 && label(h[0].key) != "" && slices.ContainsFunc(h[1:], func(w write) bool { return !w.same(h[0].cell) })
}

// distinct returns the writes to one key, less those that mean the same as an earlier one.
func (h heads) distinct() (out heads) {
	for _, w := range h {
		if !slices.ContainsFunc(out, func(o write) bool { return o.same(w.cell) }) {
			out = append(out, w)
		}
	}
	return out
}

// notable reports whether a write is something that its author chose to do, rather
// than bookkeeping or a key from a later version.
func (c cell) notable() bool {
	return label(c.key) != "" && (c.key != keyState || c.value[0] != stateEdited)
}

func discardKey(w write) string {
	return string(append(append([]byte{tagDiscard}, w.of.id[:]...), byte(w.index)))
}

// held returns the held writes and the reserves that the owner has yet to choose or discard.
func (r *record) held(h heads) (out []write) {
	out = append(r.stranded(h), r.heldPast(h)...)
	for _, c := range r.live {
		if c.applied() {
			continue
		}
		for w := range c.writes() {
			if !w.dead() && w.notable() && !h.has(discardKey(w)) {
				out = append(out, w)
			}
		}
	}
	return withoutIdleRemovals(out, h)
}

// withoutIdleRemovals leaves out of some held writes each removal of a field or attachment that the record has no trace of,
// as after a purge that crossed it. Accepting it would change nothing, and listing it would show the purged name.
func withoutIdleRemovals(held []write, h heads) []write {
	idle := func(w write) bool { return w.content() && w.unset() && len(h.of(w.key)) == 0 }
	if !slices.ContainsFunc(held, idle) {
		return held
	}
	valued := map[string]bool{}
	for _, w := range held {
		valued[w.plain().key] = valued[w.plain().key] || !w.unset()
	}
	return slices.DeleteFunc(held, func(w write) bool { return idle(w) && !valued[w.key] })
}

// hint returns the path that a write gives its record, if any.
func (c cell) hint() string {
	switch c.key {
	case keyPath:
		return c.value
	case keyState:
		return c.value[1:]
	}
	return ""
}

// claim returns the record's path: its own, or else the best that any write offers.
func (r *record) claim(h heads) string {
	if of := h.of(keyPath); len(of) > 0 {
		return of[0].value
	}
	var best write
	for _, c := range r.live {
		for w := range c.writes() {
			if !w.dead() && w.hint() != "" &&
				(best.of == nil || cmp.Or(falseFirst(best.of.applied(), c.applied()), newestFirst(best.of, c)) > 0) {
				best = w
			}
		}
	}
	return cmp.Or(best.hint(), namelessPath)
}

// summarize recomputes what is cached about a record.
// It returns buf for the next call.
func (r *record) summarize(buf heads) heads {
	r.live = slices.DeleteFunc(r.live, func(c *change) bool { return c.spent })
	if cap(r.live) > 4*len(r.live) {
		r.live = append([]*change(nil), r.live...)
	}
	h := r.heads(buf[:0])
	r.stale, r.visible, r.trashed, r.archived = false, false, false, false
	r.tally, r.created, r.modified = tally{}, maxTime+1, 0
	for of := range h.byKey() {
		w := of[0]
		switch {
		case w.key == keyState:
			r.trashed, r.modified = w.removes(), w.of.header().time
		case w.key == keyArchived:
			r.archived = !w.unset()
		case w.key == keyCreated:
			r.visible = true
			for _, w := range of {
				r.created = min(r.created, int64(number(w.value)))
			}
		case w.key[0] == tagField || w.key[0] == tagFile:
			r.visible = r.visible || !w.unset()
		}
		if of.conflicting() {
			r.tally.conflicts++
		}
		if w.isReserve() {
			continue
		}
		for _, w := range of {
			r.tally.chunks += int32(len(w.chunks) / hashSize)
		}
	}
	r.hollow = !r.visible && (len(r.stranded(h)) > 0 || h.hasPastReserves())
	r.visible = r.visible || r.hollow
	if r.created > maxTime {
		r.created = r.modified
	}
	r.path, r.tally.held = r.claim(h), int32(len(r.held(h)))
	if !r.active() {
		r.tally.conflicts = 0
		return h
	}
	r.tally.records = 1
	if h.nameless() {
		r.tally.conflicts++
	}
	return h
}

// nameless reports an edit that has outlived its record's path.
func (h heads) nameless() bool { return !h.has(keyPath) && h.has(keyState) }

// active reports whether the record exists and is not in the trash.
func (r *record) active() bool { return r != nil && r.visible && !r.trashed }

// ownerFirst orders the claims to one path: the oldest record, then the rest, then
// the trash from its top.
func ownerFirst(a, b *record) int {
	age := cmp.Compare(a.created, b.created)
	if a.trashed {
		age = cmp.Compare(b.modified, a.modified)
	}
	return cmp.Or(falseFirst(a.trashed, b.trashed), falseFirst(a.hollow, b.hollow), age, cmp.Compare(a.id, b.id))
}
