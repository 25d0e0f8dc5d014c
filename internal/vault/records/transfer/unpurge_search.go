package transfer

import (
	"cmp"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
)

// casualty is a record that has vanished.
type casualty struct {
	*records.Merged // as it is to come back
	// last is the record as it stood at the end, with the edits that are to be left out.
	last  *records.Merged
	clock uint64 // about when it went
	// unsure says that it may have had later edits, which this device lacks.
	unsure bool
	// list is the change that has erased its history, if only that has gone.
	list *relic
	// held is the values that went with it, and whose edits do not apply.
	held []records.Write
	// apart is the values that it had for another site.
	apart records.Apart
	sight records.Sight
	// purger is nil if no purge explains it.
	purger *format.DeviceID
}

// search is one look through what has been gathered.
type search struct {
	*Vanished
	leave func(records.Origin) bool
	// replaced has every change, to tell which writes anything has replaced.
	replaced *records.State
	purged   map[*relic]bool
	// recalled has the earlier writes that come back in place of those which are left out, or with a purged history.
	recalled selection
	doubts   map[blindSpot]bool
}

// selection is some writes of some changes.
type selection map[*relic]uint64

// find returns the records that have vanished, the latest first, without the edits that leave reports.
func (v *Vanished) find(leave func(records.Origin) bool) []casualty {
	s := &search{Vanished: v, leave: leave, purged: map[*relic]bool{}, recalled: selection{}, doubts: map[blindSpot]bool{}}
	s.replaced = v.merged(func(*relic) bool { return true })
	purges := s.purges()
	var found []casualty
	for _, p := range purges {
		found = append(found, s.before(p)...)
	}
	s.accountForCopies(found)
	found = append(found, s.unexplained()...)
	for _, c := range found {
		s.nameIfNameless(c.Merged)
	}
	slices.SortFunc(found, func(a, b casualty) int {
		return cmp.Or(cmp.Compare(b.clock, a.clock), cmp.Compare(b.Modified(), a.Modified()), cmp.Compare(a.ID(), b.ID()))
	})
	return found
}

// accountForCopies counts as purged each acceptance whose original comes back with its record.
func (s *search) accountForCopies(found []casualty) {
	back := map[records.Slot]bool{}
	for _, c := range found {
		for _, w := range c.held {
			back[w.Slot()] = true
		}
	}
	for _, r := range s.all {
		if id, accepts := r.Accepts(); accepts {
			for w := range r.Writes() {
				s.purged[r] = s.purged[r] || back[records.Slot{ID: id, Key: w.Key}] && s.lost(w)
			}
		}
	}
}

// merged returns a state that is good only for asking which writes are dead. It has every change but the
// purges, and those that kills does not report replace nothing.
func (v *Vanished) merged(kills func(*relic) bool) *records.State {
	s := records.NewScratch()
	for _, r := range v.all {
		if r.IsPurge() {
			continue
		}
		c := r.Change
		if !kills(r) {
			c = c.With(codec.WithoutParents(c.Raw()), c.DeadWrites())
		}
		s.Add(&c)
	}
	return s
}

// purging is what one edit purged of one family.
type purging struct {
	author format.DeviceID
	named  selection
	clock  uint64
	// broken says that it names a change which has not been gathered.
	broken bool
	// list has the names, if it is of the history alone.
	list *relic
}

func (s *search) purges() (all []*purging) {
	type key struct {
		edit uint64
		codec.Family
	}
	byKey := map[key]*purging{}
	for _, r := range s.all {
		list, ofHistory := r.Find(codec.KeyErased)
		if !r.Applied() || !r.IsPurge() && !ofHistory {
			continue
		}
		h := r.Header()
		if h.Flags&codec.ChangeSweeps != 0 { // Those copies belong to the record that an earlier purge took.
			continue
		}
		k := key{r.Source().Edit, codec.FamilyOf(h.Record)}
		if byKey[k] == nil {
			byKey[k] = &purging{author: r.Source().Author, named: selection{}, clock: h.Clock}
			all = append(all, byKey[k])
		}
		if ofHistory {
			s.nameListed(byKey[k], r, list)
		} else {
			s.name(byKey[k], r)
		}
	}
	return all
}

