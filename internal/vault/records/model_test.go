package records_test

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// The model knows nothing of parents or twins. It looks at what the commands show, before and after each,
// and holds that against the guide. Every value that is typed is unique.

func TestCommandsDoWhatTheGuideSays(t *testing.T) {
	testrun.Long(t)
	seeds := make([]struct{}, *recordstest.ModelSeeds)
	parallel.Share(seeds, len(seeds), func(share iter.Seq2[int, struct{}]) {
		for seed := range share {
			if failure := shortestFailure(uint64(seed)); failure != "" {
				t.Errorf("seed %d: %s", seed, failure)
			}
		}
	})
}

// shortestFailure plays a history. Each step has its own random numbers, so those that do not matter can be left out.
func shortestFailure(seed uint64) broken {
	steps := make([]uint64, 60)
	for i := range steps {
		steps[i] = uint64(i + 1)
	}
	failure := play(seed, steps)
	for i := len(steps) - 1; i >= 0 && failure != ""; i-- {
		fewer := slices.Delete(slices.Clone(steps), i, i+1)
		if shorter := play(seed, fewer); shorter != "" {
			steps, failure = fewer, shorter
		}
	}
	return failure
}

// broken carries a failure out of a history.
type broken string

// play returns how a history went wrong, or "".
func play(seed uint64, steps []uint64) (failure broken) {
	defer func() {
		if r := recover(); r != nil {
			var ok bool
			if failure, ok = r.(broken); !ok {
				panic(r)
			}
		}
	}()
	m := newModel(seed)
	for _, step := range steps {
		m.Rand = rand.New(rand.NewPCG(seed, step))
		m.step()
	}
	m.finish()
	return ""
}

// owner is a device, and what the model remembers of it.
type owner struct {
	*recordstest.Device
	heard bool               // of the phone's removal
	form  *recordstest.Sight // what an open editor shows
	bases []records.Base
}

// act is one command, and the values that its author saw and replaced.
type act struct {
	by       records.Origin
	typed    bool // it saved a new value, by which it is known
	replaced []string
}

type model struct {
	*rand.Rand
	story  []string
	owners []*owner
	phone  format.DeviceID
	cut    uint64 // the phone's later edits are held
	writes map[string]act
	// settled says that some held value has been accepted or discarded.
	settled bool
}

func newModel(seed uint64) *model {
	m := &model{Rand: rand.New(rand.NewPCG(seed, 0)), writes: map[string]act{}}
	for _, name := range m.Perm(20)[:3] {
		m.owners = append(m.owners, &owner{Device: recordstest.NewDevice(m, byte(name+1))})
	}
	m.phone, m.cut = m.owners[0].ID, m.Uint64N(4)
	return m
}

func (m *model) Helper() {}

func (m *model) Fatalf(format string, args ...any) {
	panic(broken(fmt.Sprintf(format, args...) + "\n" + strings.Join(m.story, "\n")))
}

func oneOf[T any](m *model, from ...T) (zero T) {
	if len(from) == 0 {
		return zero
	}
	return from[m.IntN(len(from))]
}

// do saves a draft, unless the command is refused, and notes what it replaces.
func (m *model) do(o *owner, value string, replaced []string, draft records.Draft, err error) (edit string) {
	if errors.Is(err, records.ErrNotFound) || errors.Is(err, records.ErrExists) || errors.Is(err, records.ErrInvalid) || err == nil && draft.Bodies == nil {
		m.say("  refused: %v", err)
		return ""
	}
	edit = o.Save(draft, err)
	m.writes[cmp.Or(value, edit)] = act{by: o.Batches[len(o.Batches)-1].Origin, typed: value != "", replaced: replaced}
	return edit
}

func (m *model) say(format string, args ...any) {
	m.story = append(m.story, fmt.Sprintf(format, args...))
}

func (m *model) reload(o *owner) {
	seq := ^uint64(0)
	if o.heard {
		seq = m.cut
	}
	o.Batches = recordstest.Hold(o.Batches, m.phone, seq)
	o.State = recordstest.Load(m, recordstest.Above(o.Batches, o.bases...), o.bases...)
}

