package records

import (
	"cmp"
	"maps"
	"slices"
)

// casualty is a record that has vanished.
type casualty struct {
	*record // as it is to come back
	// last is the record as it stood at the end, with the edits that are to be left out.
	last  *record
	clock uint64 // about when it went
	// unsure says that it may have had later edits, which this device lacks.
	unsure bool
}

// search is one look through what has been gathered.
type search struct {
	*Vanished
	leave func(Origin) bool
	// replaced has every change, to tell which writes anything has replaced.
	replaced *State
	purged   map[*relic]bool
	// recalled has the earlier writes that come back in place of those which are left out.
	recalled selection
	doubts   map[blindSpot]bool
}

// selection is some writes of some changes.
type selection map[*relic]uint64

// find returns the records that have vanished, the latest first, without the edits that leave reports.
func (v *Vanished) find(leave func(Origin) bool) []casualty {
	s := &search{Vanished: v, leave: leave, purged: map[*relic]bool{}, recalled: selection{}, doubts: map[blindSpot]bool{}}
	s.replaced = v.merged(func(*relic) bool { return true })
	purges := s.purges()
	var found []casualty
	for _, p := range purges {
		found = append(found, s.before(p)...)
	}
	found = append(found, s.unexplained()...)
	for _, c := range found {
		s.nameIfNameless(c.record)
	}
	slices.SortFunc(found, func(a, b casualty) int {
		return cmp.Or(cmp.Compare(b.clock, a.clock), cmp.Compare(b.modified, a.modified), cmp.Compare(a.id, b.id))
	})
	return found
}

// merged returns a state that is good only for asking which writes are dead. It has every change but the
// purges, and those that kills does not report replace nothing.
func (v *Vanished) merged(kills func(*relic) bool) *State {
	s := bareState()
	for _, r := range v.all {
		if r.isPurge() {
			continue
		}
		c := r.change
		if !kills(r) {
			c.raw = withoutParents(c.raw)
		}
		s.add(&c)
	}
	return s
}

func bareState() *State {
	return &State{
		records: map[uint64]*record{}, changes: map[changeID]*change{}, waiting: map[changeID][]*change{}, paths: map[string][]*record{},
	}
}

// withoutParents returns a change's bytes with no parents. Its writes' priors then mean nothing.
func withoutParents(raw []byte) []byte {
	r := reader{rest: raw}
	h := r.header()
	h.parents = nil
	return append(h.append(nil), r.rest...)
}

// purging is what one edit purged of one family.
type purging struct {
	named selection
	clock uint64
	// broken says that it names a change which has not been gathered.
	broken bool
}

func (s *search) purges() (all []*purging) {
	type key struct {
		edit uint64
		family
	}
	byKey := map[key]*purging{}
	for _, r := range s.all {
		if !r.applied() || !r.isPurge() {
			continue
		}
		h := r.header()
		k := key{r.src.edit, familyOf(h.record)}
		if byKey[k] == nil {
			byKey[k] = &purging{named: selection{}, clock: h.clock}
			all = append(all, byKey[k])
		}
		s.name(byKey[k], r)
	}
	return all
}

// name adds the changes that a purge names, also by way of a held purge that it has accepted.
func (s *search) name(by *purging, purge *relic) {
	named := by.named
	for todo := []*relic{purge}; len(todo) > 0; todo = todo[1:] {
		parents := s.parents(&todo[0].change)
		by.broken = by.broken || len(parents) < len(todo[0].header().parents)/idSize
		for _, p := range parents {
			if named[p] != 0 {
				continue
			}
			if named[p], s.purged[p] = p.header().all(), true; p.isPurge() {
				todo = append(todo, p)
			}
		}
	}
}

func (v *Vanished) parents(c *change) (parents []*relic) {
	h := c.header()
	for id := range h.parentIDs() {
		if p := v.relics[id]; p != nil && familyOf(p.header().record) == familyOf(h.record) {
			parents = append(parents, p)
		}
	}
	return parents
}

// before returns the records that a purge removed.
func (s *search) before(p *purging) (found []casualty) {
	last := s.build(p.named)
	wanted := last
	if kept := s.withoutLeft(p.named); !maps.Equal(kept, p.named) {
		wanted = s.build(kept)
	}
	for r := range wanted.allShown() {
		if r.visible && slices.ContainsFunc(r.heads(nil), s.lost) {
			end := cmp.Or(last.shown(r.id), r)
			// No snapshot lets go of a record's creation, so without it more is missing, as after a final purge of the same record.
			unsure := p.broken && (s.Partial || !end.heads(nil).has(keyCreated))
			found = append(found, casualty{r, end, p.clock, unsure})
		}
	}
	return found
}

