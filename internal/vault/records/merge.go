package records

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// standing says whether a change takes effect. Of several copies the lowest counts.
type standing byte

const (
	applied     standing = iota
	held                 // until the revision that carried it is lifted
	quarantined          // for good
	unproved             // as quarantined, and its words may be forged, so any other copy takes its place
)

// source is the revision that carried some changes.
type source struct {
	Origin
	edit     uint64 // the same for all the bodies of one Draft
	standing standing
	original format.Ref // the revision that it is a copy of, or zero
}

// seenBy reports whether a base was made with knowledge of the revision, or of its original.
func (a *source) seenBy(base Base) bool {
	return base.Saw != nil && base.Saw(a.Origin) || base.sawOriginal(a.original)
}

func (b Base) sawOriginal(ref format.Ref) bool {
	return b.Saw != nil && ref.Seq != 0 && b.Saw(Origin{Author: ref.Author, Seq: ref.Seq, Rev: ref.Hash})
}

func (a *source) compare(b *source) int {
	return cmp.Or(cmp.Compare(a.standing, b.standing), a.Author.Compare(b.Author), cmp.Compare(a.Seq, b.Seq), a.Rev.Compare(b.Rev))
}

// change is up to maxWrites writes to one record. It stays encoded: decoding takes
// nanoseconds, and a vault in memory is then little larger than on disk.
type change struct {
	id changeID
	// copied says that more than one revision may carry it, so that no one revision tells
	// whether a checkpoint has seen it.
	copied   bool
	unproven bool // it is bare or salvaged, and has not come as it was written
	standIn  bool // it is bare, and goes by a hash since its revision is held
	spent    bool // all its writes are dead
	// presumed says that it is held only for want of proof, so that it shadows what it would replace.
	presumed bool
	dead     uint64 // a bit for each write
	unknown  uint64 // those of the dead that an unproven change lacked from the start
	raw      []byte
	src      *source
	alias    *changeID // the other ID of a change that has come bare
	also     []*source // the other held revisions that carry it, in order, since any may be the one to be lifted
	next     *change   // of the same record, in no set order
	// guessed has the parents that it names twice; see guesses.go.
	guessed map[changeID]bool
}

// write is one write of a change.
type write struct {
	cell
	of    *change
	index int
}

func (w write) bit() uint64 { return 1 << w.index }
func (w write) dead() bool  { return w.of.dead&w.bit() != 0 }

func (c *change) applied() bool { return c.src.standing == applied }

func (c *change) header() header {
	r := reader{rest: c.raw}
	return r.header()
}

// writes yields the writes in order of key, dead ones too, blank ones not.
func (c *change) writes() iter.Seq[write] {
	return func(yield func(write) bool) {
		r := reader{rest: c.raw}
		for i := range r.header().count {
			if w := (write{r.cell(), c, i}); w.flags != writeBlank && !yield(w) {
				return
			}
		}
	}
}

func (c *change) find(key string) (write, bool) {
	for w := range c.writes() {
		if w.key == key {
			return w, true
		}
	}
	return write{}, false
}

// purge returns the change's purge, which is always a change's only write.
func (c *change) purge(h header) (write, bool) {
	if h.count > 1 {
		return write{}, false
	}
	return c.find(keyPurge)
}

func (c *change) isPurge() bool {
	_, is := c.purge(c.header())
	return is
}

// newestFirst orders changes so that each comes before all that its author had seen.
func newestFirst(a, b *change) int {
	x, y := a.header(), b.header()
	return cmp.Or(cmp.Compare(y.clock, x.clock), cmp.Compare(y.time, x.time), bytes.Compare(b.id[:], a.id[:]))
}

