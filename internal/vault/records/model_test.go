package records

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"keystead.example/keystead/internal/parallel"
	"keystead.example/keystead/internal/proto/format"
)

// The model knows nothing of parents or twins. It looks at what the commands show, before and after each,
// and holds that against the guide. Every value that is typed is unique.

var modelSeeds = flag.Int("model-seeds", 100, "how many histories TestCommandsDoWhatTheGuideSays plays")

func TestCommandsDoWhatTheGuideSays(t *testing.T) {
	seeds := make([]struct{}, *modelSeeds)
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
	*device
	heard bool   // of the phone's removal
	form  *sight // what an open editor shows
	bases []Base
}

// act is one command, and the values that its author saw and replaced.
type act struct {
	by       Origin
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
		m.owners = append(m.owners, &owner{device: newDevice(m, byte(name+1))})
	}
	m.phone, m.cut = m.owners[0].id, m.Uint64N(4)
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

// sight is what the owner sees of one record: each field's values, the one that is shown first.
type sight struct {
	Record
	values map[string][]string
	past   map[string][]string // all that its history lists
}

func look(s *State) map[string]sight {
	all := map[string]sight{}
	for _, path := range s.Paths(true) {
		r := sight{must(s.Get(path)), map[string][]string{}, map[string][]string{}}
		for field, value := range r.Fields {
			r.values[field] = []string{value}
		}
		for _, v := range must(s.History(path)) {
			r.past[v.Field] = append(r.past[v.Field], v.Value)
			if !v.Replaced && !v.Unset && v.Field[0] != '@' && !slices.Contains(r.values[v.Field], v.Value) {
				r.values[v.Field] = append(r.values[v.Field], v.Value)
			}
		}
		all[path] = r
	}
	return all
}

func (r sight) all() (values []string) {
	return slices.Concat(slices.Collect(maps.Values(r.values))...)
}

func (r sight) String() string {
	values := map[string][]string{}
	for field, of := range r.values {
		values[field] = slices.Sorted(slices.Values(of))
	}
	return fmt.Sprint(values, slices.Sorted(maps.Values(r.Fields)), map[bool]string{true: " archived"}[r.Archived], map[bool]string{true: " trashed"}[r.Trashed])
}

func currentValues(s *State) map[string]bool {
	values := map[string]bool{}
	for _, r := range look(s) {
		for _, v := range r.all() {
			values[v] = true
		}
	}
	return values
}

// currentOrHeld adds the values that a restore has saved from a purge, which are held whoever wrote them.
func currentOrHeld(s *State) map[string]bool {
	values := currentValues(s)
	maps.Copy(values, strandedValues(s))
	return values
}

func strandedValues(s *State) map[string]bool {
	values := map[string]bool{}
	for r := range s.allShown() {
		for _, w := range r.stranded(r.heads(nil)) {
			values[w.value] = true
		}
	}
	return values
}

func claimed(path string) string { before, _, _ := strings.Cut(path, "~"); return before }

// do saves a draft, unless the command is refused, and notes what it replaces.
func (m *model) do(o *owner, value string, replaced []string, draft Draft, err error) (edit string) {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists) || errors.Is(err, ErrInvalid) || err == nil && draft.Bodies == nil {
		m.say("  refused: %v", err)
		return ""
	}
	edit = o.save(draft, err)
	m.writes[cmp.Or(value, edit)] = act{o.batches[len(o.batches)-1].Origin, value != "", replaced}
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
	o.batches = hold(o.batches, m.phone, seq)
	o.State = load(m, above(o.batches, o.bases...), o.bases...)
}

