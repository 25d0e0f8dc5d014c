package records

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
)

// Unpurging says which vanished records to bring back, and how.
type Unpurging struct {
	// Secret keys the marks that keep a record from coming back twice, or a thief could write one in advance.
	// It must be the same on every device.
	Secret []byte
	// Picks, if not nil, chooses records by their paths.
	Picks func(path string) bool
	// Leaves, if not nil, reports the edits that the records are to come back without.
	Leaves func(Origin) bool
	// Holds reports whether a chunk of an attachment is stored.
	Holds func(format.Hash) bool
}

// Unpurged is a record that comes back.
type Unpurged struct {
	// Path is the one that it had, and To the one that it gets.
	Path, To string
	// Unsure says that it may have had later edits, which this device lacks.
	Unsure bool
	// Incomplete says that it comes without an attachment, of which a chunk is missing.
	Incomplete bool
}

// A mark is a value of keyImported in a record that has been brought back. Its first half stands for the record
// as it was purged, and its second for what came back of that.
const halfMark = 8

// lastSeen returns the path for a record that may be out of date. Its own stays free for the one that is not.
func lastSeen(path string) string {
	const suffix = " (last seen)"
	return truncate(path, MaxPath-len(suffix)) + suffix
}

// Unpurge drafts bringing back, as new records, those that have vanished and have not been brought back before.
// Of several with one path, the last to go gets it. The result is in order of path.
func (v *Vanished) Unpurge(now int64, random io.Reader, u Unpurging) (d Draft, done []Unpurged, err error) {
	d, err = v.present.draft(now, random, func(e *editor) error {
		due := v.due(u)
		// Each first gets its own path, so that no numbered one takes another's.
		for i, r := range due {
			if path := r.wants(); r.trashed {
				due[i].to = path
			} else if e.paths[names.Normal(path)] == 0 && !e.occupied(path, nil) {
				due[i].to = e.freePath(path, nil)
			}
		}
		for _, r := range due {
			switch {
			case r.guessed == nil:
				if r.to == "" {
					r.to = e.freePath(r.wants(), nil)
				}
				e.revive(r, u.lacks)
			case r.to == "":
				continue
			default:
				e.change(r.guessed, append(stageMarks(r.lives), r.guessed.heads(nil).over(cell{key: keyPath, value: r.to})), nil)
			}
			done = append(done, Unpurged{strings.Clone(r.path), strings.Clone(r.to), r.unsure, slices.ContainsFunc(r.heads(nil), u.lacks)})
		}
		return nil
	})
	slices.SortStableFunc(done, func(a, b Unpurged) int { return strings.Compare(a.Path, b.Path) })
	return d, done, err
}

// revival is a record on its way back.
type revival struct {
	*record
	mark, to string
	unsure   bool
	// lives has its marks of life, if it comes back whole and as it surely ended.
	lives []string
	// guessed is the record, if a device that was unsure has brought it back and was right. It needs only its path.
	guessed *record
}

func (r revival) wants() string {
	if r.unsure {
		return lastSeen(r.path)
	}
	return r.path
}

func (v *Vanished) due(u Unpurging) (due []revival) {
	leave := u.Leaves
	if leave == nil {
		leave = func(Origin) bool { return false }
	}
	marks := v.marks()
	for _, c := range v.find(leave) {
		if !u.picks(c) {
			continue
		}
		// Whoever has brought back the wrong values may still ask for the right ones, but is not offered the wrong ones after that.
		came := func(mark string) bool {
			return marks[mark] || mark[:halfMark] == mark[halfMark:] && marks[mark[:halfMark]]
		}
		mark := u.mark(c, u.lacks)
		whole, lives := u.mark(c, func(write) bool { return false }), u.lives(c)
		asItEnded := whole[:halfMark] == whole[halfMark:]
		if c.unsure && asItEnded && lives != nil && !slices.ContainsFunc(lives, func(life string) bool { return !marks[life] }) {
			continue
		}
		if c.unsure || !asItEnded || mark != whole {
			lives = nil
		}
		if r := v.guessOf(c, mark); r != nil && !slices.ContainsFunc(due, func(o revival) bool { return o.guessed == r }) {
			due = append(due, revival{record: c.record, guessed: r, lives: lives})
		}
		if came(mark) || came(whole) || v.cameUnmarked(c.record) {
			continue
		}
		marks[mark], marks[mark[:halfMark]] = true, true // Two devices may have purged it at once.
		due = append(due, revival{record: c.record, mark: mark, unsure: c.unsure, lives: lives})
	}
	return due
}