// State is a vault's merged records.
type State struct {
	records map[uint64]*record
	// families holds one record of each family; the rest are its siblings.
	families map[family]*record
	changes  map[changeID]*change
	// waiting lists, for each absent change, the changes that name it.
	waiting map[changeID][]*change
	// gone holds the copied changes that a snapshot left out because they were spent.
	gone map[changeID]struct{}
	// goneLines has the parents of those that have come again since.
	goneLines map[changeID][]changeID
	// tombstones is what the bases remember for changes that have yet to come whole.
	tombstones tombstones
	// lacks is the edits that were given up, and hasHoles says that some of them are being given up now.
	lacks    lacks
	hasHoles bool
	// guessing has the families in which a change guesses a parent.
	guessing map[family]bool
	// endsAncestors says that some change has the flag changeEndsAncestors.
	endsAncestors bool
	// paths lists the visible records that claim each path, in its normal spelling, its owner first.
	paths    map[string][]*record
	bySite   siteIndex
	attached attached
	clock    uint64
	total    tally
	// claims indexes the held values by path.
	claims heldClaims
	kept   keptChunks
	// owned counts the paths whose owner is not in the trash.
	owned int
	newer int
	// unordered says that the result of Apply has depended on the order of the batches.
	unordered bool
	// aliases lists the changes that answer to an ID besides their own.
	aliases map[changeID][]*change
	// crossed is what Crossed returns.
	crossed bool
	// unnamed holds the revisions that are known through a suspect snapshot. No checkpoint can say that it has seen them.
	unnamed map[Origin]bool
	// upgraded says that version 1 made the vault.
	upgraded bool
	// shallow is what KeepFormerDepth sets.
	shallow bool
	// purges is what Purges returns.
	purges []Origin
	// lacked is what Lacked returns.
	lacked []changeID
	// lines has the parents of forgotten changes, as given to Recall.
	lines map[changeID][]changeID
	// heardOf holds the IDs of the bases' unproven changes, while those wait to be merged last.
	heardOf map[changeID]bool
	// scratch and heads save allocations in Apply.
	scratch []byte
	heads   heads
	loading *loading
	// only is nil unless the State was made by LoadPath.
	only *sieve
	// toVisit has the first record of each family, and again after each change that bears on it; see walk.go.
	toVisit []*record
	// watched is the paths that have changed; nil until Watch.
	watched map[string]struct{}
	// stores is what SetStore was given.
	stores func(format.Hash) bool
}

// Apply merges one more batch. A malformed one has no effect.
func (s *State) Apply(b Batch) {
	if s.Loading() {
		s.loading.late = append(s.loading.late, b)
		return
	}
	changes := b.decode(&s.scratch)
	for _, c := range changes {
		known := s.changes[c.id]
		s.unordered = s.unordered || known != nil && known.unproven || s.aliases[c.id] != nil
	}
	stale := s.addBatch(b, changes, nil)
	s.finishPurges(stale...)
	for _, r := range stale {
		if r.stale { // or else it was refreshed with its family
			s.refresh(r)
		}
	}
}

// Newer reports whether a batch was skipped for being in a later format than this
// version reads. A snapshot would lack that batch, so none should be published.
func (s *State) Newer() bool { return s.newer > 0 }

// Purges lists the revisions whose purges have been applied here, and not in a snapshot. It must not be changed.
func (s *State) Purges() []Origin { return s.purges }

// NewerCount returns how many batches were skipped for that reason.
func (s *State) NewerCount() int { return s.newer }

// Unordered reports whether Apply has met a change that only an unproven one had brought. Load
// ranks the copies of such a change, which Apply cannot, so the State must be loaded anew.
func (s *State) Unordered() bool { return s.unordered }

// Counts returns the number of records outside the trash, of Conflicts and of Held values.
func (s *State) Counts() (records, conflicts, held int) {
	t := s.total
	return int(t.records), int(t.conflicts+t.records) - s.owned, int(t.held)
}

// decode returns a batch's changes, or none if it is malformed.
func (b Batch) decode(scratch *[]byte) []change {
	parsed, ok := parseBody(b.Body)
	if !ok {
		return nil
	}
	src := &source{Origin: b.Origin, edit: derive("keystead edit 1", parsed.salt), original: b.Original}
	if isQuarantined(parsed.kind) || b.Doubted {
		src.standing = quarantined
	} else if b.Held {
		src.standing = held
	}
	if b.only != nil {
		parsed.changes = slices.DeleteFunc(parsed.changes, func(raw []byte) bool { return !b.only.wants(&change{raw: raw}) })
	}
	changes := make([]change, len(parsed.changes))
	for i, raw := range parsed.changes {
		changes[i] = parsed.change(scratch, raw)
		if changes[i].src = src; changes[i].unproven {
			changes[i].nameBare(hashChange(scratch, parsed.salt, raw), b.Held)
		}
	}
	return changes
}

// addBatch merges a batch's decoded changes, and appends to stale the records to refresh.
func (s *State) addBatch(b Batch, changes []change, stale []*record) []*record {
	if !b.Held && IsNewer(b.Body) {
		s.newer++
	}
	for i := range changes {
		// What a base saw and does not keep was replaced or purged, and a copy must not bring it back.
		c := &changes[i]
		if !b.Repeat && !b.seen || s.changes[c.statedID()] != nil || s.heardOf[c.statedID()] {
			stale = touch(stale, s.add(c))
		}
	}
	return stale
}

