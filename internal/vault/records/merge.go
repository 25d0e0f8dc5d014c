package records

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records/codec"
)

// standing says whether a change takes effect. Of several copies the lowest counts.
type standing byte

const (
	applied     standing = iota
	HeldForNow           // until the revision that carried it is lifted
	quarantined          // for good
	unproved             // as quarantined, and its words may be forged, so any other copy takes its place
)

// Source is the revision that carried some changes.
type Source struct {
	Origin
	Edit     uint64 // the same for all the bodies of one Draft
	standing standing
	original format.Ref // the revision that it is a copy of, or zero
}

// seenBy reports whether a base was made with knowledge of the revision, or of its original.
func (a *Source) seenBy(base Base) bool {
	return base.Saw != nil && base.Saw(a.Origin) || base.sawOriginal(a.original)
}

func (b Base) sawOriginal(ref format.Ref) bool {
	return b.Saw != nil && ref.Seq != 0 && b.Saw(Origin{Author: ref.Author, Seq: ref.Seq, Rev: ref.Hash})
}

// Original returns the revision that it is a copy of, or zero.
func (a *Source) Original() format.Ref { return a.original }

func (a *Source) Compare(b *Source) int {
	return cmp.Or(cmp.Compare(a.standing, b.standing), a.Author.Compare(b.Author), cmp.Compare(a.Seq, b.Seq), a.Rev.Compare(b.Rev))
}

// Change is up to MaxWrites writes to one record. It stays encoded: decoding takes
// nanoseconds, and a vault in memory is then little larger than on disk.
type Change struct {
	id codec.ChangeID
	// copied says that more than one revision may carry it, so that no one revision tells
	// whether a checkpoint has seen it.
	copied   bool
	unproven bool // it is bare or salvaged, and has not come as it was written
	standIn  bool // it is bare, and goes by a hash since its revision is held
	spent    bool // all its writes are dead
	// presumed says that it is held only for want of proof, so that it shadows what it would replace.
	presumed bool
	// For outdated and void see carried.go, and for pastErased its method.
	outdated, void, pastErased bool

	erased  uint64 // the writes that are no part of the history once they are dead
	dead    uint64 // a bit for each write
	unknown uint64 // those of the dead that an unproven change lacked from the start
	raw     []byte
	src     *Source
	alias   *codec.ChangeID // the other ID of a change that has come bare
	also    []*Source       // the other held revisions that carry it, in order, since any may be the one to be lifted
	Next    *Change         // of the same record, in no set order
	// guessed has the parents that it names twice; see guesses.go.
	guessed map[codec.ChangeID]bool
}

// Write is one write of a change.
type Write struct {
	codec.Cell
	Of    *Change
	Index int
}

// Bit is the write's in a mask of its change's writes.
func (w Write) Bit() uint64 { return 1 << w.Index }
func (w Write) Dead() bool  { return w.Of.dead&w.Bit() != 0 }

// Applied reports whether a change takes effect, and is not held.
func (c *Change) Applied() bool { return c.src.standing == applied }

func (c *Change) Header() codec.Header {
	r := codec.Reader{Rest: c.raw}
	return r.Header()
}

// Writes yields the writes in order of key, dead ones too, blank ones not.
func (c *Change) Writes() iter.Seq[Write] {
	return func(yield func(Write) bool) {
		r := codec.Reader{Rest: c.raw}
		for i := range r.Header().Count {
			if w := (Write{r.Cell(), c, i}); w.Flags != codec.WriteBlank && !yield(w) {
				return
			}
		}
	}
}

// Find returns the change's write to a key, dead or not.
func (c *Change) Find(key string) (Write, bool) {
	for w := range c.Writes() {
		if w.Key == key {
			return w, true
		}
	}
	return Write{}, false
}

// purge returns the change's purge, which is always a change's only write.
func (c *Change) purge(h codec.Header) (Write, bool) {
	if h.Count > 1 {
		return Write{}, false
	}
	return c.Find(codec.KeyPurge)
}

func (c *Change) IsPurge() bool {
	_, is := c.purge(c.Header())
	return is
}

// NewestFirst orders changes so that each comes before all that its author had seen.
func NewestFirst(a, b *Change) int {
	x, y := a.Header(), b.Header()
	return cmp.Or(cmp.Compare(y.Clock, x.Clock), cmp.Compare(y.Time, x.Time), bytes.Compare(b.id[:], a.id[:]))
}

