package records

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
)

const (
	// changeRoom is the size at which a change is closed; the rest of a body is for parents.
	changeRoom = MaxValue + 8<<10
	// maxParents is how many parents fit in that rest.
	maxParents = (format.MaxBody - changeRoom - 1<<10) / idSize
	// pathProbes is how many families are derived from one path before one is drawn at random.
	pathProbes = 16
)

// staged is a write to be made and the changes that it replaces, the one shown first.
type staged struct {
	cell
	replaces []changeID
	fresh    bool // there was no value to be seen in any of them
}

// over stages a write that replaces all the current values of its key.
func (h heads) over(c cell) staged {
	w := staged{cell: c}
	for _, old := range h.of(c.key) {
		w.replaces = append(w.replaces, old.of.id)
	}
	w.fresh = len(w.replaces) == 0
	return w
}

func fieldCell(name, value string) cell { return cell{key: string(tagField) + name, value: value} }
func unsetCell(key string) cell         { return cell{flags: writeUnset, key: key} }
func stateCell(state byte) cell         { return cell{key: keyState, value: string(state)} }
func createdCell(t int64) cell          { return cell{key: keyCreated, value: numberValue(uint64(t))} }

// editor builds one Draft. It reads the state and leaves it as it is.
type editor struct {
	packer
	s     *State
	now   int64
	err   error
	ticks int      // by which its later changes come after its earlier ones
	past  [][]byte // the changes that backwards is holding back
	// purgeFlags are those of the purges that it writes.
	purgeFlags byte
	// Buffers that each change uses again.
	scratch, cells, raw []byte
	chunks              int
	families            map[family]bool  // of the records that it creates
	paths               map[string]int   // that it gives out, with the last number tried after each
	returning           map[*record]bool // that an undo gives their paths back, whoever else claims them
}

func (s *State) editor(now int64) *editor {
	return &editor{s: s, now: clampTime(now), families: map[family]bool{}, paths: map[string]int{}}
}

// draft runs build and returns what it wrote.
func (s *State) draft(now int64, random io.Reader, build func(*editor) error) (Draft, error) {
	var salt [saltSize]byte
	if _, err := io.ReadFull(random, salt[:]); err != nil {
		return Draft{}, err
	}
	e := s.editor(now)
	e.begin(bodyOriginal, salt[:])
	if err := build(e); err != nil {
		return Draft{}, err
	}
	if e.chunks > 0 && e.chunks+int(s.total.chunks) > MaxChunks {
		return Draft{}, fmt.Errorf("%w attachment: a vault holds at most %d chunks of up to %d KiB", ErrInvalid, MaxChunks, format.ChunkSize>>10)
	}
	if e.err != nil {
		return Draft{}, e.err
	}
	return e.Draft, nil
}

func (e *editor) salt() []byte { return e.start[2:] }

// header begins a change that comes step ticks after all that the state holds.
func (e *editor) header(record uint64, step int) header {
	return header{record: record, clock: min(e.s.clock+uint64(e.ticks+step), maxClock), time: e.now}
}

// emit encodes writes so that each replaces the changes that it lists, and no others. It tells made,
// if not nil, which change has each key.
func (e *editor) emit(h header, writes []staged, made map[string]changeID) {
	slices.SortStableFunc(writes, func(a, b staged) int { return strings.Compare(a.key, b.key) })
	apart, together := e.mustStandApart(writes), writes[:0]
	for _, w := range writes {
		if apart[w.key] {
			e.pack(h, []staged{w}, made)
		} else {
			together = append(together, w)
		}
	}
	e.pack(h, together, made)
}

// backwards writes, newest first, the changes of a record's history that build emits. They may need several bodies, and a
// device that gets only the first ones then lacks some values, but takes no old one for the present one.
func (e *editor) backwards(build func()) {
	e.past = [][]byte{}
	build()
	for _, raw := range slices.Backward(e.past) {
		e.add(raw)
	}
	e.past = nil
}

// emitEach emits the writes to each of some records.
func (e *editor) emitEach(writes map[uint64][]staged) {
	for _, id := range slices.Sorted(maps.Keys(writes)) {
		e.emit(e.header(id, 1), writes[id], nil)
	}
}

// mustStandApart returns the keys that cannot share a change with the rest of some sorted writes. The
// writes of a change share its parents, so one would kill a value in a parent that only another has listed.
func (e *editor) mustStandApart(writes []staged) map[string]bool {
	apart, seen := map[string]bool{}, map[changeID]bool{}
	for i, w := range writes {
		if i > 0 && w.key == writes[i-1].key {
			apart[w.key] = true
		}
		for _, id := range w.replaces {
			parent := e.s.changes[id]
			if parent == nil || seen[id] {
				continue
			}
			seen[id] = true
			for old := range parent.writes() {
				j, ok := slices.BinarySearchFunc(writes, old.key, func(w staged, key string) int { return strings.Compare(w.key, key) })
				if ok && !old.dead() && !slices.Contains(writes[j].replaces, id) {
					apart[old.key] = true
				}
			}
		}
	}
	return apart
}