// nameListed adds the changes that a purge of the history has seen.
func (s *search) nameListed(by *purging, r *relic, list records.Write) {
	if by.list == nil || records.NewestFirst(&r.Change, &by.list.Change) < 0 {
		by.list = r
	}
	for m := range list.Mentions() {
		if p := s.relics[m.ID]; p != nil && codec.FamilyOf(p.Header().Record) == codec.FamilyOf(r.Header().Record) {
			by.named[p], s.recalled[p] = p.Header().All(), s.recalled[p]|m.Writes
		} else {
			by.broken = true
		}
	}
}

// name adds the changes that a purge names, also by way of a held purge that it has accepted.
func (s *search) name(by *purging, purge *relic) {
	named := by.named
	for todo := []*relic{purge}; len(todo) > 0; todo = todo[1:] {
		parents := s.parents(&todo[0].Change)
		by.broken = by.broken || len(parents) < len(todo[0].Header().Parents)/codec.IDSize
		for _, p := range parents {
			if named[p] != 0 {
				continue
			}
			if named[p], s.purged[p] = p.Header().All(), true; p.IsPurge() {
				todo = append(todo, p)
			}
		}
	}
}

func (v *Vanished) parents(c *records.Change) (parents []*relic) {
	h := c.Header()
	for id := range h.ParentIDs() {
		if p := v.relics[id]; p != nil && codec.FamilyOf(p.Header().Record) == codec.FamilyOf(h.Record) {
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
	for r := range wanted.AllShown() {
		if held := s.heldIn(p, r); r.Visible() && (held != nil || s.took(p, r)) {
			end := cmp.Or(last.Shown(r.ID()), r)
			// No snapshot lets go of a record's creation, so without it more is missing, as after a final purge of the same record.
			unsure := p.broken && (s.Partial || !end.Heads(nil).Has(codec.KeyCreated))
			found = append(found, casualty{r, end, p.clock, unsure, p.list, held, wanted.Apart(r), wanted.SightOf(r), &p.author})
		}
	}
	return found
}

// heldIn returns the values of a record that a purge has taken and a removal holds, but for discarded ones.
// The purge's author may have known them as the owner's, and a site may still take one.
func (s *search) heldIn(p *purging, r *records.Merged) (held []records.Write) {
	h := r.Heads(nil)
	for c := range p.named {
		if id := c.Header().Record; c.Applied() || r.Twin(id).ID() != id || s.leave(c.Source().Origin) {
			continue
		}
		for w := range c.Writes() {
			if s.lostValue(w) && !h.Has(records.DiscardKey(w)) && !remembers(r, w) {
				held = append(held, w)
			}
		}
	}
	slices.SortStableFunc(held, records.ShownFirst)
	return held
}

func remembers(r *records.Merged, w records.Write) bool {
	return slices.ContainsFunc(r.History(), func(c *records.Change) bool {
		own, ok := c.Find(w.Key)
		return ok && own.Same(w.Cell)
	})
}

// took reports whether a purge has taken something from a record, as that stood before.
func (s *search) took(p *purging, r *records.Merged) bool {
	if p.list == nil && slices.ContainsFunc(r.Heads(nil), s.lost) {
		return true
	}
	for c := range r.All() {
		for w := range c.Writes() {
			// A false snapshot can keep the last value, and let the purge take those before it.
			if (p.list == nil || s.recalled[s.relics[c.ID()]]&w.Bit() != 0) && s.lostValue(w) {
				return true
			}
		}
	}
	return false
}

// withoutLeft takes out of a selection the edits that are to be left out, and adds what those had replaced.
// The purge's author may have forgotten that, if it was overwritten often enough.
func (s *search) withoutLeft(named selection) selection {
	kept, visited := selection{}, selection{}
	var recall func(r *relic, key string)
	recall = func(r *relic, key string) {
		for _, p := range s.parents(&r.Change) {
			w, ok := p.Find(key)
			if !ok || s.purged[p] && named[p] == 0 || visited[p]&w.Bit() != 0 {
				continue
			}
			if visited[p] |= w.Bit(); !s.leave(p.Source().Origin) {
				kept[p], s.recalled[p] = kept[p]|w.Bit(), s.recalled[p]|w.Bit()
			}
			recall(p, key)
		}
	}
	for r, writes := range named {
		if !s.leave(r.Source().Origin) {
			kept[r] |= writes
			continue
		}
		for w := range r.Writes() {
			recall(r, w.Key)
		}
	}
	return kept
}

// build merges a selection, which must be of one family. A write is dead only if one of the selection has replaced
// it, directly or not, since a concurrent edit is no part of the record as it stood.
func (s *search) build(chosen selection) *records.State {
	relics := slices.SortedFunc(maps.Keys(chosen), func(a, b *relic) int { return records.NewestFirst(&a.Change, &b.Change) })
	relics = slices.DeleteFunc(relics, func(r *relic) bool { return !r.Applied() || r.IsPurge() })
	lines := ancestry{Vanished: s.Vanished, struck: selection{}, breaks: map[string]uint64{}}
	for _, r := range relics {
		for w := range r.Writes() {
			if chosen[r]&w.Bit() != 0 {
				lines.follow(w)
			}
		}
	}
	state := records.NewScratch()
	for _, r := range relics {
		c, h := r.Change, r.Header()
		c = c.With(c.Without(h.All()&^chosen[r]), 0)
		dead := c.Blanks() | lines.struck[r]
		for w := range c.Writes() {
			if h.Clock < lines.breaks[w.Key] { // Beyond a break, whatever has been replaced may be in the line.
				dead |= (r.retired | s.replaced.Change(r.ID()).DeadWrites()) & w.Bit()
			}
		}
		state.Add(new(c.With(c.Raw(), dead)))
	}
	state.ShowAll()
	return state
}

// ancestry is the writes that some others have replaced, directly or not.
type ancestry struct {
	*Vanished
	struck selection
	// breaks has, for each key, the highest clock of a write that may have replaced a forgotten one.
	breaks map[string]uint64
}

func (a ancestry) follow(last records.Write) {
	key := last.Key
	for todo := []records.Write{last}; len(todo) > 0; todo = todo[1:] {
		h, parents := todo[0].Of.Header(), a.parents(todo[0].Of)
		broken := len(parents) < len(h.Parents)/codec.IDSize
		for _, p := range parents {
			w, ok := p.Find(key)
			if broken = broken || !ok && p.DeadWrites() != 0; ok && a.struck[p]&w.Bit() == 0 {
				a.struck[p], todo = a.struck[p]|w.Bit(), append(todo, w)
			}
		}
		// A save from an older version gives its mark no prior, whatever that replaces.
		if broken && (todo[0].Prior != 0 || key == codec.KeyState) {
			a.breaks[key] = max(a.breaks[key], h.Clock)
		}
	}
}

// nameIfNameless gives a record the last path that any change offers, if its own changes have lost theirs.
func (s *search) nameIfNameless(r *records.Merged) {
	if r.Path() != records.NamelessPath || r.Heads(nil).Has(codec.KeyPath) {
		return
	}
	for _, c := range slices.Backward(s.replaced.Twin(r.ID()).History()) {
		for w := range c.Writes() {
			r.Rename(cmp.Or(w.Hint(), r.Path()))
		}
	}
}

// lost reports whether the present neither shows a write, nor holds it, nor has it as history.
func (v *Vanished) lost(w records.Write) bool {
	c := v.present.Change(w.Of.ID())
	if c == nil {
		return true
	}
	now, ok := c.Find(w.Key)
	return !ok || now.Value != w.Value || !c.Applied() && now.Purged() || c.Applied() && !v.present.Twin(c.Header().Record).Remembers(now)
}

func (v *Vanished) lostValue(w records.Write) bool { return w.IsValue() && v.lost(w) }