// State is a vault's merged records.
type State struct {
	records map[uint64]*Merged
	// families holds one record of each family; the rest are its siblings.
	families map[codec.Family]*Merged
	changes  map[codec.ChangeID]*Change
	// waiting lists, for each absent change, the changes that name it.
	waiting map[codec.ChangeID][]*Change
	// gone holds the copied changes that a snapshot left out because they were spent.
	gone map[codec.ChangeID]struct{}
	// goneLines has the parents of those that have come again since.
	goneLines map[codec.ChangeID][]codec.ChangeID
	// tombstones is what the bases remember for changes that have yet to come whole.
	tombstones tombstones
	// lacks is the edits that were given up, and hasHoles says that some of them are being given up now.
	lacks    lacks
	hasHoles bool
	// guessing has the families in which a change guesses a parent.
	guessing map[codec.Family]bool
	// endsAncestors says that some change has the flag ChangeEndsAncestors.
	endsAncestors bool
	// paths lists the visible records that claim each path, in its normal spelling, its owner first.
	paths    map[string][]*Merged
	bySite   siteIndex
	attached attached
	clock    uint64
	total    Tally
	// claims indexes the held values by path.
	claims heldClaims
	kept   keptChunks
	// owned counts the paths whose owner is not in the trash.
	owned int
	newer int
	// unordered says that the result of Apply has depended on the order of the batches.
	unordered bool
	// aliases lists the changes that answer to an ID besides their own.
	aliases map[codec.ChangeID][]*Change
	// void is what Void returns.
	void      map[*Change]bool
	leftovers map[codec.Family]bool // see leftovers.go
	// stubs has the changes that list each stub, and copies all those that repeat another's write.
	stubs       map[codec.Stub][]*Change
	copies      []*Change
	purgedItems purgedItems
	// crossed is what Crossed returns.
	crossed bool
	// basesKeepErased is what BasesKeepErased returns.
	basesKeepErased bool
	// unnamed holds the revisions that are known through a suspect snapshot. No checkpoint can say that it has seen them.
	unnamed map[Origin]bool
	// upgraded says that version 1 made the vault.
	upgraded bool
	// shallow is what KeepFormerDepth sets.
	shallow bool
	// purges is what Purges returns.
	purges []Origin
	// lacked is what Lacked returns.
	lacked []codec.ChangeID
	// keptInCopies has the writes that some base keeps in an unproven copy of a change, and that no purge has therefore erased.
	keptInCopies map[codec.ChangeID]uint64
	// lines has the parents of forgotten changes, as given to Recall.
	lines map[codec.ChangeID][]codec.ChangeID
	// heardOf holds the IDs of the bases' unproven changes, while those wait to be merged last.
	heardOf map[codec.ChangeID]bool
	// scratch and heads save allocations in Apply.
	scratch []byte
	heads   Heads
	loading *loading
	// only is nil unless the State was made by LoadPath or LoadSite.
	only *sieve
	// toVisit has the first record of each family, and again after each change that bears on it; see walk.go.
	toVisit []*Merged
	// watched is the paths that have changed; nil until Watch.
	watched map[string]struct{}
	// Stores is what SetStore was given.
	Stores func(format.Hash) bool
	// Revocable, if not nil, reports whether a device's removal could yet hold a revision, and not the drafts that follow.
	Revocable func(Origin) bool
	// Agreed, if not nil, reports whether all members have had a revision.
	Agreed func(Origin) bool
	// Unconfirmed, if not nil, names the paired devices that may lack a revision, or have edits that crossed it and are not here.
	Unconfirmed func(Origin) []string
}

// Apply merges one more batch. A malformed one has no effect.
func (s *State) Apply(b Batch) {
	if s.Loading() {
		s.loading.late = append(s.loading.late, b)
		return
	}
	changes := b.Decode(&s.scratch)
	for _, c := range changes {
		known := s.changes[c.id]
		s.unordered = s.unordered || known != nil && known.unproven || s.aliases[c.id] != nil
	}
	stale := s.touchStubbed(s.addBatch(b, changes, nil))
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
	return int(t.records), int(t.Conflicts+t.records) - s.owned, int(t.Held)
}

