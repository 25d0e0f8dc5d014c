package records

import (
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// A new vault cannot check the old one's revisions, so a move writes every value again, in ordinary changes with their old
// record IDs and times. MoveIn writes what applies, and Bring the rest, as held.

// Former is the vault that a device is leaving.
type Former struct {
	*State
	Vault format.Hash
	// Self is this device there, and Name names the others.
	Self format.DeviceID
	Name func(format.DeviceID) string
	// Holds reports whether the device has a chunk. An attachment that lacks one is left for another device to bring.
	Holds func(format.Hash) bool
}

func (f Former) lacksChunks(w write) bool {
	return slices.ContainsFunc(w.appendChunks(nil), func(h format.Hash) bool { return !f.Holds(h) })
}

// records lists all that the owner can see something of.
func (f Former) records() []*record {
	all := slices.SortedFunc(f.allShown(), func(a, b *record) int { return cmp.Compare(a.id, b.id) })
	return slices.DeleteFunc(all, func(r *record) bool { return !r.visible && r.tally.held == 0 })
}

// Unmovable lists the attachments, earlier and held ones too, that have not wholly reached the device.
func (f Former) Unmovable() (out []Value) {
	for _, r := range f.records() {
		for _, w := range f.worthMoving(r) {
			if f.lacksChunks(w) {
				out = append(out, w.plain().show(f.name(r), false))
			}
		}
	}
	return out
}

// otherPast returns the writes that the history lists although they were never a value of the record here, such as past reserves.
// It asks History, so that a move keeps whatever that shows.
func (f Former) otherPast(r *record) map[slot]bool {
	past, others := map[slot]bool{}, map[string]slot{}
	for c := range r.all() {
		for w := range c.writes() {
			if !c.applied() || w.isReserve() {
				others[w.handle()] = w.slot()
			}
		}
	}
	if len(others) == 0 {
		return past
	}
	history, _ := f.History(f.name(r)) // A record that is not listed has none.
	for _, v := range history {
		if at, is := others[v.ID]; is {
			past[at] = true
		}
	}
	return past
}

// worthMoving returns, oldest first, the writes that are current, history or held, with the bookkeeping of their changes.
func (f Former) worthMoving(r *record) (out []write) {
	h, listed := r.heads(nil), f.otherPast(r)
	for _, w := range r.held(h) {
		listed[w.slot()] = true
	}
	for _, c := range slices.Backward(slices.SortedFunc(r.all(), newestFirst)) {
		for w := range c.writes() {
			heldMark := !c.applied() && !w.dead() && !w.notable()
			if listed[w.slot()] || (r.remembers(w) || heldMark) && !w.isReserve() && w.key[0] != tagDiscard {
				out = append(out, w)
			}
		}
	}
	return out
}

// moving builds one draft out of several edits, each with values that one device wrote.
type moving struct {
	to      *State
	from    Former
	now     int64
	random  io.Reader
	err     error
	editors []*editor
	byPart  map[movedPart]*editor
	taken   map[ticket]bool
}

// movedPart says which writes share an edit.
type movedPart struct {
	kind   byte
	edit   uint64
	credit string // the value of its keyCredit, or empty for this device's own
}

func (s *State) moving(now int64, random io.Reader, from Former) *moving {
	return &moving{to: s, from: from, now: now, random: random, byPart: map[movedPart]*editor{}, taken: map[ticket]bool{}}
}

func (m *moving) newEditor(kind byte) *editor {
	var salt [saltSize]byte
	_, err := io.ReadFull(m.random, salt[:])
	e := m.to.editor(m.now)
	e.begin(kind, salt[:])
	m.editors, m.err = append(m.editors, e), cmp.Or(m.err, err)
	return e
}

func (m *moving) editorFor(w write, kind byte) *editor {
	part := movedPart{kind: kind}
	if kind == bodyQuarantined {
		part.edit = w.of.src.edit // Accepting a value also applies the bookkeeping of its edit.
	}
	if v := m.from.credited(w, "", false); v.Earlier != "" || v.Writer != m.from.Self {
		part.credit = string(v.Writer[:]) + cmp.Or(v.Earlier, m.from.Name(v.Writer))
	}
	if m.byPart[part] == nil {
		m.byPart[part] = m.newEditor(kind)
	}
	return m.byPart[part]
}

// finish adds the notes. The credits go first and the tickets last, for a device that gets only part of the draft.
func (m *moving) finish(notes ...cell) (d Draft, err error) {
	values := slices.Clone(m.editors)
	first, last := m.newEditor(bodyOriginal), m.newEditor(bodyOriginal)
	credits := map[uint64][]staged{}
	for part, e := range m.byPart {
		if part.credit != "" {
			credits[derive("keystead edit 1", e.salt())] = []staged{{cell: cell{key: keyCredit, value: part.credit}, fresh: true}}
		}
	}
	first.emitEach(credits)
	for some := range slices.Chunk(slices.Sorted(maps.Keys(m.taken)), ticketsPerNote) {
		var list []byte
		for _, t := range some {
			list = binary.BigEndian.AppendUint64(list, uint64(t))
		}
		notes = append(notes, cell{key: takenPrefix(m.from.Vault) + string(list[:8]), value: string(list)})
	}
	for _, c := range notes {
		last.emit(last.header(notesRecord, 1), []staged{{cell: c, fresh: true}}, nil)
	}
	for _, e := range slices.Concat([]*editor{first}, values, []*editor{last}) {
		d.Bodies, m.err = append(d.Bodies, e.Bodies...), cmp.Or(m.err, e.err)
	}
	return d, m.err
}

// MoveIn drafts, for an empty vault, all that applies in another: values, conflicts, history and the trash.
func (s *State) MoveIn(now int64, random io.Reader, from Former) (Draft, error) {
	m := s.moving(now, random, from)
	for _, r := range from.records() {
		m.moveRecord(r)
	}
	notes := []cell{{key: takenPrefix(from.Vault)}} // CameFrom needs one, even if nothing was taken.
	for _, w := range from.notes() {
		if w.key[0] == tagTaken { // for a device that is two moves behind
			notes = append(notes, w.cell)
		}
	}
	return m.finish(notes...)
}

// sortOut returns a record's old values and its current ones, each oldest first.
func (m *moving) sortOut(r *record) (old, current []write) {
	h, shown, otherPast := r.heads(nil), map[slot]write{}, m.from.otherPast(r)
	for _, w := range h {
		shown[w.slot()] = w
	}
	for _, w := range m.from.worthMoving(r) {
		recalled := otherPast[w.slot()]
		if (!w.of.applied() || w.isReserve()) && !recalled || m.from.lacksChunks(w) {
			continue
		}
		m.taken[w.ticket()] = true
		as, live := shown[w.slot()]
		if live && w.key == keyState && h.nameless() { // It may have its path from a held write that is not moved.
			as.value = as.value[:1] + r.path
		}
		if live && !recalled {
			current = append(current, as)
		}
		shadowed := live && !as.same(w.cell)
		if recalled || shadowed || !live && (w.notable() || w.of.header().flags&changeImported != 0) {
			old = append(old, w.plain())
		}
	}
	if r.visible && !h.has(keyPath) && !h.has(keyState) {
		current = append(current, write{cell: cell{key: keyPath, value: r.path, prior: 1}, of: h[0].of})
	}
	if r.hollow { // Only its reserves had it listed, and those become held values and history.
		current = append(current, write{cell: createdCell(m.from.shownAge(r)), of: h[0].of})
	}
	return old, current
}

// moveRecord gives each key one line of old values, which all its current ones replace. No change has both kinds, and only
// old ones are parents, so no write can replace a current value by way of a parent that another write needs.
func (m *moving) moveRecord(r *record) {
	old, current := m.sortOut(r)
	clocks, last := r.ranks(), map[string]changeID{}
	emit := func(writes []write, made map[string]changeID) {
		var some []staged
		for i, w := range writes {
			s := staged{cell: w.cell, fresh: true}
			if id, ok := last[w.key]; ok {
				s.replaces, s.fresh = []changeID{id}, w.prior == 0
			} else if w.key == keyPath && w.prior != 0 { // A record that seemed never to have moved would join a twin.
				s.replaces, s.fresh = []changeID{w.of.id}, false
			}
			if some = append(some, s); i+1 == len(writes) || writes[i+1].of != w.of {
				h := w.of.header()
				m.editorFor(w, bodyOriginal).emit(header{record: h.record, flags: h.flags & changeImported, clock: clocks[w.of], time: h.time}, some, made)
				some = nil
			}
		}
	}
	// An old value needs something that replaces it. That may have been purged, or be an attachment that is not here.
	ended := map[string]bool{}
	for _, w := range current {
		ended[w.key] = true
	}
	for _, w := range slices.Backward(old) {
		if !ended[w.key] && (w.content() || w.key == keyArchived) {
			w.cell = unsetCell(w.key)
			current, ended[w.key] = append(current, w), true
		}
	}
	emit(slices.DeleteFunc(old, func(w write) bool { return !ended[w.key] }), last)
	emit(current, nil)
}

// ranks returns new clocks for a record's changes. They alone must keep the order, since the IDs that broke ties will change.
func (r *record) ranks() map[*change]uint64 {
	ranks := map[*change]uint64{}
	var before *change
	for _, c := range slices.Backward(slices.SortedFunc(r.all(), newestFirst)) {
		ranks[c] = ranks[before]
		if before == nil || r.tally.conflicts > 0 || before.src.edit != c.src.edit || before.header().clock != c.header().clock {
			ranks[c]++
		}
		before = c
	}
	return ranks
}