// guessOf returns the record that has come back for a casualty from a device that was unsure of it, if this one is sure.
func (v *Vanished) guessOf(c casualty, mark string) *record {
	r := v.present.lookup(lastSeen(c.path))
	if c.unsure || c.trashed || !r.active() || !slices.ContainsFunc(r.heads(nil).of(keyImported), func(w write) bool { return w.value == mark }) {
		return nil
	}
	return r
}

func (u Unpurging) picks(c casualty) bool {
	return u.Picks == nil || u.Picks(c.path) || u.Picks(c.last.path) || u.Picks(namelessPath) && !c.heads(nil).has(keyPath)
}

// marks returns the marks of all records, also of those that have been purged again, and their first halves.
func (v *Vanished) marks() map[string]bool {
	marks := map[string]bool{}
	note := func(c *change) {
		if w, ok := c.find(keyImported); ok && c.applied() && len(w.value) == 2*halfMark {
			marks[w.value], marks[w.value[:halfMark]] = true, true
		}
	}
	for _, r := range v.all {
		note(&r.change)
	}
	for _, c := range v.present.changes {
		note(c)
	}
	return marks
}

func (u Unpurging) mark(c casualty, without func(write) bool) string {
	half := func(r *record) string {
		mac := hmac.New(sha256.New, u.Secret)
		for of := range r.heads(nil).byKey() {
			if w := of[0]; (w.isValue() || w.key == keyCreated) && !without(w) {
				mac.Write(append(w.of.id[:idSize:idSize], byte(w.index)))
			}
		}
		return string(mac.Sum(nil)[:halfMark])
	}
	return half(c.last) + half(c.record)
}

// lives returns a mark for each change that created a record. Every device that has had the record knows these,
// whichever of its later edits it lacks, so one that can only guess at them can tell that there is no need.
func (u Unpurging) lives(c casualty) (marks []string) {
	for _, w := range c.last.heads(nil).of(keyCreated) {
		mac := hmac.New(sha256.New, u.Secret)
		mac.Write(append([]byte("life"), w.of.id[:]...))
		marks = append(marks, string(mac.Sum(nil)[:2*halfMark]))
	}
	return marks
}

func stageMarks(marks []string) (writes []staged) {
	for _, mark := range marks {
		writes = append(writes, staged{cell: cell{key: keyImported, value: mark}, fresh: true})
	}
	return writes
}

func (u Unpurging) lacks(w write) bool {
	return slices.ContainsFunc(w.appendChunks(nil), func(h format.Hash) bool { return !u.Holds(h) })
}

// cameUnmarked reports whether the present has a record that was imported as an equal of r and still shows the same,
// which is how the second release brought one back.
func (v *Vanished) cameUnmarked(r *record) bool {
	if v.imported == nil {
		v.imported = map[string][]*record{}
		for now := range v.present.allShown() {
			// One with a mark beside its fingerprint has come back from a purge that the mark names.
			of := now.heads(nil).of(keyImported)
			if len(of) > 0 && !slices.ContainsFunc(of, func(w write) bool { return w.value != of[0].value }) {
				v.imported[of[0].value] = append(v.imported[of[0].value], now)
			}
		}
	}
	was := named{r.path, r}.entry(r.heads(nil))
	clean, err := was.clean()
	return err == nil && slices.ContainsFunc(v.imported[clean.fingerprint()], func(now *record) bool {
		h := now.heads(nil)
		sameFile := func(a, b NamedFile) bool { return a.Name == b.Name && a.Digest == b.Digest }
		return now.covers(was) && maps.Equal(h.fields(), was.Fields) && slices.EqualFunc(h.files(), clean.Files, sameFile)
	})
}