// Decode returns a batch's changes, or none if it is malformed.
func (b Batch) Decode(scratch *[]byte) []Change {
	parsed, ok := codec.ParseBody(b.Body)
	if !ok {
		return nil
	}
	src := &Source{Origin: b.Origin, Edit: codec.Derive("keystead edit 1", parsed.Salt), original: b.Original}
	if codec.IsQuarantined(parsed.Kind) || b.Doubted {
		src.standing = quarantined
	} else if b.Held {
		src.standing = HeldForNow
	}
	if b.only != nil {
		parsed.Changes = slices.DeleteFunc(parsed.Changes, func(raw []byte) bool { return !b.only.wants(&Change{raw: raw}) })
	}
	changes := make([]Change, len(parsed.Changes))
	for i, raw := range parsed.Changes {
		changes[i] = DecodeChange(parsed, scratch, raw)
		if changes[i].src = src; changes[i].unproven {
			changes[i].nameBare(codec.HashChange(scratch, parsed.Salt, raw), b.Held)
		}
	}
	return changes
}

// addBatch merges a batch's decoded changes, and appends to stale the records to refresh.
func (s *State) addBatch(b Batch, changes []Change, stale []*Merged) []*Merged {
	if !b.Held && codec.IsNewer(b.Body) {
		s.newer++
	}
	for i := range changes {
		// What a base saw and does not keep was replaced or purged, and a copy must not bring it back.
		c := &changes[i]
		if !b.Repeat && !b.seen || s.changes[c.statedID()] != nil || s.heardOf[c.statedID()] {
			stale = touch(stale, s.Add(c))
		}
	}
	return stale
}

// touch appends r to the records to refresh, unless it is nil or among them.
func touch(stale []*Merged, r *Merged) []*Merged {
	if r == nil || r.stale {
		return stale
	}
	r.stale = true
	return append(stale, r)
}

// Add merges a change, or another copy of one, and returns the record to refresh.
func (s *State) Add(c *Change) *Merged {
	s.unmask(c)
	if _, gone := s.gone[c.id]; gone {
		s.noteGoneLine(c)
		return nil
	}
	alias := c.alias
	dead, forgotten := c.dead&^c.unknown, uint64(0)
	known := s.changes[c.id]
	if known != nil {
		forgotten = c.Blanks() &^ c.unknown
		known.copied = known.copied || c.copied || known.src.Origin != c.src.Origin
		known.addSource(c.src)
		for _, src := range c.also {
			known.addSource(src)
		}
		c = known
	}
	h := c.Header()
	r := s.records[h.Record]
	if r == nil {
		r = s.newRecord(h.Record)
	}
	if known == nil {
		s.changes[c.id] = c
		s.kept.add(c)
		s.noteGuesses(c, h)
		s.endsAncestors = s.endsAncestors || h.Flags&codec.ChangeEndsAncestors != 0
		r.link(c)
		if h.Record == StubsRecord {
			s.noteStubs(c)
		} else if h.Flags&(codec.ChangeAccepted|codec.ChangeKept) != 0 {
			s.copies = append(s.copies, c)
		}
		for p := range h.ParentIDs() {
			if s.changes[p] == nil {
				s.waiting[p] = append(s.waiting[p], c)
			}
		}
		for _, child := range s.waiting[c.id] {
			dead |= child.replaces(c)
		}
		struck := s.tombstones.on(c)
		if !c.unproven {
			forgotten = struck &^ s.keptInCopies[c.id] // What replaced them may since have been purged, with its history.
		}
		if dead |= struck; s.tombstones.purges(c) {
			r.erased = max(r.erased, h.Clock)
		}
		delete(s.waiting, c.id)
	}
	if alias != nil && (known == nil || known.alias == nil) {
		dead |= s.addAlias(c, alias)
	}
	if c.Applied() {
		s.clock = max(s.clock, h.Clock)
		if w, ok := c.purge(h); ok {
			// A purge does its work at once and need not be remembered.
			if dead |= w.Bit(); h.Flags&codec.ChangeExact == 0 {
				r.erased = max(r.erased, codec.Number(w.Value))
			}
			if n := len(s.purges); n == 0 || s.purges[n-1] != c.src.Origin {
				s.purges = append(s.purges, c.src.Origin)
			}
		}
	}
	if dead|c.dead != 0 {
		c.kill(dead)
	}
	if len(h.Parents) > 0 {
		s.spread(c)
	}
	if forgotten != 0 && s.tombstones[c.id] != nil {
		s.strikeAbsentParents(c)
	}
	c.raw = c.Without(forgotten) // A purge may be why the other copy lacks them.
	return r
}

