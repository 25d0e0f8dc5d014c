package records

import (
	"encoding/binary"
	"maps"
	"math/bits"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A store that is paired again hands over the edits that the vault lacks as copies: new bodies
// whose changes keep their IDs and their parents. A copy and its original are then one change.

// maxAncestors bounds the parents that a bare change gains. It is well above FormerDepth.
const maxAncestors = 64

// Bare returns what is alive in s as bare bodies, one batch or more for each revision. That is
// how values are handed over whose revisions have been erased.
func (s *State) Bare() []Batch { return s.bare(nil) }

// bare is Bare with some dead writes.
func (s *State) bare(past map[*change]uint64) (batches []Batch) {
	bySource := map[source][]*change{}
	for _, c := range s.sorted(func(c *change) bool { return !c.spent || past[c] != 0 }) {
		bySource[*c.src] = append(bySource[*c.src], c)
	}
	for _, src := range slices.SortedFunc(maps.Keys(bySource), func(a, b source) int { return a.compare(&b) }) {
		var p packer
		p.begin(bodyBare, binary.BigEndian.AppendUint64(nil, src.edit))
		for _, c := range bySource[src] {
			carried := *c
			carried.dead &^= past[c]
			p.add(s.appendBare(slices.Clone(c.id[:]), &carried))
		}
		for _, b := range p.Bodies {
			batches = append(batches, Batch{Origin: src.Origin, Held: src.standing != applied, Original: src.original, Body: b.Data})
		}
	}
	return batches
}

// appendBare encodes a change without its dead writes. The changes between it and the values that
// the vault has are not handed over, so it names its earlier ancestors as parents too.
func (s *State) appendBare(b []byte, c *change) []byte {
	r := reader{rest: withMoreParents(c.raw, s.replacedAncestors(c))}
	h := r.header()
	b = h.append(b)
	for i := range h.count {
		w := write{r.cell(), c, i}
		if w.dead() {
			w.cell = cell{flags: writeBlank}
		}
		b = w.append(b)
	}
	return b
}

// replacedAncestors lists the earlier ancestors that a change can name as parents, and so replace nothing that is alive.
func (s *State) replacedAncestors(c *change) (ids []changeID) {
	if c.spent {
		return nil // It is only an old value, whose line is whole.
	}
	h := c.header()
	parents := slices.Collect(h.parentIDs())
	inLine := s.ancestors(c, maxAncestors, c.mayPassThrough)
	for _, id := range s.ancestors(c, maxAncestors, func(*change) bool { return true }) {
		fits := len(c.raw)+len(h.parents)+len(ids)*idSize < changeRoom
		if old := s.changes[id]; fits && !slices.Contains(parents, id) && (old == nil && slices.Contains(inLine, id) || old != nil && !c.rivals(old)) {
			ids = append(ids, id)
		}
	}
	return ids
}

// mayPassThrough reports whether an ancestor may have written one of a change's keys, and so lead on to a value that it
// replaces. Nearly every change writes the state, and a snapshot leaves that out, so it counts only if there is no other.
func (c *change) mayPassThrough(old *change) bool {
	writes := slices.DeleteFunc(c.appendLive(nil), func(w write) bool { return w.key == keyState })
	shared := func(w write) bool { _, has := old.find(w.key); return has }
	_, hasState := old.find(keyState)
	return old.id == c.id || len(writes) == 0 || slices.ContainsFunc(writes, shared) || bits.OnesCount64(old.blanks()) > int(boolByte(!hasState))
}

// ancestors returns the IDs that can be reached from c through the lines that s knows, and its changes that pass, nearest first.
func (s *State) ancestors(c *change, limit int, pass func(*change) bool) []changeID {
	found, seen := []changeID{c.id}, map[changeID]bool{c.id: true}
	for i := 0; i < len(found) && len(found) <= limit; i++ {
		parents := s.lines[found[i]]
		if known := s.changes[found[i]]; known != nil {
			if parents = nil; pass(known) {
				parents = slices.Collect(known.header().parentIDs())
			}
		}
		for _, id := range parents {
			if !seen[id] {
				found, seen[id] = append(found, id), true
			}
		}
	}
	return found[1:min(len(found), limit+1)]
}

// rivals reports whether two changes both have a live write to some key.
func (c *change) rivals(other *change) bool {
	return slices.ContainsFunc(c.appendLive(nil), func(w write) bool {
		theirs, ok := other.find(w.key)
		return ok && !theirs.dead()
	})
}

// ChunksOf returns the attachment chunks that a body refers to.
func ChunksOf(data []byte) (chunks []format.Hash) {
	for _, c := range (Batch{Body: data}).decode(new([]byte)) {
		for w := range c.writes() {
			chunks = w.appendChunks(chunks)
		}
	}
	return chunks
}

// Copying says what becomes of a body that is handed over.
type Copying struct {
	// Hold makes its writes wait for the owner's word.
	Hold bool
	// Had says that the vault has had the original, so a change that it lacks now was replaced or purged.
	Had bool
	// Links has a change copied even if it has been replaced, since it may be what ends an older one that is copied too.
	Links bool
	// Purged has the records of which nothing is to be copied.
	Purged map[uint64]bool
	// Folder, if not nil, is where a bare body comes from.
	Folder *Folder
	// Snapshot, if not nil, is the invalidated snapshot that a bare body comes from.
	Snapshot *State
	// AuthorSaw, if not nil, reports whether that body's author is proved to have had a revision when it wrote the body.
	AuthorSaw func(Origin) bool
}

// Copy drafts a copy of those changes of a body that s lacks, or that it holds and should apply.
// It also reports whether the copy is held, as that of a held copy always is.
func (s *State) Copy(data []byte, how Copying) (draft Draft, isHeld bool) {
	b, _ := parseBody(data)
	isHeld = how.Hold || isQuarantined(b.kind)
	var p packer
	p.begin(copyKind(isBare(b.kind), isHeld), b.salt)
	// An unproven change lacks what was dead in its snapshot, where a held edit may have replaced it.
	completes := func(known *change) bool { return known.unproven && known.unknown != 0 && !isBare(b.kind) }
	var scratch []byte
	for _, item := range b.changes {
		c := b.change(&scratch, item)
		if how.Purged[c.header().record] {
			continue
		}
		if how.Folder != nil && isBare(b.kind) {
			c.raw = how.Folder.withoutUnsafePast(s, &c)
			if c.dead = c.blanks(); c.dead == c.header().all() {
				continue
			}
		}
		if known := s.changes[c.id]; known == nil && !how.Had && (!s.outlived(&c) || how.Links && !s.purged(&c)) || known != nil && !isHeld && (s.awaitsOwner(known) || completes(known)) {
			if how.Folder != nil && isBare(b.kind) {
				item = slices.Concat(c.id[:], withMoreParents(c.raw, how.Folder.replacedBy(s, &c)))
			}
			if how.Snapshot != nil && isBare(b.kind) {
				item = slices.Concat(c.id[:], withMoreParents(c.raw, how.endedBy(s, &c)))
			}
			p.add(item)
		}
	}
	return p.Draft, isHeld
}

func copyKind(bare, hold bool) byte {
	switch {
	case bare && hold:
		return bodyBareQuarantined
	case bare:
		return bodyBare
	case hold:
		return bodyQuarantined
	}
	return bodyReissued
}

// NotePurged adds the records of a body that have been purged since s had some of that body's changes. The
// purge has not named the changes that s lacked then, and yet it was meant for the whole record.
func (s *State) NotePurged(data []byte, purged map[uint64]bool) {
	b, _ := parseBody(data)
	var scratch []byte
	for _, item := range b.changes {
		c := b.change(&scratch, item)
		id, known := c.header().record, s.changes[c.id]
		if known == nil && !s.purged(&c) || known != nil && !known.spent {
			continue
		}
		if r := s.records[id]; r == nil || !slices.ContainsFunc(r.live, func(c *change) bool { return !c.isPurge() }) {
			purged[id] = true
		}
	}
}

// purged reports whether a change that s lacks has been purged, or has come and gone.
func (s *State) purged(c *change) bool {
	_, gone := s.gone[c.id]
	purges := func(child *change) bool { return child.isPurge() && (child.applied() || child.spent) }
	isAncestor := slices.Contains(s.tombstones[c.id], ancestorTombstone(c.header().record))
	return gone || isAncestor || s.tombstones.purges(c) || slices.ContainsFunc(s.waiting[c.id], purges)
}

// outlived reports whether a change that s lacks has been replaced or purged all the same.
func (s *State) outlived(c *change) bool {
	_, gone := s.gone[c.id]
	return gone || c.dead|s.struck(c) == c.header().all()
}

// struck returns the writes that s has replaced or purged in a change that it lacks.
func (s *State) struck(c *change) uint64 {
	dead := s.tombstones.on(c)
	for _, child := range s.waiting[c.id] {
		dead |= child.replaces(c)
	}
	return dead
}

// awaitsOwner reports whether a change has a held write that the owner has yet to accept or discard.
func (s *State) awaitsOwner(c *change) bool {
	r := s.shown(c.header().record)
	return !c.applied() && slices.ContainsFunc(r.held(r.heads(nil)), func(w write) bool { return w.of == c })
}

// writer returns the device to which a change is put down. Only a held copy may name another
// than its signer, or a thief could hide edits from whoever undoes a device's work.
func (c *change) writer() format.DeviceID {
	if c.applied() || c.src.original.Seq == 0 {
		return c.src.Author
	}
	return c.src.original.Author
}

// sourceIsCopy, in a snapshot's byte for a standing, says that the original's name follows.
const sourceIsCopy = 0x80

func (a *source) appendStanding(b []byte) []byte {
	if a.original.Seq == 0 {
		return append(b, byte(a.standing))
	}
	return appendRef(append(b, byte(a.standing)|sourceIsCopy), a.original)
}

// standing reads what appendStanding wrote into src.
func (r *reader) standing(src source) source {
	b := r.byte()
	if src.standing = standing(b &^ sourceIsCopy); b&sourceIsCopy != 0 {
		src.original = r.ref()
	}
	return src
}

// IsNewer reports whether a body is in a later format than this release reads.
func IsNewer(data []byte) bool { return len(data) > 0 && data[0] > version }
