package records

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"keystead.example/keystead/internal/proto/format"
)

// tester is what testing.T, testing.B and rapid.T share.
type tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// device stands in for the sync core: it numbers drafts and hands batches on.
type device struct {
	*State
	t       tester
	id      format.DeviceID
	seq     uint64
	now     int64
	random  *rand.ChaCha8
	batches []Batch
	has     map[format.Hash]bool
}

func newDevice(t tester, name byte) *device {
	return &device{
		State: load(t, nil), t: t, id: format.DeviceID{name}, now: 1_700_000_000_000,
		random: rand.NewChaCha8([32]byte{name}), has: map[format.Hash]bool{},
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func equal(t tester, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func load(t tester, batches []Batch, bases ...Base) *State {
	t.Helper()
	s, err := Load(bases, batches)
	if err != nil {
		t.Fatalf("Load: %v", err)
	}
	return s
}

// save applies a draft and returns the hash of its last revision.
func (d *device) save(draft Draft, err error) (edit string) {
	d.t.Helper()
	if err != nil {
		d.t.Fatalf("draft: %v", err)
	}
	for _, b := range draft.Bodies {
		if _, ok := parseBody(b.Data); !ok || len(b.Chunks) > format.MaxChunksPerEdit {
			d.t.Fatalf("drafted a bad body of %d bytes and %d chunks", len(b.Data), len(b.Chunks))
		}
		d.seq++
		rev := format.Hash(sha256.Sum256(fmt.Appendf(nil, "%d %d", d.id[0], d.seq)))
		d.receive(Batch{Origin: Origin{d.id, d.seq, rev, d.now}, Body: b.Data})
		edit = rev.String()
	}
	d.now += 1000
	return edit
}

func (d *device) receive(batches ...Batch) {
	for _, b := range batches {
		if !d.has[b.Rev] {
			d.has[b.Rev], d.batches = true, append(d.batches, b)
			d.Apply(b)
		}
	}
}

func meet(devices ...*device) {
	for _, a := range devices {
		for _, b := range devices {
			a.receive(b.batches...)
		}
	}
}

// hold returns the batches with those of one author after seq held.
func hold(batches []Batch, author format.DeviceID, seq uint64) []Batch {
	out := slices.Clone(batches)
	for i := range out {
		out[i].Held = out[i].Author == author && out[i].Seq > seq
	}
	return out
}

func (d *device) hold(author *device, seq uint64) {
	d.batches = hold(d.batches, author.id, seq)
	d.State = load(d.t, d.batches)
}

// checkpoint returns a base that covers the batches.
func checkpoint(t tester, batches []Batch, bases ...Base) Base {
	floor := map[format.DeviceID]uint64{}
	for _, b := range batches {
		floor[b.Author] = max(floor[b.Author], b.Seq)
	}
	base := Base{Saw: func(o Origin) bool {
		return o.Seq <= floor[o.Author] || slices.ContainsFunc(bases, func(b Base) bool { return b.Saw(o) })
	}}
	base.Snapshot, _ = load(t, above(batches, bases...), bases...).Snapshot()
	return base
}

func above(batches []Batch, bases ...Base) []Batch {
	return slices.DeleteFunc(slices.Clone(batches), func(b Batch) bool {
		return slices.ContainsFunc(bases, func(base Base) bool { return base.Saw(b.Origin) })
	})
}

func (d *device) compact() { d.State = load(d.t, nil, checkpoint(d.t, d.batches)) }

// compactShallow is compact as an earlier release did it.
func (d *device) compactShallow() { d.State = load(d.t, nil, shallowCheckpoint(d.t, d.batches)) }

func shallowCheckpoint(t tester, batches []Batch) Base {
	base, s := checkpoint(t, batches), load(t, batches)
	s.KeepFormerDepth()
	base.Snapshot, _ = s.Snapshot()
	return base
}

func (d *device) set(path, field, value string) string {
	d.t.Helper()
	return d.save(d.Put(d.now, d.random, Change{Path: path, Set: map[string]string{field: value}}))
}

func (d *device) remove(path string) string { return d.save(d.Delete(d.now, d.random, path)) }
func (d *device) purge(path string) string  { return d.save(d.Purge(d.now, d.random, path)) }
func (d *device) undo(edits ...string)      { d.save(d.Undo(d.now, d.random, edits...)) }
func (d *device) choose(values ...Value)    { d.save(d.Choose(d.now, d.random, idsOf(values)...)) }
func (d *device) discard(values ...Value)   { d.save(d.Discard(d.now, d.random, idsOf(values)...)) }

func (d *device) load(entries ...Entry) (string, []Outcome) {
	d.t.Helper()
	draft, outcomes, err := d.Import(d.now, d.random, entries)
	return d.save(draft, err), outcomes
}

func (d *device) want(path string, fields ...string) {
	d.t.Helper()
	want := map[string]string{}
	for pair := range slices.Chunk(fields, 2) {
		want[pair[0]] = pair[1]
	}
	r, err := d.Get(path)
	if err != nil || r.Trashed {
		d.t.Fatalf("%q: error %v, trashed %v", path, err, r.Trashed)
	}
	equal(d.t, path, r.Fields, want)
}

func (d *device) wantCounts(records, conflicts, held int) {
	d.t.Helper()
	equal(d.t, "records, conflicts, held", present(d.t, d.State).Counts, [3]int{records, conflicts, held})
}

func idsOf(values []Value) (ids []string) {
	for _, v := range values {
		ids = append(ids, v.ID)
	}
	return ids
}

func texts(values []Value) (out []string) {
	for _, v := range values {
		out = append(out, v.Value)
	}
	return out
}

func paths(list []Record) (out []string) {
	for _, r := range list {
		out = append(out, r.Path)
	}
	return out
}

// view is all that a state shows but its history.
type view struct {
	Records   []Record
	Conflicts []Conflict
	Held      []Value
	Counts    [3]int
	Digest    format.Hash
}

// present returns a state's view, having checked that its parts agree.
func present(t tester, s *State) view {
	t.Helper()
	v := view{Conflicts: s.Conflicts(), Held: s.Held(), Digest: s.LiveDigest()}
	v.Counts[0], v.Counts[1], v.Counts[2] = s.Counts()
	active := 0
	for _, all := range []bool{true, false} {
		if got, want := s.Paths(all), paths(s.List(all)); !slices.Equal(got, want) {
			t.Fatalf("Paths gives %q, and List %q", got, want)
		}
	}
	for _, listed := range s.List(true) {
		r, err := s.Get(listed.Path)
		if err != nil || r.ID != listed.ID {
			t.Fatalf("%q is listed as %s, but Get gives %s, %v", listed.Path, listed.ID, r.ID, err)
		}
		if v.Records = append(v.Records, r); !r.Trashed {
			active++
		}
	}
	equal(t, "counts", v.Counts, [3]int{active, len(v.Conflicts), len(v.Held)})
	return v
}