// addSource notes another revision that carries a change.
func (c *Change) addSource(src *Source) {
	if src.Compare(c.src) < 0 {
		c.src, src = src, c.src
	}
	if src.standing == HeldForNow && src.Origin != c.src.Origin {
		if i, known := slices.BinarySearchFunc(c.also, src, (*Source).Compare); !known {
			c.also = slices.Insert(slices.Clone(c.also), i, src)
		}
	}
	if c.Applied() {
		c.also = nil
	}
}

func (c *Change) kill(mask uint64) {
	all := c.Header().All()
	c.dead = (c.dead | mask) & all
	c.spent = c.dead == all
	c.unknown &^= mask
}

// replaces returns the writes of a parent that c kills. A held write kills nothing
// until it is dead itself; then it passes on the tombstone.
func (c *Change) replaces(parent *Change) (mask uint64) {
	if codec.FamilyOf(c.Header().Record) != codec.FamilyOf(parent.Header().Record) {
		return 0
	}
	keys := make([]string, 0, 8)
	for w := range c.Writes() {
		if c.Applied() || w.Dead() {
			if w.Key == codec.KeyPurge {
				return parent.Header().All()
			}
			keys = append(keys, w.Key)
		}
	}
	guessed := c.Guesses(parent)
	for w := range parent.Writes() {
		if _, ok := slices.BinarySearch(keys, w.Key); ok && (!guessed || !w.Content()) {
			mask |= w.Bit()
		}
	}
	return mask
}

// spread kills what c replaces, directly or through held changes.
func (s *State) spread(c *Change) {
	for todo := []*Change{c}; len(todo) > 0; {
		c, todo = todo[len(todo)-1], todo[:len(todo)-1]
		for p := range s.ParentsOf(c) {
			if p.spent && p.unknown == 0 {
				continue
			}
			if mask := c.replaces(p) & (^p.dead | p.unknown); mask != 0 {
				if p.kill(mask); !p.Applied() {
					todo = append(todo, p)
				}
			}
		}
	}
}

// Slot names one write.
type Slot struct {
	ID  codec.ChangeID
	Key string
}

func (w Write) Slot() Slot { return Slot{w.Of.id, w.Key} }

// DecodeChange decodes one of the body's changes.
func DecodeChange(b codec.Parsed, scratch *[]byte, item []byte) Change {
	if !codec.IsBare(b.Kind) {
		return Change{id: codec.HashChange(scratch, b.Salt, item), copied: b.Kind != codec.BodyOriginal, raw: item}
	}
	blank, _ := codec.CheckChange(item[codec.IDSize:])
	return Change{id: codec.ChangeID(item), copied: true, unproven: true, dead: blank, unknown: blank, raw: item[codec.IDSize:]}
}

// ChunksOf returns the attachment chunks that a body refers to.
func ChunksOf(data []byte) (chunks []format.Hash) {
	for _, c := range (Batch{Body: data}).Decode(new([]byte)) {
		for w := range c.Writes() {
			chunks = w.AppendChunks(chunks)
		}
	}
	return chunks
}

// writer returns the device to which a change is put down. Only a held copy may name another
// than its signer, or a thief could hide edits from whoever undoes a device's work.
func (c *Change) writer() format.DeviceID {
	if c.Applied() || c.src.original.Seq == 0 {
		return c.src.Author
	}
	return c.src.original.Author
}

// RecordOf returns the ID of the record that a body's first change is to, or 0.
func RecordOf(data []byte) uint64 {
	for _, c := range (Batch{Body: data}).Decode(new([]byte)) {
		return c.Header().Record
	}
	return 0
}

// HasPurge reports whether a body has a purge.
func HasPurge(body []byte) bool {
	return slices.ContainsFunc(Batch{Body: body}.Decode(new([]byte)), func(c Change) bool {
		return c.IsPurge() || c.Header().Flags&codec.ChangeExact != 0 // A list erases without one.
	})
}
