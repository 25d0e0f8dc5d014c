package records

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/format"
)

// world is a random history of three devices that edit a few paths and seldom meet.
type world struct {
	devices []*device
	// cuts are sets of batches that some device had at some time.
	cuts [][]Batch
	all  []Batch
	// The first device's batches after this one are held by those who have heard.
	cut uint64
}

var (
	somePath  = rapid.SampledFrom([]string{"a", "b", "c"})
	someField = rapid.SampledFrom([]string{"password", "username"})
)

func pick[T any](t *rapid.T, from []T) (zero T) {
	if len(from) == 0 {
		return zero
	}
	return from[rapid.IntRange(0, len(from)-1).Draw(t, "pick")]
}

func newWorld(t *rapid.T) *world {
	w := &world{cut: rapid.Uint64Range(0, 12).Draw(t, "cut")}
	for i := range 3 {
		w.devices = append(w.devices, newDevice(t, byte(i+1)))
	}
	versions := map[*device]string{}
	for step := range rapid.IntRange(10, 60).Draw(t, "steps") {
		d := pick(t, w.devices)
		d.now += rapid.Int64Range(-1e6, 1e6).Draw(t, "skew")
		w.step(t, d, fmt.Sprint("v", step), versions)
		w.cuts = append(w.cuts, slices.Clone(d.batches))
	}
	end := newDevice(t, 9)
	for _, d := range w.devices {
		end.receive(d.batches...)
	}
	w.all = hold(end.batches, w.devices[0].id, w.cut)
	return w
}

func (w *world) step(t *rapid.T, d *device, value string, versions map[*device]string) {
	try := func(draft Draft, err error) bool {
		if errors.Is(err, ErrNotFound) || errors.Is(err, ErrExists) || errors.Is(err, ErrInvalid) {
			return false
		}
		d.save(draft, err)
		return true
	}
	path, field, listed := somePath.Draw(t, "path"), someField.Draw(t, "field"), pick(t, d.List(true)).Path
	switch rapid.SampledFrom([]string{
		"set", "meet", "set", "meet", "meet", "delete", "move", "purge", "hear", "accept", "discard", "resolve",
		"churn", "unset", "undelete", "archive", "restore", "undo", "open", "save", "import", "attach",
	}).Draw(t, "op") {
	case "set":
		d.set(path, field, value)
	case "meet":
		d.receive(pick(t, w.devices).batches...)
	case "churn":
		for i := range FormerDepth + 2 {
			d.set(path, field, fmt.Sprint(value, ".", i))
		}
	case "unset":
		try(d.Put(d.now, d.random, Change{Path: path, Unset: []string{field}}))
	case "delete":
		try(d.Delete(d.now, d.random, listed))
	case "undelete":
		try(d.Undelete(d.now, d.random, listed))
	case "move":
		try(d.Move(d.now, d.random, listed, path))
	case "purge":
		try(d.Purge(d.now, d.random, listed))
	case "archive":
		try(d.Archive(d.now, d.random, listed, rapid.Bool().Draw(t, "archived")))
	case "attach":
		try(d.Attach(d.now, d.random, listed, "file", must(Seal(bytes.NewReader([]byte(value)), d.random, func([]byte) error { return nil }))))
	case "import":
		d.load(Entry{Path: path, Fields: map[string]string{field: "new"}, History: []Past{{1, map[string]string{field: "old"}}}})
	case "open":
		r, _ := d.Get(listed)
		versions[d] = r.Version
	case "save":
		d.save(d.Put(d.now, d.random, Change{Path: path, Set: map[string]string{field: value}, Base: versions[d]}))
	case "hear":
		d.hold(w.devices[0], w.cut)
	case "restore":
		history, _ := d.History(listed)
		if v := pick(t, history); v.ID != "" {
			d.choose(v)
		}
	case "undo":
		try(d.Undo(d.now, d.random, pick(t, d.Log(0)).Origin.Rev.String()))
	case "resolve":
		if v := pick(t, pick(t, d.Conflicts()).Values); v.ID != "" {
			d.choose(v)
			if slices.ContainsFunc(d.Conflicts(), func(c Conflict) bool { return slices.Contains(idsOf(c.Values), v.ID) }) {
				t.Fatalf("choosing %+v left it in conflict", v)
			}
		}
	case "accept":
		d.hold(w.devices[0], w.cut)
		if v := pick(t, d.Held()); v.ID != "" {
			d.choose(v)
			equal(t, "still held", slices.Contains(idsOf(d.Held()), v.ID), false)
		}
	case "discard":
		d.hold(w.devices[0], w.cut)
		if v := pick(t, d.Held()); v.ID != "" {
			before := d.Export()
			d.discard(v)
			equal(t, "still held", slices.Contains(idsOf(d.Held()), v.ID), false)
			equal(t, "records after a discard", d.Export(), before)
		}
	}
}

