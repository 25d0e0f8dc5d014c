package edits

// The model imports nothing of the product. It has no clock, snapshot or copy, and forgets nothing.

import (
	"maps"
	"slices"
	"strings"
)

// The keys that are no field or attachment, and their values.
const (
	keyPath     = "@path"
	keyState    = "@state"
	keyArchived = "@archived"
	keyPurge    = "@purge"
	keyFile     = "@file/f"

	unset    = ""
	edited   = "edited"
	restored = "restored"
	deleted  = "deleted"
	// unjudged is the state after an undo in a record that has been deleted at some time.
	unjudged = "unjudged"

	ofRecord  = "record"
	ofHistory = "history"
)

var contentKeys = []string{"password", "note", keyFile}

func isContent(key string) bool { return key == keyFile || !strings.HasPrefix(key, "@") }

// A write gives one key of a record a value.
type write struct {
	by         *event
	key, value string
	// saw is what it replaces, or for a purge, erases.
	saw []*write
	// spares and sparesOld are the present and old values that a restore from the trash has seen.
	spares, sparesOld []*write
	// maySpare has those that never applied, or that only an earlier restore or undo may have kept.
	maySpare []*write
	// sawDiscarded is what a purge of the history took for discarded. An acceptance may have crossed that.
	sawDiscarded []*write
	// sawErased is what an earlier purge had taken from its sight.
	sawErased []*write
	// sawRemovals has the present removals that it had seen. They hold the names of old fields, and so leave the history.
	sawRemovals []*write
	// sawStates has the restores that it had seen.
	sawStates []*write
	// putsBack is the write whose value an undo has written again.
	putsBack *write
	// neverBrought says that a follower of a move had purged or discarded it, and the first device never had it.
	neverBrought bool
}

// An event is one command's effect on one record.
type event struct {
	number, author, record int
	command                string
	// held says that it has crossed its author's removal, or a move.
	held bool
	// untraced says that a purge cannot reach its writes as ancestors: they were moved, or made a twin.
	untraced                  bool
	writes, accepts, discards []*write
}

func (e *event) write(key, value string, saw []*write) *write {
	w := &write{by: e, key: key, value: value, saw: saw}
	e.writes = append(e.writes, w)
	return w
}

// knowledge is the events that have reached a device.
type knowledge map[*event]bool

type writeSet map[*write]bool

// addLines adds some writes and all that they have seen.
func (s writeSet) addLines(writes []*write) {
	for _, w := range writes {
		if !s[w] {
			if s[w] = true; w.value != ofHistory {
				s.addLines(w.saw)
			}
		}
	}
}

func (s writeSet) add(writes []*write) {
	for _, w := range writes {
		s[w] = true
	}
}

// A verdict is what follows for one record from what a device knows.
type verdict struct {
	all                              []*write
	applied, dead, erased, discarded writeSet
}

func (k knowledge) events() []*event {
	return slices.SortedFunc(maps.Keys(k), func(a, b *event) int { return a.number - b.number })
}

func (k knowledge) judge(record int) *verdict {
	v := &verdict{applied: writeSet{}, dead: writeSet{}, erased: writeSet{}, discarded: writeSet{}}
	for _, e := range k.events() {
		if e.record != record {
			continue
		}
		if v.all = append(v.all, e.writes...); !e.held {
			v.applied.add(e.writes)
			v.applied.add(e.accepts)
			v.discarded.add(e.discards)
		}
	}
	for w := range v.applied {
		if w.value != ofHistory {
			v.dead.addLines(w.saw)
		}
		if w.value == ofRecord {
			v.erased.addLines(w.saw)
		}
	}
	for w := range v.applied {
		if w.value == ofHistory {
			v.erased.add(only(w.saw, func(old *write) bool { return v.dead[old] && !slices.Contains(w.sawDiscarded, old) || !v.applied[old] }))
		}
	}
	return v
}

func only[T any](all []T, keep func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(all), func(x T) bool { return !keep(x) })
}

// current lists the writes to a key that apply, and that nothing which applies has seen.
func (v *verdict) current(key string) []*write {
	return only(v.all, func(w *write) bool { return w.key == key && v.applied[w] && !v.dead[w] })
}

func (v *verdict) isHeld(w *write) bool {
	return !v.applied[w] && !v.dead[w] && !v.discarded[w] && !v.erased[w] && !w.neverBrought
}

func valuesOf(writes []*write) (values []string) {
	for _, w := range writes {
		values = append(values, w.value)
	}
	return distinct(values)
}

func distinct(values []string) []string { return slices.Compact(slices.Sorted(slices.Values(values))) }

// set replaces all that is current in a key.
func (v *verdict) set(e *event, key, value string) {
	saw := v.current(key)
	if key == keyPath && len(saw) == 0 && e.command != "mv" { // To keep the name that a held write gave settles that write.
		saw = only(v.all, func(w *write) bool { return w.key == key && w.value == value && v.isHeld(w) })
	}
	if w := e.write(key, value, saw); value == restored || value == unjudged {
		v.spare(w)
	}
}