func (m *model) step() {
	i := m.IntN(len(m.owners))
	o := m.owners[i]
	o.now += m.Int64N(20_000) - 5000
	m.say("device %d, showing %v, holding %v:", i, look(o.State), texts(o.Held()))
	switch n := m.IntN(21); {
	case n < 5:
		from := m.IntN(len(m.owners))
		o.heard = o.heard || i != 0 && m.IntN(3) == 0
		m.say("  syncs from %d; heard: %v", from, o.heard)
		o.receive(m.owners[from].batches...)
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
func (m *model) edit(o *owner) (edit string) {
	before := look(o.State)
	path, field, value := m.path(), m.field(), m.value()
	listed := oneOf(m, o.Paths(true)...)
	do := func(replaced []string) func(Draft, error) {
		return func(draft Draft, err error) {
			edit = m.do(o, value, replaced, draft, err)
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
	old := before[path].past[field]
	if before[path].Trashed {
		old = nil
	}
	m.say("  %s; path %s, field %s, value %s, listed %s", command, path, field, value, listed)
	switch command {
	case "set":
		do(old)(o.Put(o.now, o.random, Change{Path: path, Set: map[string]string{field: value}}))
		got := look(o.State)[path]
		equal(m, "get after set", []any{got.Trashed, got.Fields[field]}, []any{false, value})
	case "unset":
		do(old)(o.Put(o.now, o.random, Change{Path: path, Unset: []string{field}}))
	case "rm":
		do(nil)(o.Delete(o.now, o.random, listed))
	case "restore":
		do(nil)(o.Undelete(o.now, o.random, listed))
	case "mv":
		do(nil)(o.Move(o.now, o.random, listed, claimed(path)))
	case "archive":
		do(nil)(o.Archive(o.now, o.random, listed, !before[listed].Archived))
	case "resolve":
		c := oneOf(m, o.Conflicts()...)
		v := oneOf(m, c.Values...)
		m.say("  keeps %s of %s: %s", c.Field, c.Path, v.Value)
		do(before[c.Path].past[c.Field])(o.Resolve(o.now, o.random, Choice{v.ID, c.Version}))
	case "earlier":
		history, _ := o.History(listed)
		v := oneOf(m, history...)
		m.say("  takes %s: %s", v.Field, v.Value)
		do(before[listed].past[v.Field])(o.Choose(o.now, o.random, v.ID))
	}
	return edit
}

func (m *model) checkOnlyReplaces(o *owner, before map[string]sight, replaced []string) {
	after := currentValues(o.State)
	for _, r := range before {
		for _, v := range r.all() {
			if !after[v] && !slices.Contains(replaced, v) {
				m.Fatalf("%s of %s is gone, and the owner did not replace it: %v", v, r.Path, look(o.State))
			}
		}
	}
}

func (m *model) purge(o *owner) {
	before, path := look(o.State), oneOf(m, o.Paths(true)...)
	m.say("  purges %s", path)
	seen := before[path].all()
	for _, v := range o.Held() {
		if v.Path == path {
			seen = append(seen, v.Value)
		}
	}
	history, _ := o.History(path)
	others := func() (all []string) {
		for _, r := range look(o.State) {
			if r.ID != before[path].ID {
				all = append(all, fmt.Sprint(claimed(r.Path), r, texts(must(o.History(r.Path)))))
			}
		}
		return slices.Sorted(slices.Values(all))
	}
	want := others()
	draft, err := o.PurgeVersions(o.now, o.random, before[path].Version)
	m.do(o, "", append(seen, texts(history)...), draft, err)
	equal(m, "other records after a purge", others(), want)
	equal(m, "records after a purge", len(o.Paths(true)), len(want))
}

func (m *model) someHeld(o *owner) (some []Value, all bool) {
	all = m.IntN(2) == 0
	some = slices.DeleteFunc(o.Held(), func(Value) bool { return !all && m.IntN(2) == 0 })
	return some, all
}

func (m *model) discard(o *owner) {
	some, _ := m.someHeld(o)
	m.say("  discards %v", texts(some))
	before, held := o.Export(), o.Held()
	draft, err := o.Discard(o.now, o.random, idsOf(some)...)
	m.settled = m.do(o, "", nil, draft, err) != "" || m.settled
	equal(m, "records after a discard", o.Export(), before)
	left := slices.DeleteFunc(held, func(v Value) bool { return slices.Contains(idsOf(some), v.ID) })
	// A held removal is not listed once there is nothing for it to remove.
	idle := func(v Value) bool {
		valued := func(o Value) bool { return o.Path == v.Path && o.Field == v.Field && !o.Unset }
		_, shown := look(o.State)[v.Path].Fields[v.Field]
		return v.Unset && v.Field[0] != '@' && !shown && slices.ContainsFunc(some, valued) && !slices.ContainsFunc(left, valued)
	}
	equal(m, "held after a discard", slices.Sorted(slices.Values(idsOf(o.Held()))), slices.Sorted(slices.Values(idsOf(slices.DeleteFunc(slices.Clone(left), idle)))))
}

// seenBy returns the values that the authors of some writes replaced, directly or not.
func (m *model) seenBy(pass func(Origin) bool) map[string]bool {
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
	m.say("  accepts %v", texts(some))
	before := look(o.State)
	// The phone may have replaced a value by way of an earlier edit.
	var last uint64
	for _, v := range some {
		last = max(last, v.Origin.Seq)
	}
	seen := slices.Collect(maps.Keys(m.seenBy(func(by Origin) bool { return by.Author == m.phone && by.Seq <= last })))
	synced := currentOrHeld(load(m, hold(o.batches, format.DeviceID{}, 0)))
	// A purge has erased what would show that a held edit replaced one of these, so accepting both keeps both.
	maps.Copy(synced, strandedValues(o.State))
	draft, err := o.Accept(o.now, o.random, idsOf(some)...)
	if m.do(o, "", seen, draft, err) == "" {
		return
	}
	m.checkOnlyReplaces(o, before, seen)
	if all && !m.settled {
		equal(m, "values after accepting everything, and after syncing", currentOrHeld(o.State), synced)
	}
	for _, v := range o.Held() {
		equal(m, "still held", slices.Contains(idsOf(some), v.ID), false)
	}
	m.settled = true
}

func (m *model) open(o *owner) {
	if r, ok := look(o.State)[m.path()]; ok && !r.Trashed {
		m.say("  opens %s", r.Path)
		o.form = &r
	}
}

func (m *model) saveForm(o *owner) {
	form := sight{Record: Record{Path: m.path(), Version: NoRecord}}
	if o.form != nil {
		form, o.form = *o.form, nil
	}
	before, field, value := look(o.State), m.field(), m.value()
	m.say("  saves the form of %s with %s=%s", form.Path, field, value)
	draft, err := o.Put(o.now, o.random, Change{Path: form.Path, Set: map[string]string{field: value}, Base: form.Version})
	m.do(o, value, form.past[field], draft, err)
	m.checkOnlyReplaces(o, before, slices.Collect(maps.Keys(m.seenBy(func(by Origin) bool { return by == m.writes[value].by }))))
	equal(m, "it is saved", currentValues(o.State)[value], true)
}

func (m *model) importEntry(o *owner) {
	entry := Entry{Path: m.path(), Fields: map[string]string{"password": m.value()}, Trashed: m.IntN(4) == 0}
	m.say("  imports %v", entry)
	draft, _, err := o.Import(o.now, o.random, []Entry{entry})
	m.do(o, entry.Fields["password"], nil, draft, err)
}

// checkpoint has a device forget, once it knows which edits are held.
func (m *model) checkpoint(o *owner) {
	if o.heard {
		m.say("  writes a checkpoint")
		before := present(m, o.State)
		o.bases = []Base{checkpoint(m, o.batches, o.bases...)}
		m.reload(o)
		equal(m, "view after a checkpoint", present(m, o.State), before)
	}
}

// checkWarnings requires that a read says so if any other value is current or held for its path and field.
func (m *model) checkWarnings(o *owner) {
	all := look(o.State)
	for path, r := range all {
		if r.Trashed {
			continue
		}
		for field, values := range r.values {
			if len(values) > 1 && !slices.Contains(r.Conflicts, field) {
				m.Fatalf("%s of %s has the values %v, and no conflict", field, path, values)
			}
		}
		for other, rival := range all {
			if other != path && !rival.Trashed && claimed(other) == claimed(path) && !slices.Contains(r.Rivals, other) {
				m.Fatalf("%s does not warn of %s", path, other)
			}
		}
		for _, v := range o.Held() {
			if claimed(v.Path) == claimed(path) && !slices.Contains(r.Held, v.Field) {
				m.Fatalf("%s does not warn of the held %s", path, v.Value)
			}
		}
	}
}

// finish syncs all, and requires that each value which applies is current, unless somebody saw it and replaced it.
func (m *model) finish() {
	for _, o := range m.owners {
		for _, from := range m.owners {
			o.receive(from.batches...)
		}
		o.heard = true
		m.reload(o)
	}
	applies := func(by Origin) bool { return by.Author != m.phone || by.Seq <= m.cut }
	replaced, current := m.seenBy(applies), currentValues(m.owners[0].State)
	for value, w := range m.writes {
		if w.typed && applies(w.by) && !current[value] && !replaced[value] {
			m.Fatalf("%s is gone, and nobody who saw it replaced it: %v", value, look(m.owners[0].State))
		}
	}
	for _, o := range m.owners[1:] {
		equal(m, "view", present(m, o.State), present(m, m.owners[0].State))
	}
}