func TestOrderAndDuplicatesDoNotMatter(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		want := load(t, w.all)
		mixed := rapid.Permutation(append(slices.Clone(w.all), w.all[:len(w.all)/3]...)).Draw(t, "order")
		stepwise := load(t, nil)
		for _, b := range mixed {
			stepwise.Apply(b)
		}
		for _, got := range []*State{load(t, mixed), stepwise} {
			equal(t, "view", present(t, got), present(t, want))
			equal(t, "export", got.Export(), want.Export())
			equal(t, "log", got.Log(0), want.Log(0))
			a, aChunks := got.Snapshot()
			b, bChunks := want.Snapshot()
			equal(t, "snapshot", a, b)
			equal(t, "chunks", aChunks, bChunks)
		}
	})
}

// The definition of death, applied until nothing changes, against the incremental merge.
func TestDeadWritesMatchTheDefinition(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := load(t, rapid.Permutation(newWorld(t).all).Draw(t, "order"))
		type name struct {
			id  changeID
			key string
		}
		dead := map[name]bool{}
		for before := -1; before != len(dead); {
			before = len(dead)
			for _, c := range s.changes {
				for w := range c.writes() {
					if !c.applied() && !dead[name{c.id, w.key}] {
						continue
					}
					if w.key == keyPurge {
						dead[name{c.id, w.key}] = true
					}
					for parent := range c.header().parentIDs() {
						for old := range s.changes[parent].writes() {
							if w.key == old.key || w.key == keyPurge {
								dead[name{parent, old.key}] = true
							}
						}
					}
				}
			}
		}
		for _, c := range s.changes {
			for w := range c.writes() {
				equal(t, "dead", w.dead(), dead[name{c.id, w.key}])
			}
		}
	})
}

func TestCheckpointsAndTailEqualTheWholeHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		thief := w.devices[0].id
		var bases []Base
		for range rapid.IntRange(1, 3).Draw(t, "bases") {
			// Its maker may have held more than is held in the end.
			cut := hold(pick(t, w.cuts), thief, rapid.Uint64Range(0, w.cut).Draw(t, "earlier cut"))
			base := checkpoint(t, cut)
			equal(t, "digest of a snapshot", load(t, nil, base).LiveDigest(), load(t, cut).LiveDigest())
			if rapid.Bool().Draw(t, "from an earlier checkpoint") {
				base = checkpoint(t, cut, checkpoint(t, cut[:len(cut)/2]))
			}
			base.Lifted = func(o Origin) bool { return o.Seq <= w.cut }
			bases = append(bases, base)
		}
		tail := rapid.Permutation(above(w.all, bases...)).Draw(t, "order")
		got := load(t, tail, bases...)
		equal(t, "view", present(t, got), present(t, load(t, w.all)))
		slices.Reverse(bases)
		equal(t, "history, by the order of bases", load(t, tail, bases...).Export(), got.Export())
	})
}

func TestCopiesBringBackWhatACheckpointMissed(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		w.all = hold(w.all, format.DeviceID{}, 0)
		cut := hold(pick(t, w.cuts), format.DeviceID{}, 0)
		base := checkpoint(t, cut)
		remnants := above(w.all, base)
		a, b := newDevice(t, 7), newDevice(t, 8)
		for _, d := range []*device{a, b} {
			d.State = load(t, nil, base)
			d.save(d.copies(Copying{}, remnants...), nil)
			equal(t, "records", present(t, d.State).Records, present(t, load(t, w.all)).Records)
		}
		// The second copy arrives after the first has been replaced and compacted away.
		a.save(a.Purge(a.now, a.random, paths(a.List(true))...))
		later := checkpoint(t, a.batches, base)
		equal(t, "revived", paths(load(t, b.batches, later).List(true)), []string(nil))
		equal(t, "bodies reissued again", len(load(t, nil, later).copies(Copying{}, remnants...).Bodies), 0)
	})
}

// An oracle that knows nothing of links: a value stays until a write that saw it.
func TestExactlyTheUnseenValuesSurvive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		devices := []*device{newDevice(t, 1), newDevice(t, 2), newDevice(t, 3)}
		type place struct{ path, field string }
		type put struct {
			place
			rev format.Hash
		}
		alive := map[string]put{}
		for step := range rapid.IntRange(1, 60).Draw(t, "steps") {
			d := pick(t, devices)
			if rapid.Bool().Draw(t, "meet") {
				d.receive(pick(t, devices).batches...)
			}
			at, value := place{somePath.Draw(t, "path"), someField.Draw(t, "field")}, fmt.Sprint(step)
			maps.DeleteFunc(alive, func(_ string, p put) bool { return p.place == at && d.has[p.rev] })
			d.now = rapid.Int64Range(0, 4e12).Draw(t, "clock")
			d.set(at.path, at.field, value)
			alive[value] = put{at, d.batches[len(d.batches)-1].Rev}
			equal(t, "own write", must(d.Get(at.path)).Fields[at.field], value)
		}
		meet(devices...)
		got, want := map[string]place{}, map[string]place{}
		v := present(t, devices[0].State)
		for _, r := range v.Records {
			for field, value := range r.Fields {
				got[value] = place{r.Path, field}
			}
		}
		for _, c := range v.Conflicts {
			for _, value := range c.Values {
				got[value.Value] = place{c.Path, c.Field}
			}
		}
		for value, p := range alive {
			want[value] = p.place
		}
		equal(t, "values", got, want)
	})
}
