package transfer

import (
	"crypto/hmac"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"strings"

	"keystead.example/keystead/internal/names"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
)

// Unpurging says which vanished records to bring back, and how.
type Unpurging struct {
	// Secret keys the marks that keep a record from coming back twice, or a thief could write one in advance.
	// It must be the same on every device.
	Secret []byte
	// Picks, if not nil, chooses records by their paths.
	Picks func(path string) bool
	// PurgedBy, if not nil, chooses them by who purged them. One that has vanished with no purge passes.
	PurgedBy func(format.DeviceID) bool
	// Leaves, if not nil, reports the edits that the records are to come back without.
	Leaves func(records.Origin) bool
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

// A mark is a value of KeyImported in a record that has been brought back. Its first half stands for the record
// as it was purged, and its second for what came back of that.
const halfMark = 8

// lastSeen returns the path for a record that may be out of date. Its own stays free for the one that is not.
func lastSeen(path string) string {
	const suffix = " (last seen)"
	return codec.Truncate(path, records.MaxPath-len(suffix)) + suffix
}

// Unpurge drafts bringing back, as new records, those that have vanished and have not been brought back before.
// Of several with one path, the last to go gets it. The result is in order of path.
func (v *Vanished) Unpurge(now int64, random io.Reader, u Unpurging) (d records.Draft, done []Unpurged, err error) {
	d, err = edit.Draft(v.present, now, random, func(e *edit.Editor) error {
		due := v.due(u)
		// Each first gets its own path, so that no numbered one takes another's.
		for i, r := range due {
			if path := r.wants(); r.Trashed() {
				due[i].to = path
			} else if e.Paths[names.Normal(path)] == 0 && !e.Occupied(path, nil) {
				due[i].to = e.FreePath(path, nil)
			}
		}
		for _, r := range due {
			switch {
			case r.guessed == nil:
				if r.to == "" {
					r.to = e.FreePath(r.wants(), nil)
				}
				revive(e, r, u.lacks)
			case r.to == "":
				continue
			default:
				e.Change(r.guessed, append(stageMarks(r.lives), edit.Over(r.guessed.Heads(nil), codec.Cell{Key: codec.KeyPath, Value: r.to})), nil)
			}
			done = append(done, Unpurged{strings.Clone(r.Path()), strings.Clone(r.to), r.unsure, slices.ContainsFunc(r.Heads(nil), u.lacks)})
		}
		return nil
	})
	slices.SortStableFunc(done, func(a, b Unpurged) int { return strings.Compare(a.Path, b.Path) })
	return d, done, err
}

// revival is a record on its way back.
type revival struct {
	*records.Merged
	mark, to string
	unsure   bool
	held     []records.Write
	apart    records.Apart
	sight    records.Sight
	// lives has its marks of life, if it comes back whole and as it surely ended.
	lives []string
	// guessed is the record, if a device that was unsure has brought it back and was right. It needs only its path.
	guessed *records.Merged
}

func (r revival) wants() string {
	if r.unsure {
		return lastSeen(r.Path())
	}
	return r.Path()
}

func (v *Vanished) due(u Unpurging) (due []revival) {
	leave := u.Leaves
	if leave == nil {
		leave = func(records.Origin) bool { return false }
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
		whole, lives := u.mark(c, func(records.Write) bool { return false }), u.lives(c)
		asItEnded := whole[:halfMark] == whole[halfMark:]
		if c.unsure && asItEnded && lives != nil && !slices.ContainsFunc(lives, func(life string) bool { return !marks[life] }) {
			continue
		}
		if c.unsure || !asItEnded || mark != whole {
			lives = nil
		}
		if r := v.guessOf(c, mark); r != nil && !slices.ContainsFunc(due, func(o revival) bool { return o.guessed == r }) {
			due = append(due, revival{Merged: c.Merged, guessed: r, lives: lives})
		}
		if came(mark) || came(whole) || c.list == nil && v.cameUnmarked(c.Merged) {
			continue
		}
		marks[mark], marks[mark[:halfMark]] = true, true // Two devices may have purged it at once.
		due = append(due, revival{Merged: c.Merged, mark: mark, unsure: c.unsure, held: c.held, apart: c.apart, sight: c.sight, lives: lives})
	}
	return due
}

// guessOf returns the record that has come back for a casualty from a device that was unsure of it, if this one is sure.
func (v *Vanished) guessOf(c casualty, mark string) *records.Merged {
	r := v.present.Lookup(lastSeen(c.Path()))
	if c.unsure || c.Trashed() || !r.Active() || !slices.ContainsFunc(r.Heads(nil).Of(codec.KeyImported), func(w records.Write) bool { return w.Value == mark }) {
		return nil
	}
	return r
}

func (u Unpurging) picks(c casualty) bool {
	if u.PurgedBy != nil && c.purger != nil && !u.PurgedBy(*c.purger) {
		return false
	}
	return u.Picks == nil || u.Picks(c.Path()) || u.Picks(c.last.Path()) || u.Picks(records.NamelessPath) && !c.Heads(nil).Has(codec.KeyPath)
}

// marks returns the marks of all records, also of those that have been purged again, and their first halves.
func (v *Vanished) marks() map[string]bool {
	marks := map[string]bool{}
	note := func(c *records.Change) {
		if w, ok := c.Find(codec.KeyImported); ok && c.Applied() && len(w.Value) == 2*halfMark {
			marks[w.Value], marks[w.Value[:halfMark]] = true, true
		}
	}
	for _, r := range v.all {
		note(&r.Change)
	}
	for _, c := range v.present.AllChanges() {
		note(c)
	}
	return marks
}

func (u Unpurging) mark(c casualty, without func(records.Write) bool) string {
	half := func(r *records.Merged) string {
		mac := hmac.New(sha256.New, u.Secret)
		if c.list != nil { // The record lives on with the same values, and may be purged again.
			mac.Write(c.list.ID().Bytes())
		}
		for of := range r.Heads(nil).ByKey() {
			if w := of[0]; (w.IsValue() || w.Key == codec.KeyCreated) && !without(w) {
				mac.Write(append(w.Of.ID().Bytes(), byte(w.Index)))
			}
		}
		return string(mac.Sum(nil)[:halfMark])
	}
	return half(c.last) + half(c.Merged)
}

// lives returns a mark for each change that created a record. Every device that has had the record knows these,
// whichever of its later edits it lacks, so one that can only guess at them can tell that there is no need.
func (u Unpurging) lives(c casualty) (marks []string) {
	if c.list != nil {
		return nil
	}
	for _, w := range c.last.Heads(nil).Of(codec.KeyCreated) {
		mac := hmac.New(sha256.New, u.Secret)
		mac.Write(append([]byte("life"), w.Of.ID().Bytes()...))
		marks = append(marks, string(mac.Sum(nil)[:2*halfMark]))
	}
	return marks
}

func stageMarks(marks []string) (writes []edit.Staged) {
	for _, mark := range marks {
		writes = append(writes, edit.Staged{Cell: codec.Cell{Key: codec.KeyImported, Value: mark}, Fresh: true})
	}
	return writes
}

func (u Unpurging) lacks(w records.Write) bool {
	return slices.ContainsFunc(w.AppendChunks(nil), func(h format.Hash) bool { return !u.Holds(h) })
}

// cameUnmarked reports whether the present has a record that was imported as an equal of r and still shows the same,
// which is how release 0.4.0 brought one back.
func (v *Vanished) cameUnmarked(r *records.Merged) bool {
	if v.imported == nil {
		v.imported = map[string][]*records.Merged{}
		for now := range v.present.AllShown() {
			// One with a mark beside its fingerprint has come back from a purge that the mark names.
			of := now.Heads(nil).Of(codec.KeyImported)
			if len(of) > 0 && !slices.ContainsFunc(of, func(w records.Write) bool { return w.Value != of[0].Value }) {
				v.imported[of[0].Value] = append(v.imported[of[0].Value], now)
			}
		}
	}
	was := entryOf(records.Named{Name: r.Path(), Merged: r}, r.Heads(nil))
	clean, err := was.clean()
	return err == nil && slices.ContainsFunc(v.imported[clean.Fingerprint()], func(now *records.Merged) bool {
		h := now.Heads(nil)
		sameFile := func(a, b NamedFile) bool { return a.Name == b.Name && a.Digest == b.Digest }
		return covers(now, was) && maps.Equal(h.Fields(), was.Fields) && slices.EqualFunc(filesOf(h), clean.Files, sameFile)
	})
}

// revive writes a record's history again, under a new ID, so that it has the same values, old values and conflicts.
func revive(e *edit.Editor, r revival, lacks func(records.Write) bool) {
	id := revivedID(e, r.mark)
	// dead and live have the new changes whose writes are yet to be replaced, and those that are to stay.
	dead, live, step := map[string][]codec.ChangeID{}, map[string][]codec.ChangeID{}, 0
	h, history := r.Heads(nil), r.History()
	e.WantItems(h.ItemsWithIDs()...)
	var last *records.Change
	others := map[string][]codec.ChangeID{} // those that must not stay, such as another site's values
	copies := records.Copies{}
	e.Backwards(func() {
		for _, c := range slices.Backward(history) {
			old := c.Header()
			if last == nil || last.Source().Edit != c.Source().Edit || last.Header().Clock != old.Clock {
				step++
			}
			last = c
			at := edit.Repeating(c, e.Header(id, step), 0)
			for _, writes := range revivable(c, h, lacks) {
				var again []edit.Staged
				for _, w := range writes {
					if w.Redates() {
						w.Flags &^= codec.WriteRedate // This edit does create the record.
					}
					again = append(again, edit.Staged{Cell: w.Cell, Replaces: dead[w.Key], Fresh: dead[w.Key] == nil})
				}
				made, chunks := map[string]codec.ChangeID{}, e.Chunks
				e.Emit(at, again, made)
				e.Chunks = chunks // Only current attachments count against the vault's limit.
				credited := map[codec.ChangeID]bool{}
				for _, w := range writes {
					copies.Add(c, made[w.Key])
					if id := made[w.Key]; w.Notable() && !credited[id] {
						credited[id] = true
						e.Credit(id, w)
					}
					if delete(dead, w.Key); w.Dead() {
						dead[w.Key] = []codec.ChangeID{made[w.Key]}
					} else {
						live[w.Key] = append(live[w.Key], made[w.Key])
					}
					if r.apart.Has(w) {
						others[w.Key] = append(others[w.Key], made[w.Key])
					}
				}
			}
		}
	})
	if last != nil && !h.Has(codec.KeyState) && !r.Remnant() { // A snapshot forgets the mark that dates a record once a later edit has replaced it.
		step++
		at := e.Header(id, step)
		at.Time = last.Header().Time
		e.Emit(at, []edit.Staged{{Cell: codec.StateCell(codec.StateEdited), Fresh: true}}, nil)
	}
	for key, ids := range dead { // After a move, an old value can rank above the one that has replaced it.
		if key[0] == codec.TagField {
			others[key] = append(others[key], ids...)
		}
	}
	if len(others) > 0 {
		step++
		setApart(e, e.Header(id, step), h, r.apart, others, copies)
	}
	if len(copies) > 1 {
		emitSight(e, e.Header(id, step+1), append(r.sight.Notes(copies, nil), r.sight.Crossed...))
	}
	chunks := e.Chunks
	for _, w := range slices.DeleteFunc(r.held, lacks) { // As a past reserve it is in the history, and can never apply by itself.
		at := e.Header(id, step)
		at.Time, w.Flags = w.Of.Header().Time, w.Flags|codec.WriteWasHeld
		e.Emit(at, []edit.Staged{{Cell: w.Reserve(), Fresh: true}}, nil)
	}
	e.Chunks = chunks + int(r.Tally().Chunks)
	closing := stageMarks(append([]string{r.mark}, r.lives...))
	// Import must still know the record, so the mark stands beside its fingerprint.
	for _, w := range h.Of(codec.KeyImported) {
		if !slices.ContainsFunc(closing, func(o edit.Staged) bool { return o.Value == w.Value }) {
			closing = append(closing, edit.Staged{Cell: codec.Cell{Key: codec.KeyImported, Value: w.Value}, Fresh: true})
		}
	}
	if paths := live[codec.KeyPath]; r.to != r.Path() || paths == nil {
		slices.Reverse(paths)
		closing = append(closing, edit.Staged{Cell: codec.Cell{Key: codec.KeyPath, Value: r.to}, Replaces: paths, Fresh: paths == nil})
	}
	if r.Remnant() { // With a date it would be out of the trash.
		closing = append(closing, edit.Staged{Cell: codec.StateCell(codec.StateTrashed), Replaces: live[codec.KeyState], Fresh: true})
	}
	if live[codec.KeyCreated] == nil {
		closing = append(closing, edit.Staged{Cell: codec.CreatedCell(r.Created()), Fresh: true})
	}
	e.Emit(e.Header(id, step+1), closing, nil)
}

// setApart renames the values of another site, and puts each field's own in the place of some new changes. Each key is written alone, as in revivable.
func setApart(e *edit.Editor, at codec.Header, h records.Heads, apart records.Apart, written map[string][]codec.ChangeID, copies records.Copies) {
	for of := range h.ByKey() {
		own, made := records.Write{Cell: codec.UnsetCell(of[0].Key)}, map[string]codec.ChangeID{}
		for _, w := range slices.Backward(of) {
			if apart.Has(w) {
				e.Emit(at, []edit.Staged{{Cell: apart.Renamed(w).Cell, Fresh: true}}, nil)
			} else {
				own = w
			}
		}
		if ids := written[of[0].Key]; ids != nil {
			if e.Emit(at, []edit.Staged{{Cell: own.Cell, Replaces: ids}}, made); own.Of != nil {
				copies.Add(own.Of, made[own.Key])
			}
		}
	}
}

// revivable returns a change's writes that come back, in the groups that can be written together. A change replaces
// all its keys in all its parents, so a key with concurrent values is written alone.
func revivable(c *records.Change, current records.Heads, lacks func(records.Write) bool) [][]records.Write {
	groups := [][]records.Write{nil}
	for w := range c.Writes() {
		of := current.Of(w.Key)
		switch {
		case w.Key == codec.KeyImported || w.Key == codec.KeySight || w.Key == codec.KeyCrossed || w.Key[0] == codec.TagTie || w.NamesChanges() || w.IsReserve():
		case len(of) == 0 || lacks(w) || w.Dead() && slices.ContainsFunc(of, lacks): // An old attachment must not pass for the current one.
		case len(of) > 1:
			groups = append(groups, []records.Write{w})
		default:
			groups[0] = append(groups[0], w)
		}
	}
	return groups
}

// revivedID follows from the mark, so that two devices that bring one record back make one record.
func revivedID(e *edit.Editor, mark string) uint64 {
	for n := 0; ; n++ {
		if id := edit.Probe("keystead unpurge 1", []byte(mark), n); e.ClaimFamily(codec.FamilyOf(id)) {
			return id
		}
	}
}