// withoutLeft takes out of a selection the edits that are to be left out, and adds what those had replaced.
// The purge's author may have forgotten that, if it was overwritten often enough.
func (s *search) withoutLeft(named selection) selection {
	kept, visited := selection{}, selection{}
	var recall func(r *relic, key string)
	recall = func(r *relic, key string) {
		for _, p := range s.parents(&r.change) {
			w, ok := p.find(key)
			if !ok || s.purged[p] && named[p] == 0 || visited[p]&w.bit() != 0 {
				continue
			}
			if visited[p] |= w.bit(); !s.leave(p.src.Origin) {
				kept[p], s.recalled[p] = kept[p]|w.bit(), s.recalled[p]|w.bit()
			}
			recall(p, key)
		}
	}
	for r, writes := range named {
		if !s.leave(r.src.Origin) {
			kept[r] |= writes
			continue
		}
		for w := range r.writes() {
			recall(r, w.key)
		}
	}
	return kept
}

// build merges a selection, which must be of one family. A write is dead only if one of the selection has replaced
// it, directly or not, since a concurrent edit is no part of the record as it stood.
func (s *search) build(chosen selection) *State {
	relics := slices.SortedFunc(maps.Keys(chosen), func(a, b *relic) int { return newestFirst(&a.change, &b.change) })
	relics = slices.DeleteFunc(relics, func(r *relic) bool { return !r.applied() || r.isPurge() })
	lines := ancestry{Vanished: s.Vanished, struck: selection{}, breaks: map[string]uint64{}}
	for _, r := range relics {
		for w := range r.writes() {
			if chosen[r]&w.bit() != 0 {
				lines.follow(w)
			}
		}
	}
	state := bareState()
	for _, r := range relics {
		c, h := r.change, r.header()
		c.raw = c.without(h.all() &^ chosen[r])
		c.dead = c.blanks() | lines.struck[r]
		for w := range c.writes() {
			if h.clock < lines.breaks[w.key] { // Beyond a break, whatever has been replaced may be in the line.
				c.dead |= (r.retired | s.replaced.changes[r.id].dead) & w.bit()
			}
		}
		state.add(&c)
	}
	for _, r := range state.records {
		if r.shown == nil {
			state.refresh(r)
		}
	}
	return state
}

// ancestry is the writes that some others have replaced, directly or not.
type ancestry struct {
	*Vanished
	struck selection
	// breaks has, for each key, the highest clock of a write that may have replaced a forgotten one.
	breaks map[string]uint64
}

func (a ancestry) follow(last write) {
	key := last.key
	for todo := []write{last}; len(todo) > 0; todo = todo[1:] {
		h, parents := todo[0].of.header(), a.parents(todo[0].of)
		broken := len(parents) < len(h.parents)/idSize
		for _, p := range parents {
			w, ok := p.find(key)
			if broken = broken || !ok && p.dead != 0; ok && a.struck[p]&w.bit() == 0 {
				a.struck[p], todo = a.struck[p]|w.bit(), append(todo, w)
			}
		}
		// A save from an older version gives its mark no prior, whatever that replaces.
		if broken && (todo[0].prior != 0 || key == keyState) {
			a.breaks[key] = max(a.breaks[key], h.clock)
		}
	}
}

// nameIfNameless gives a record the last path that any change offers, if its own changes have lost theirs.
func (s *search) nameIfNameless(r *record) {
	if r.path != namelessPath || r.heads(nil).has(keyPath) {
		return
	}
	for _, c := range slices.Backward(s.replaced.records[r.id].history()) {
		for w := range c.writes() {
			r.path = cmp.Or(w.hint(), r.path)
		}
	}
}

// lost reports whether the present neither shows a write, nor holds it, nor has it as history.
func (v *Vanished) lost(w write) bool {
	c := v.present.changes[w.of.id]
	if c == nil {
		return true
	}
	now, ok := c.find(w.key)
	return !ok || now.value != w.value || c.applied() && !v.present.records[c.header().record].remembers(now)
}

func (c cell) isValue() bool { return (c.key[0] == tagField || c.key[0] == tagFile) && !c.unset() }

func (v *Vanished) lostValue(w write) bool { return w.isValue() && v.lost(w) }