// touch appends r to the records to refresh, unless it is nil or among them.
func touch(stale []*record, r *record) []*record {
	if r == nil || r.stale {
		return stale
	}
	r.stale = true
	return append(stale, r)
}

// add merges a change, or another copy of one, and returns the record to refresh.
func (s *State) add(c *change) *record {
	s.unmask(c)
	if _, gone := s.gone[c.id]; gone {
		s.noteGoneLine(c)
		return nil
	}
	alias := c.alias
	dead, forgotten := c.dead&^c.unknown, uint64(0)
	known := s.changes[c.id]
	if known != nil {
		forgotten = c.blanks() &^ c.unknown
		known.copied = known.copied || c.copied || known.src.Origin != c.src.Origin
		known.addSource(c.src)
		for _, src := range c.also {
			known.addSource(src)
		}
		c = known
	}
	h := c.header()
	r := s.records[h.record]
	if r == nil {
		r = s.newRecord(h.record)
	}
	if known == nil {
		s.changes[c.id] = c
		s.kept.add(c)
		s.noteGuesses(c, h)
		s.endsAncestors = s.endsAncestors || h.flags&changeEndsAncestors != 0
		c.next, r.changes, r.live = r.changes, c, append(r.live, c)
		for p := range h.parentIDs() {
			if s.changes[p] == nil {
				s.waiting[p] = append(s.waiting[p], c)
			}
		}
		for _, child := range s.waiting[c.id] {
			dead |= child.replaces(c)
		}
		struck := s.tombstones.on(c)
		if !c.unproven {
			forgotten = struck // What replaced them may since have been purged, with its history.
		}
		if dead |= struck; s.tombstones.purges(c) {
			r.erased = max(r.erased, h.clock)
		}
		delete(s.waiting, c.id)
	}
	if alias != nil && (known == nil || known.alias == nil) {
		dead |= s.addAlias(c, alias)
	}
	if c.applied() {
		s.clock = max(s.clock, h.clock)
		if w, ok := c.purge(h); ok {
			// A purge does its work at once and need not be remembered.
			r.erased, dead = max(r.erased, number(w.value)), dead|w.bit()
			if n := len(s.purges); n == 0 || s.purges[n-1] != c.src.Origin {
				s.purges = append(s.purges, c.src.Origin)
			}
		}
	}
	if dead|c.dead != 0 {
		c.kill(dead)
	}
	if len(h.parents) > 0 {
		s.spread(c)
	}
	if forgotten != 0 && s.tombstones[c.id] != nil {
		s.strikeAbsentParents(c)
	}
	c.raw = c.without(forgotten) // A purge may be why the other copy lacks them.
	return r
}

// addSource notes another revision that carries a change.
func (c *change) addSource(src *source) {
	if src.compare(c.src) < 0 {
		c.src, src = src, c.src
	}
	if src.standing == held && src.Origin != c.src.Origin {
		if i, known := slices.BinarySearchFunc(c.also, src, (*source).compare); !known {
			c.also = slices.Insert(slices.Clone(c.also), i, src)
		}
	}
	if c.applied() {
		c.also = nil
	}
}

func (c *change) kill(mask uint64) {
	all := c.header().all()
	c.dead = (c.dead | mask) & all
	c.spent = c.dead == all
	c.unknown &^= mask
}

// replaces returns the writes of a parent that c kills. A held write kills nothing
// until it is dead itself; then it passes on the tombstone.
func (c *change) replaces(parent *change) (mask uint64) {
	if familyOf(c.header().record) != familyOf(parent.header().record) {
		return 0
	}
	keys := make([]string, 0, 8)
	for w := range c.writes() {
		if c.applied() || w.dead() {
			if w.key == keyPurge {
				return parent.header().all()
			}
			keys = append(keys, w.key)
		}
	}
	guessed := c.guesses(parent)
	for w := range parent.writes() {
		if _, ok := slices.BinarySearch(keys, w.key); ok && (!guessed || !w.content()) {
			mask |= w.bit()
		}
	}
	return mask
}

// spread kills what c replaces, directly or through held changes.
func (s *State) spread(c *change) {
	for todo := []*change{c}; len(todo) > 0; {
		c, todo = todo[len(todo)-1], todo[:len(todo)-1]
		for p := range s.parentsOf(c) {
			if p.spent && p.unknown == 0 {
				continue
			}
			if mask := c.replaces(p) & (^p.dead | p.unknown); mask != 0 {
				if p.kill(mask); !p.applied() {
					todo = append(todo, p)
				}
			}
		}
	}
}