func (m *model) step() {
	i := m.IntN(len(m.owners))
	o := m.owners[i]
	o.Now += m.Int64N(20_000) - 5000
	m.say("device %d, showing %v, holding %v:", i, recordstest.Look(o.State), recordstest.Texts(o.Held()))
	switch n := m.IntN(21); {
	case n < 5:
		from := m.IntN(len(m.owners))
		o.heard = o.heard || i != 0 && m.IntN(3) == 0
		m.say("  syncs from %d; heard: %v", from, o.heard)
		o.Receive(m.owners[from].Batches...)
		m.reload(o)
	case n < 12:
		m.edit(o)
	case n < 15:
		oneOf(m, m.editAndUndo, m.undoEarlier)(o)
	default:
		oneOf(m, m.purge, m.discard, m.accept, m.open, m.saveForm, m.importEntry, m.checkpoint)(o)
	}
	m.checkWarnings(o)
}

func (m *model) value() string { return fmt.Sprint("v", len(m.story)) }
func (m *model) path() string  { return oneOf(m, "a", "a", "b", "c") }
func (m *model) field() string { return oneOf(m, "password", "password", "url") }

// edit runs one of the commands that undo reverts.
func (m *model) edit(o *owner) (made string) {
	before := recordstest.Look(o.State)
	path, field, value := m.path(), m.field(), m.value()
	listed := oneOf(m, o.Paths(true)...)
	do := func(replaced []string) func(records.Draft, error) {
		return func(draft records.Draft, err error) {
			made = m.do(o, value, replaced, draft, err)
			m.checkOnlyReplaces(o, before, replaced)
		}
	}
	command := oneOf(m, "set", "set", "set", "set", "unset", "rm", "restore", "mv", "archive", "resolve", "earlier")
	if r := before[listed]; listed != "" && !r.Trashed && m.IntN(3) == 0 {
		path = listed
	}
	if command != "set" {
		value = ""
	}
	old := before[path].Past[field]
	if before[path].Trashed {
		old = nil
	}
	m.say("  %s; path %s, field %s, value %s, listed %s", command, path, field, value, listed)
	switch command {
	case "set":
		do(old)(edit.Put(o.State, o.Now, o.Random, edit.Change{Path: path, Set: map[string]string{field: value}}))
		got := recordstest.Look(o.State)[path]
		recordstest.Equal(m, "get after set", []any{got.Trashed, got.Fields[field]}, []any{false, value})
	case "unset":
		do(old)(edit.Put(o.State, o.Now, o.Random, edit.Change{Path: path, Unset: []string{field}}))
	case "rm":
		do(nil)(edit.Delete(o.State, o.Now, o.Random, listed))
	case "restore":
		do(nil)(edit.Undelete(o.State, o.Now, o.Random, listed))
	case "mv":
		do(nil)(edit.Move(o.State, o.Now, o.Random, listed, recordstest.Claimed(path)))
	case "archive":
		do(nil)(edit.Archive(o.State, o.Now, o.Random, listed, !before[listed].Archived))
	case "resolve":
		c := oneOf(m, o.Conflicts()...)
		v := oneOf(m, c.Values...)
		m.say("  keeps %s of %s: %s", c.Field, c.Path, v.Value)
		do(before[c.Path].Past[c.Field])(edit.Resolve(o.State, o.Now, o.Random, edit.Choice{ID: v.ID, Base: c.Version}))
	case "earlier":
		history, _ := o.History(listed)
		v := oneOf(m, history...)
		m.say("  takes %s: %s", v.Field, v.Value)
		do(before[listed].Past[v.Field])(edit.Choose(o.State, o.Now, o.Random, v.ID))
	}
	return made
}

func (m *model) checkOnlyReplaces(o *owner, before map[string]recordstest.Sight, replaced []string) {
	after := recordstest.CurrentValues(o.State)
	for _, r := range before {
		for _, v := range r.All() {
			if !after[v] && !slices.Contains(replaced, v) {
				m.Fatalf("%s of %s is gone, and the owner did not replace it: %v", v, r.Path, recordstest.Look(o.State))
			}
		}
	}
}