// pack encodes sorted writes to distinct keys as one change, or as several if they need more room.
func (e *editor) pack(h header, writes []staged, made map[string]changeID) {
	for len(writes) > 0 {
		cells, parents := e.cells[:0], map[changeID]uint64{}
		h.parents, h.count = nil, 0
		for _, w := range writes[:min(len(writes), maxWrites)] {
			if h.count > 0 && len(cells)+len(w.key)+len(w.value)+len(w.chunks)+32 > changeRoom ||
				h.count > 0 && len(w.chunks) > 0 && len(cells)+len(w.chunks) > format.MaxChunksPerEdit*hashSize {
				break
			}
			for _, id := range w.replaces {
				if parents[id] == 0 {
					parents[id], h.parents = uint64(len(parents)+1), append(h.parents, id[:]...)
				}
			}
			if w.prior = 0; !w.fresh {
				w.prior = parents[w.replaces[0]]
			}
			cells, h.count = w.append(cells), h.count+1
			e.chunks += len(w.chunks) / hashSize
		}
		if len(parents) > maxParents {
			e.err = fmt.Errorf("%w edit: it would replace more than %d values of one record; purge the record instead", ErrInvalid, maxParents)
			return
		}
		raw := append(h.append(e.raw[:0]), cells...)
		e.cells, e.raw = cells, raw
		if _, ok := checkChange(raw); !ok {
			panic("records: drafted a change that no device would accept")
		}
		if e.past != nil {
			e.past = append(e.past, slices.Clone(raw))
		} else {
			e.add(raw)
		}
		if made != nil {
			id := hashChange(&e.scratch, e.salt(), raw)
			for _, w := range writes[:h.count] {
				made[w.key] = id
			}
		}
		writes = writes[h.count:]
	}
}

// change writes to a record, which need not exist yet. Unless the writes set its state
// it also marks the record as edited, which is what beats a concurrent delete, and it
// gives the record the path and the date that it may lack, and ties it to its twins.
func (e *editor) change(r *record, writes []staged, base []changeID) {
	h := r.heads(nil)
	index := func(key string) int { return slices.IndexFunc(writes, func(w staged) bool { return w.key == key }) }
	plain := index(keyState) < 0
	// A plain edit leaves a record under the name by which it was found.
	staysNameless := plain && e.s.clashes(r)
	if plain && (!r.trashed || base != nil) {
		w := h.over(stateCell(stateEdited))
		if base != nil {
			w.replaces, w.fresh = base, true
		}
		writes = append(writes, w)
	}
	i := index(keyState)
	active := i >= 0 && !writes[i].removes()
	if index(keyPath) < 0 && !staysNameless && (!h.has(keyPath) || active && r.trashed) {
		// A record that comes back does not take the path of one made since.
		path := r.path
		if active {
			path = e.freePath(path, r)
		}
		if path != r.path || !h.has(keyPath) {
			writes = append(writes, e.adopt(r, h.over(cell{key: keyPath, value: path})))
		}
	}
	if !h.has(keyCreated) {
		// The oldest record has a path, so one that is shown already keeps the age that it is shown with.
		date := h.over(createdCell(e.now))
		if r.visible {
			date.cell = createdCell(e.s.shownAge(r))
			date.flags = writeRedate
		}
		writes = append(writes, date)
	}
	for _, id := range r.ties(h) {
		writes = append(writes, h.over(tieCell(id)))
	}
	if active && index(keyPath) < 0 {
		writes[i].value = writes[i].value[:1] + r.path
	}
	e.settleReserves(r, h, writes, i >= 0 && !active)
	if active && (r.trashed || !plain && slices.ContainsFunc(h.of(keyState), write.removes)) {
		e.keepReserves(r, h, writes)
	}
	header := e.header(r.id, 1)
	if e.s.erasedIn(r) > 0 || h.nameless() {
		header.flags = changeAfterPurge
	}
	e.emit(header, writes, nil)
}

// adopt lets a write that names a record settle the held write that did so.
func (e *editor) adopt(r *record, w staged) staged {
	spill := e.s.spillFrom(r)
	for _, c := range r.live {
		if old, ok := c.find(keyPath); ok && !c.applied() && !old.dead() && old.value == r.path && !spill.of(old) {
			w.replaces = append(w.replaces, c.id)
		}
	}
	return w
}

// occupied reports whether another record has a path.
func (e *editor) occupied(path string, self *record) bool {
	owner := e.s.owner(path)
	return owner.active() && owner != self
}

// freePath reserves path for r, or "path (2)" or the like if another record has it.
func (e *editor) freePath(path string, r *record) string {
	free, normal := path, names.Normal(path)
	if e.returning[r] {
		return path
	}
	for e.paths[names.Normal(free)] > 0 || e.occupied(free, r) {
		e.paths[normal] = max(e.paths[normal], 1) + 1
		free = numbered(path, e.paths[normal], MaxPath)
	}
	e.paths[names.Normal(free)] = 1
	return free
}

func numbered(name string, n, limit int) string {
	suffix := fmt.Sprintf(" (%d)", n)
	return truncate(name, limit-len(suffix)) + suffix
}

func truncate(s string, limit int) string {
	if len(s) <= limit {
		return s
	}
	for !utf8.RuneStart(s[limit]) {
		limit--
	}
	return s[:limit]
}

func probe(label string, data []byte, n int) uint64 {
	return derive(label, append(binary.AppendUvarint(nil, uint64(n)), data...))
}

// create returns a record for a new path. Its family follows from the path, so that two devices
// that create one path make twins and see each other's values. The rest of its ID is random.
func (e *editor) create(path string) *record {
	for n, seed := 0, []byte(path); ; n++ {
		if n == pathProbes {
			seed = append(slices.Clone(e.salt()), path...)
		}
		if f := familyOf(probe("keystead record 1", seed, n)); e.claimFamily(f) {
			return &record{id: uint64(f)<<32 | uint64(e.ownHalf()), path: path}
		}
	}
}

// ownHalf is the random half of the IDs of the records that the draft creates.
func (e *editor) ownHalf() uint32 { return uint32(derive("keystead twin 1", e.salt())) }

// claimFamily reserves a family for a new record, unless it is in use.
func (e *editor) claimFamily(f family) bool {
	free := e.s.families[f] == nil && !e.families[f]
	e.families[f] = true
	return free
}