// spare notes the values that a write of the state takes reserves of.
func (v *verdict) spare(w *write) {
	replaced := writeSet{}
	replaced.addLines(w.by.writes)
	for _, old := range v.all {
		switch {
		case !isContent(old.key) || old.value == unset:
		case v.applied[old] && !v.dead[old] && !replaced[old]:
			w.spares = append(w.spares, old)
		case !v.erased[old] && v.applied[old]:
			w.sparesOld = append(w.sparesOld, old)
		case !v.erased[old] || v.spared(old):
			w.maySpare = append(w.maySpare, old)
		}
	}
}

// spared reports whether a restore that no purge has seen may have kept a value.
func (v *verdict) spared(w *write) bool {
	return slices.ContainsFunc(v.all, func(restore *write) bool { return v.sparedBy(restore, w) })
}

func (v *verdict) purge(e *event) {
	e.write(keyPurge, ofRecord, only(v.all, func(w *write) bool { return !v.erased[w] && (w.key != keyPurge || !v.applied[w]) }))
}

// purgeHistory sees what no purge has erased, and the ancestors of that.
func (v *verdict) purgeHistory(e *event) {
	seen := writeSet{}
	seen.addLines(only(v.all, func(w *write) bool {
		return !v.erased[w] && (w.key != keyPurge || !v.applied[w] || w.value == ofHistory)
	}))
	for _, earlier := range only(v.all, func(w *write) bool { return seen[w] && w.value == ofHistory }) {
		seen.add(earlier.saw)
	}
	purge := e.write(keyPurge, ofHistory, only(v.all, func(w *write) bool {
		return (seen[w] || v.spared(w)) && w.key != keyState && (v.dead[w] || !v.applied[w])
	}))
	purge.sawDiscarded = only(purge.saw, func(w *write) bool { return !v.dead[w] })
	purge.sawErased = only(purge.saw, func(w *write) bool { return v.erased[w] })
	purge.sawRemovals = only(v.all, func(w *write) bool { return isContent(w.key) && w.value == unset && v.applied[w] && !v.dead[w] })
	purge.sawStates = only(v.all, func(w *write) bool { return w.key == keyState })
}

// mayBeMissed reports whether every purge that had a value in sight is held by now, and the others cannot trace it.
func (v *verdict) mayBeMissed(w *write) bool {
	return w.by.untraced && !slices.ContainsFunc(v.all, func(purge *write) bool {
		return purge.key == keyPurge && (v.applied[purge] || v.dead[purge]) && slices.Contains(purge.saw, w) && !slices.Contains(purge.sawErased, w)
	})
}

// sparedBy reports whether a restore has kept a value: it had seen that, and no purge has seen both.
func (v *verdict) sparedBy(restore, w *write) bool {
	return !v.erased[restore] && slices.Contains(slices.Concat(restore.spares, restore.sparesOld, restore.maySpare), w) &&
		!v.purgedWith(restore, w, func(purge *write) bool { return v.applied[purge] })
}

// purgedWith reports whether one of some purges of the history has seen both an old value and a restore.
func (v *verdict) purgedWith(restore, w *write, counts func(*write) bool) bool {
	return slices.ContainsFunc(v.all, func(purge *write) bool {
		return counts(purge) && slices.Contains(purge.sawStates, restore) && slices.Contains(purge.saw, w)
	})
}

// accept applies some held writes, each with its edit's mark on the state.
func (v *verdict) accept(e *event, held []*write) {
	for _, w := range held {
		e.accepts = append(append(e.accepts, w), only(w.by.writes, func(mark *write) bool { return mark.value == edited || mark.value == unjudged })...)
	}
}

// undone returns the write of an event for which a current one stands, or nil.
func undone(w *write, of *event) *write {
	for w != nil && w.by != of {
		w = w.putsBack
	}
	return w
}

// without says what a key would have if an event had never been: which current writes go or stay, and which come back.
func (v *verdict) without(of *event, key string) (gone, stay, back []*write) {
	var todo []*write
	for _, w := range v.current(key) {
		if own := undone(w, of); own != nil {
			gone, todo = append(gone, w), append(todo, own.saw...)
		} else {
			stay = append(stay, w)
		}
	}
	for ; len(todo) > 0; todo = todo[1:] {
		if w := todo[0]; v.applied[w] {
			back = append(back, w)
		} else {
			todo = append(todo, w.saw...)
		}
	}
	replaced := writeSet{}
	for _, w := range slices.Concat(stay, back) {
		// An undo that put back two values has not made one replace the other.
		if w.putsBack != nil && slices.ContainsFunc(gone, func(g *write) bool { return g.by == w.by }) {
			w = w.putsBack
		}
		replaced.addLines(w.saw)
	}
	back = only(back, func(w *write) bool { return !replaced[w] && !v.erased[w] })
	if kept := only(back, func(w *write) bool {
		return !slices.ContainsFunc(v.all, func(purge *write) bool { return v.applied[purge] && slices.Contains(purge.sawRemovals, w) })
	}); len(kept) > 0 {
		back = kept // A conflict with a purged removal does not come back.
	}
	return gone, stay, back
}