func (m *model) purge(o *owner) {
	before, path := recordstest.Look(o.State), oneOf(m, o.Paths(true)...)
	m.say("  purges %s", path)
	seen := before[path].All()
	for _, v := range o.Held() {
		if v.Path == path {
			seen = append(seen, v.Value)
		}
	}
	history, _ := o.History(path)
	others := func() (all []string) {
		for _, r := range recordstest.Look(o.State) {
			if r.ID != before[path].ID {
				all = append(all, fmt.Sprint(recordstest.Claimed(r.Path), r, recordstest.Texts(recordstest.Must(o.History(r.Path)))))
			}
		}
		return slices.Sorted(slices.Values(all))
	}
	want := others()
	draft, err := edit.PurgeVersions(o.State, o.Now, o.Random, before[path].Version)
	m.do(o, "", append(seen, recordstest.Texts(history)...), draft, err)
	recordstest.Equal(m, "other records after a purge", others(), want)
	recordstest.Equal(m, "records after a purge", len(o.Paths(true)), len(want))
}

func (m *model) someHeld(o *owner) (some []records.Value, all bool) {
	all = m.IntN(2) == 0
	some = slices.DeleteFunc(o.Held(), func(records.Value) bool { return !all && m.IntN(2) == 0 })
	return some, all
}

func (m *model) discard(o *owner) {
	some, _ := m.someHeld(o)
	m.say("  discards %v", recordstest.Texts(some))
	before, held := transfer.Export(o.State), o.Held()
	draft, err := edit.Discard(o.State, o.Now, o.Random, recordstest.IDsOf(some)...)
	m.settled = m.do(o, "", nil, draft, err) != "" || m.settled
	recordstest.Equal(m, "records after a discard", transfer.Export(o.State), before)
	left := slices.DeleteFunc(held, func(v records.Value) bool { return slices.Contains(recordstest.IDsOf(some), v.ID) })
	// A held removal is not listed once there is nothing for it to remove.
	idle := func(v records.Value) bool {
		valued := func(o records.Value) bool { return o.Path == v.Path && o.Field == v.Field && !o.Unset }
		_, shown := recordstest.Look(o.State)[v.Path].Fields[v.Field]
		return v.Unset && v.Field[0] != '@' && !shown && slices.ContainsFunc(some, valued) && !slices.ContainsFunc(left, valued)
	}
	recordstest.Equal(m, "held after a discard", slices.Sorted(slices.Values(recordstest.IDsOf(o.Held()))), slices.Sorted(slices.Values(recordstest.IDsOf(slices.DeleteFunc(slices.Clone(left), idle)))))
}

// seenBy returns the values that the authors of some writes replaced, directly or not.
func (m *model) seenBy(pass func(records.Origin) bool) map[string]bool {
	seen := map[string]bool{}
	var todo []string
	for _, w := range m.writes {
		if pass(w.by) {
			todo = append(todo, w.replaced...)
		}
	}
	for ; len(todo) > 0; todo = todo[1:] {
		if !seen[todo[0]] {
			seen[todo[0]], todo = true, append(todo, m.writes[todo[0]].replaced...)
		}
	}
	return seen
}

func (m *model) accept(o *owner) {
	some, all := m.someHeld(o)
	all = all && !slices.ContainsFunc(some, recordstest.IsPurge)
	some = slices.DeleteFunc(some, recordstest.IsPurge)
	m.say("  accepts %v", recordstest.Texts(some))
	before := recordstest.Look(o.State)
	// The phone may have replaced a value by way of an earlier edit.
	var last uint64
	for _, v := range some {
		last = max(last, v.Origin.Seq)
	}
	seen := slices.Collect(maps.Keys(m.seenBy(func(by records.Origin) bool { return by.Author == m.phone && by.Seq <= last })))
	synced := recordstest.CurrentValues(recordstest.Load(m, recordstest.Hold(o.Batches, format.DeviceID{}, 0)))
	draft, err := edit.Accept(o.State, o.Now, o.Random, recordstest.IDsOf(some)...)
	if m.do(o, "", seen, draft, err) == "" {
		return
	}
	m.checkOnlyReplaces(o, before, seen)
	if all && !m.settled {
		recordstest.Equal(m, "values after accepting everything, and after syncing", recordstest.CurrentValues(o.State), synced)
	}
	for _, v := range o.Held() {
		recordstest.Equal(m, "still held", slices.Contains(recordstest.IDsOf(some), v.ID), false)
	}
	m.settled = true
}