// revive writes a record's history again, under a new ID, so that it has the same values, old values and conflicts.
func (e *editor) revive(r revival, lacks func(write) bool) {
	id := e.revivedID(r.mark)
	// dead and live have the new changes whose writes are yet to be replaced, and those that are to stay.
	dead, live, step := map[string][]changeID{}, map[string][]changeID{}, 0
	h, history := r.heads(nil), r.history()
	var last *change
	e.backwards(func() {
		for _, c := range slices.Backward(history) {
			old := c.header()
			if last == nil || last.src.edit != c.src.edit || last.header().clock != old.clock {
				step++
			}
			last = c
			at := e.header(id, step)
			at.flags, at.time = old.flags&changeImported, old.time
			for _, writes := range revivable(c, h, lacks) {
				var again []staged
				for _, w := range writes {
					w.flags &^= writeRedate // This edit does create the record.
					again = append(again, staged{cell: w.cell, replaces: dead[w.key], fresh: dead[w.key] == nil})
				}
				made, chunks := map[string]changeID{}, e.chunks
				e.emit(at, again, made)
				e.chunks = chunks // Only current attachments count against the vault's limit.
				for _, w := range writes {
					if delete(dead, w.key); w.dead() {
						dead[w.key] = []changeID{made[w.key]}
					} else {
						live[w.key] = append(live[w.key], made[w.key])
					}
				}
			}
		}
	})
	if last != nil && !h.has(keyState) { // A snapshot forgets the mark that dates a record once a later edit has replaced it.
		step++
		at := e.header(id, step)
		at.time = last.header().time
		e.emit(at, []staged{{cell: stateCell(stateEdited), fresh: true}}, nil)
	}
	e.chunks += int(r.tally.chunks)
	closing := stageMarks(append([]string{r.mark}, r.lives...))
	// Import must still know the record, so the mark stands beside its fingerprint.
	for _, w := range h.of(keyImported) {
		if !slices.ContainsFunc(closing, func(o staged) bool { return o.value == w.value }) {
			closing = append(closing, staged{cell: cell{key: keyImported, value: w.value}, fresh: true})
		}
	}
	if paths := live[keyPath]; r.to != r.path || paths == nil {
		slices.Reverse(paths)
		closing = append(closing, staged{cell: cell{key: keyPath, value: r.to}, replaces: paths, fresh: paths == nil})
	}
	if live[keyCreated] == nil {
		closing = append(closing, staged{cell: createdCell(r.created), fresh: true})
	}
	e.emit(e.header(id, step+1), closing, nil)
}

// revivable returns a change's writes that come back, in the groups that can be written together. A change replaces
// all its keys in all its parents, so a key with concurrent values is written alone.
func revivable(c *change, current heads, lacks func(write) bool) [][]write {
	groups := [][]write{nil}
	for w := range c.writes() {
		of := current.of(w.key)
		switch {
		case w.key == keyImported || w.key[0] == tagTie || w.key[0] == tagDiscard || w.isReserve():
		case len(of) == 0 || lacks(w) || w.dead() && slices.ContainsFunc(of, lacks): // An old attachment must not pass for the current one.
		case len(of) > 1:
			groups = append(groups, []write{w})
		default:
			groups[0] = append(groups[0], w)
		}
	}
	return groups
}

// revivedID follows from the mark, so that two devices that bring one record back make one record.
func (e *editor) revivedID(mark string) uint64 {
	for n := 0; ; n++ {
		if id := probe("keystead unpurge 1", []byte(mark), n); e.claimFamily(familyOf(id)) {
			return id
		}
	}
}

// HasPurge reports whether a body has a purge.
func HasPurge(body []byte) bool {
	return slices.ContainsFunc(Batch{Body: body}.decode(new([]byte)), func(c change) bool { return c.isPurge() })
}
