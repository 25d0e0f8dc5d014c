package edits

import (
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"

	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// A turn is one command on one record. Like an owner, it picks its arguments from what the device shows.
type turn struct {
	*world
	on   *device
	s    *records.State
	r    *shown
	v    *verdict
	e    *event
	pick int
	// time is by the device's own clock.
	time int64
	// refused says that the command has to wait.
	refused bool
}

// commands tell the model and the device the same thing. One that does not fit the record does nothing.
var commands = map[string]func(*turn){
	"create": (*turn).create, "import": (*turn).importOne, "set": (*turn).set, "unset": (*turn).unset, "mv": (*turn).mv,
	"rm": (*turn).rm, "untrash": (*turn).untrash, "restore": (*turn).restore, "archive": (*turn).archive,
	"attach": (*turn).attach, "detach": (*turn).detach, "resolve": (*turn).resolve, "undo": (*turn).undo,
	"purge": (*turn).purge, "purge-history": (*turn).purgeHistory, "purge-now": (*turn).purgeNow, "empty": (*turn).emptyTrash,
	"accept": (*turn).accept, "discard": (*turn).discard,
}

func (w *world) command(name string, d *device, record, pick int) {
	t := &turn{world: w, on: d, pick: pick, e: &event{number: len(w.events), author: d.author, record: w.now, command: name}}
	if name != "create" && name != "import" {
		all := w.look(d.store)
		if len(all) == 0 {
			return
		}
		t.e.record = all.numbers()[record%len(all)]
		if t.r = all[t.e.record]; !t.r.listed && name != "accept" && name != "discard" {
			return
		}
	}
	t.s, t.v = d.state(), d.knows.judge(t.e.record)
	t.time = w.wall() - int64(slices.Index(w.devices[:], d))*skew
	commands[name](t)
	w.check(d)
	if t.refused && pick%2 == 1 { // Otherwise the owner gives up.
		if w.metAt == w.now {
			fail("waiting", "%s is refused, and all have met", name)
		}
		w.syncAll(d)
		w.syncAll(d)
		w.metAt = w.now
		w.command(name, d, record, pick)
	}
}

// commit saves a draft and the turn's event.
func (t *turn) commit(draft records.Draft, err error) {
	ok(err)
	t.edits[t.e] = t.on.save(draft)
	t.events, t.on.knows[t.e] = append(t.events, t.e), true
	// An edit names a record that has lost its name to a purge, or finds it taken.
	has := func(key string) bool {
		return slices.ContainsFunc(slices.Concat(t.e.writes, t.e.accepts), func(w *write) bool { return w.key == key })
	}
	if after := t.look(t.on.store)[t.e.record]; after != nil && t.r != nil && (has(keyState) || t.e.command == "accept" && len(t.e.accepts) > 0) && !has(keyPath) {
		if len(t.v.current(keyPath)) == 0 || t.numbered(after) {
			t.v.set(t.e, keyPath, claimed(after.path))
		}
	}
	t.note("r%d", t.e.record)
	for _, w := range slices.Concat(t.e.writes, t.e.accepts, t.e.discards) {
		if w.value != edited {
			t.note("%s=%s", w.key, w.value)
		}
	}
}

// commitUnlessWaiting is commit for a command that erases a whole record. Only another device's purge or discard lets it
// wait, or the acceptance of an old value, which is stored as a discard.
func (t *turn) commitUnlessWaiting(draft records.Draft, err error) {
	if t.refused = errors.Is(err, records.ErrUnconfirmed); !t.refused {
		t.commit(draft, err)
		return
	}
	t.note("refused")
	if !slices.ContainsFunc(t.on.knows.events(), func(e *event) bool {
		return e.record == t.e.record && !e.held && e.author != t.on.author && (e.takesValues() || e.command == "accept")
	}) {
		fail("refused", "%s: %v", t.e.command, err)
	}
}

// numbered reports whether the turn has found the record's path taken.
func (t *turn) numbered(after *shown) bool {
	return strings.Count(after.path, "(") > strings.Count(t.r.path, "(")
}

// edit is the model's side of any edit to one key.
func (t *turn) edit(key, value string) {
	switch t.v.set(t.e, key, value); {
	case key == keyState:
	case t.r != nil && t.r.trashed, t.namesSurvivor(deleted) && key == keyPath:
		t.v.set(t.e, keyState, restored)
	case t.namesSurvivor(deleted):
		t.v.spare(t.e.write(keyState, edited, t.v.current(keyState)))
	case t.namesSurvivor(unjudged):
		t.v.set(t.e, keyState, unjudged)
	default:
		t.v.set(t.e, keyState, edited)
	}
}

// namesSurvivor reports whether the turn keeps, by a choice, a record that has outlived a purge and has some state.
func (t *turn) namesSurvivor(state string) bool {
	states := valuesOf(t.v.current(keyState))
	return (t.e.command == "restore" || t.e.command == "resolve") && len(t.v.current(keyPath)) == 0 && slices.Contains(states, state)
}

func (t *turn) fresh() string {
	return fmt.Sprintf("v%d%c", t.now, 'a'+slices.Index(t.devices[:], t.on))
}

func (t *turn) field() string { return contentKeys[t.pick%4/3] }

func (t *turn) put(path, key, value string) {
	t.edit(key, value)
	t.commit(edit.Put(t.s, t.time, rand.Reader, edit.Change{Path: path, Set: map[string]string{key: value}}))
}

func (t *turn) create() {
	path := fmt.Sprint("r", t.now)
	t.v.set(t.e, keyPath, path)
	t.put(path, "password", t.fresh())
}

func (t *turn) importOne() {
	path, old, value := fmt.Sprint("r", t.now), fmt.Sprint("old", t.now), fmt.Sprint("v", t.now)
	t.edit(keyPath, path)
	t.e.write("password", value, []*write{t.e.write("password", old, nil)})
	draft, _, err := transfer.Import(t.s, t.time, rand.Reader, []transfer.Entry{{
		Path: path, Fields: map[string]string{"password": value}, Created: 1000, Modified: 3000,
		History: []transfer.Past{{Time: 2000, Fields: map[string]string{"password": old}}},
	}})
	t.commit(draft, err)
}

func (t *turn) set() {
	switch {
	case t.r.trashed:
	case t.pick >= 10: // Equal values must not pass for one write.
		t.put(t.r.path, t.field(), "same")
	default:
		t.put(t.r.path, t.field(), t.fresh())
	}
}

func (t *turn) unset() {
	if !t.r.trashed && t.r.values.of(t.field()) != nil {
		t.edit(t.field(), unset)
		t.commit(edit.Put(t.s, t.time, rand.Reader, edit.Change{Path: t.r.path, Unset: []string{t.field()}}))
	}
}

func (t *turn) mv() {
	to := string(rune('x' + t.pick%3))
	if draft, err := edit.Move(t.s, t.time, rand.Reader, t.r.path, to); !t.r.trashed && !errors.Is(err, records.ErrExists) {
		t.edit(keyPath, to)
		t.commit(draft, err)
	}
}

func (t *turn) rm() {
	if !t.r.trashed {
		t.edit(keyState, deleted)
		t.commit(edit.Delete(t.s, t.time, rand.Reader, t.r.path))
	}
}

func (t *turn) untrash() {
	if t.r.trashed {
		t.edit(keyState, restored)
		t.commit(edit.Undelete(t.s, t.time, rand.Reader, t.r.path))
	}
}

func (t *turn) restore() {
	if len(t.r.history) > 0 {
		old := t.r.history[t.pick%len(t.r.history)]
		t.edit(old.key, old.value)
		t.commit(edit.Choose(t.s, t.time, rand.Reader, old.id))
	}
}

func (t *turn) archive() {
	if t.r.trashed {
		return
	}
	value := unset
	if t.r.values.of(keyArchived) == nil {
		value = "yes"
	}
	t.edit(keyArchived, value)
	t.commit(edit.Archive(t.s, t.time, rand.Reader, t.r.path, value != unset))
}

func (t *turn) attach() {
	if t.r.trashed {
		return
	}
	f, err := codec.Seal(strings.NewReader(t.fresh()), rand.Reader, func(chunk []byte) error {
		t.on.putChunk(slices.Clone(chunk))
		return nil
	})
	ok(err)
	t.files[describeFile(t.fresh())] = t.fresh()
	t.edit(keyFile, t.fresh())
	t.commit(edit.Attach(t.s, t.time, rand.Reader, t.r.path, "f", f))
}

func (t *turn) detach() {
	if !t.r.trashed && t.r.values.of(keyFile) != nil {
		t.edit(keyFile, unset)
		t.commit(edit.Detach(t.s, t.time, rand.Reader, t.r.path, "f"))
	}
}

func (t *turn) resolve() {
	if len(t.r.conflicts) == 0 {
		return
	}
	side := t.r.conflicts[t.pick%len(t.r.conflicts)]
	if side.key == keyState && side.value != deleted {
		side.value = restored
	}
	t.edit(side.key, side.value)
	t.commit(edit.Resolve(t.s, t.time, rand.Reader, edit.Choice{ID: side.id, Base: t.r.version}))
}

func (t *turn) purge() {
	t.v.purge(t.e)
	t.commitUnlessWaiting(edit.PurgeVersions(t.s, t.time, rand.Reader, t.r.version))
}

func (t *turn) purgeNow() {
	t.purge()
	t.on.forgetPurged()
}

func (t *turn) emptyTrash() {
	if t.r.trashed {
		t.v.purge(t.e)
		t.commitUnlessWaiting(edit.EmptyTrash(t.s, t.time, rand.Reader, t.r.version))
	}
}

func (t *turn) purgeHistory() {
	draft, err := edit.PurgeHistory(t.s, t.time, rand.Reader, t.r.version)
	if errors.Is(err, records.ErrUnconfirmed) {
		t.note("refused")
	} else if !t.r.trashed && len(t.r.conflicts)+len(t.r.held) == 0 {
		t.requireConfirmed()
		t.v.purgeHistory(t.e)
		t.commit(draft, err)
	} else if err == nil {
		fail("unrefused", "a purge of the history of %v", t.r)
	}
}

// requireConfirmed says that no device lacks a decision on the record, or another device's edit, of which this one knows.
// A purge of the record may have erased every trace of the earlier ones.
func (t *turn) requireConfirmed() {
	for _, e := range slices.Backward(t.on.knows.events()) {
		if e.record == t.e.record && !e.held && slices.ContainsFunc(e.writes, func(w *write) bool { return w.value == ofRecord }) {
			return
		}
		_, here := t.edits[e]
		decides := slices.Contains([]string{"accept", "discard", "untrash", "purge-history"}, e.command)
		if here && (decides || e.author != t.on.author) && !e.held && e.record == t.e.record && slices.ContainsFunc(t.devices[:], func(d *device) bool { return !d.knows[e] }) {
			fail("unrefused", "a purge of the history, while a device lacks the %s", e.command)
		}
	}
}

// held picks all of a record's held values, or at times those of one key, but none of the key without.
func (t *turn) held(without string) (ids []string, items listing, writes []*write) {
	var keys []string
	for _, i := range t.r.held {
		keys = append(keys, i.key)
	}
	if keys = distinct(keys); t.pick >= 8 && len(keys) > 0 {
		keys = keys[t.pick%len(keys):][:1]
	}
	keys = only(keys, func(key string) bool { return key != without })
	items = only(t.r.allHeld, func(i item) bool { return slices.Contains(keys, i.key) })
	for _, i := range items {
		ids = append(ids, i.id)
	}
	return ids, items, only(t.v.all, func(w *write) bool { return t.v.isHeld(w) && w.value != edited && slices.Contains(keys, w.key) })
}

// reserves returns the purged writes among some held values. A restore has spared them.
func (t *turn) reserves(held listing) []*write {
	return only(t.v.all, func(w *write) bool {
		return (t.v.erased[w] || w.neverBrought) && t.v.spared(w) && held.has(w.key, w.value)
	})
}

func (t *turn) accept() {
	for _, purge := range only(t.r.allHeld, func(i item) bool { return i.key == keyPurge }) {
		if _, err := edit.Accept(t.s, t.time, rand.Reader, purge.id); !errors.Is(err, records.ErrInvalid) {
			fail("unrefused", "accepting a purge of %v: %v", t.r, err)
		}
	}
	ids, _, writes := t.held(keyPurge) // A reserve only joins the history.
	if len(ids) == 0 {
		return
	}
	t.v.accept(t.e, writes)
	t.commit(edit.Accept(t.s, t.time, rand.Reader, ids...))
}

func (t *turn) discard() {
	if ids, items, writes := t.held(""); len(ids) > 0 {
		t.e.discards = slices.Concat(writes, t.reserves(items))
		t.commitUnlessWaiting(edit.Discard(t.s, t.time, rand.Reader, ids...))
		if t.look(t.on.store)[t.e.record] == nil { // A record that has only reserves goes with the last of them.
			t.e.discards = append(t.e.discards, only(t.v.all, func(w *write) bool {
				reserved := slices.ContainsFunc(t.v.all, func(restore *write) bool { return slices.Contains(slices.Concat(restore.spares, restore.sparesOld), w) })
				return t.v.erased[w] && t.v.spared(w) && (reserved || t.v.applied[w]) || w.key == keyPath && t.v.applied[w] && t.r.listed
			})...)
		}
	}
}

// undo takes back one of the record's last three edits.
func (t *turn) undo() {
	edits := only(t.on.knows.events(), func(e *event) bool {
		_, here := t.edits[e]
		return here && e.record == t.e.record && !e.held && e.command != "accept" && len(e.writes) > 0 && e.writes[0].key != keyPurge
	})
	if len(edits) == 0 {
		return
	}
	of := edits[len(edits)-1-t.pick%min(3, len(edits))]
	creates := func(w *write) bool { return w.by.command == "create" || w.by.command == "import" }
	creation := creates(of.writes[0])
	if creation && len(t.v.all) > len(of.writes) {
		return // What stays of a creation that others have built on is not modelled.
	}
	t.note("of %s", of.command)
	draft, err := edit.Undo(t.s, t.time, rand.Reader, t.edits[of].String())
	plain := !slices.ContainsFunc(t.v.all, func(w *write) bool { return w.value == deleted || w.key == keyPurge || w.by.held })
	switch {
	case creation:
		t.edit(keyState, deleted)
		t.commit(draft, err)
	case err == nil:
		t.commit(draft, nil)
		t.revert(of, plain)
	case plain && isContent(of.writes[0].key):
		if gone, stay, back := t.v.without(of, of.writes[0].key); len(gone) > 0 && len(stay) == 0 && len(back) > 0 && !slices.Equal(valuesOf(gone), valuesOf(back)) {
			fail("refused", "undo: %v", err)
		}
	}
}

// revert is the model's side of an undo. It is told only which side of a conflict the device shows, since an undo saves that one.
func (t *turn) revert(of *event, plain bool) {
	after := t.look(t.on.store)[t.e.record]
	if after == nil {
		after = new(shown)
	}
	values := append(listing{{key: keyPath, value: claimed(after.path)}}, after.values...)
	for _, key := range append([]string{keyPath, keyArchived}, contentKeys...) {
		gone, stay, back := t.v.without(of, key)
		if now := valuesOf(t.v.current(key)); len(gone) == 0 || len(now) == 1 && slices.Equal(now, valuesOf(slices.Concat(stay, back))) {
			continue
		}
		top := only(stay, func(w *write) bool { return w.value == strings.Join(values.of(key), "") })
		for _, w := range slices.Concat(back, top) {
			t.e.write(key, w.value, slices.Concat(gone, top)).putsBack = w
			t.note("%s=%s", key, w.value)
		}
		if len(stay)+len(back) == 0 && key == keyPath {
			if !slices.Equal(valuesOf(gone), values.of(key)) {
				t.e.write(key, claimed(after.path), gone) // Its earlier name was purged.
			}
		} else if len(stay)+len(back) == 0 {
			t.e.write(key, unset, gone)
		}
	}
	renamed := slices.ContainsFunc(t.e.writes, func(w *write) bool { return w.key == keyPath })
	if len(t.v.current(keyPath)) == 0 || !renamed && t.numbered(after) {
		t.v.set(t.e, keyPath, claimed(after.path))
	}
	if plain {
		t.v.set(t.e, keyState, edited)
	} else {
		t.v.set(t.e, keyState, unjudged)
	}
}