func (m *model) open(o *owner) {
	if r, ok := recordstest.Look(o.State)[m.path()]; ok && !r.Trashed {
		m.say("  opens %s", r.Path)
		o.form = &r
	}
}

func (m *model) saveForm(o *owner) {
	form := recordstest.Sight{Record: records.Record{Path: m.path(), Version: edit.NoRecord}}
	if o.form != nil {
		form, o.form = *o.form, nil
	}
	before, field, value := recordstest.Look(o.State), m.field(), m.value()
	m.say("  saves the form of %s with %s=%s", form.Path, field, value)
	draft, err := edit.Put(o.State, o.Now, o.Random, edit.Change{Path: form.Path, Set: map[string]string{field: value}, Base: form.Version})
	m.do(o, value, form.Past[field], draft, err)
	m.checkOnlyReplaces(o, before, slices.Collect(maps.Keys(m.seenBy(func(by records.Origin) bool { return by == m.writes[value].by }))))
	recordstest.Equal(m, "it is saved", recordstest.CurrentValues(o.State)[value], true)
}

func (m *model) importEntry(o *owner) {
	entry := transfer.Entry{Path: m.path(), Fields: map[string]string{"password": m.value()}, Trashed: m.IntN(4) == 0}
	m.say("  imports %v", entry)
	draft, _, err := transfer.Import(o.State, o.Now, o.Random, []transfer.Entry{entry})
	m.do(o, entry.Fields["password"], nil, draft, err)
}

// checkpoint has a device forget, once it knows which edits are held.
func (m *model) checkpoint(o *owner) {
	if o.heard {
		m.say("  writes a checkpoint")
		before := recordstest.Present(m, o.State)
		o.bases = []records.Base{recordstest.Checkpoint(m, o.Batches, o.bases...)}
		m.reload(o)
		recordstest.Equal(m, "view after a checkpoint", recordstest.Present(m, o.State), before)
	}
}

// checkWarnings requires that a read says so if any other value is current or held for its path and field.
func (m *model) checkWarnings(o *owner) {
	all := recordstest.Look(o.State)
	for path, r := range all {
		if r.Trashed {
			continue
		}
		for field, values := range r.Values {
			if len(values) > 1 && !slices.Contains(r.Conflicts, field) {
				m.Fatalf("%s of %s has the values %v, and no conflict", field, path, values)
			}
		}
		for other, rival := range all {
			if other != path && !rival.Trashed && recordstest.Claimed(other) == recordstest.Claimed(path) && !slices.Contains(r.Rivals, other) {
				m.Fatalf("%s does not warn of %s", path, other)
			}
		}
		for _, v := range o.Held() {
			if recordstest.Claimed(v.Path) == recordstest.Claimed(path) && !slices.Contains(r.Held, v.Field) {
				m.Fatalf("%s does not warn of the held %s", path, v.Value)
			}
		}
	}
}

// finish syncs all, and requires that each value which applies is current, unless somebody saw it and replaced it.
func (m *model) finish() {
	for _, o := range m.owners {
		for _, from := range m.owners {
			o.Receive(from.Batches...)
		}
		o.heard = true
		m.reload(o)
	}
	applies := func(by records.Origin) bool { return by.Author != m.phone || by.Seq <= m.cut }
	replaced, current := m.seenBy(applies), recordstest.CurrentValues(m.owners[0].State)
	for value, w := range m.writes {
		if w.typed && applies(w.by) && !current[value] && !replaced[value] {
			m.Fatalf("%s is gone, and nobody who saw it replaced it: %v", value, recordstest.Look(m.owners[0].State))
		}
	}
	for _, o := range m.owners[1:] {
		recordstest.Equal(m, "view", recordstest.Present(m, o.State), recordstest.Present(m, m.owners[0].State))
	}
}
