// Package recordstest has what the tests of records and of the packages beside it share.
package recordstest

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// Tester is what testing.T, testing.B and rapid.T share.
type Tester interface {
	Helper()
	Fatalf(format string, args ...any)
}

// Device stands in for the sync core: it numbers drafts and hands batches on.
type Device struct {
	*records.State
	T       Tester
	ID      format.DeviceID
	Seq     uint64
	Now     int64
	Random  *rand.ChaCha8
	Batches []records.Batch
	Has     map[format.Hash]bool
}

func NewDevice(t Tester, name byte) *Device {
	return &Device{
		State: Load(t, nil), T: t, ID: format.DeviceID{name}, Now: 1_700_000_000_000,
		Random: rand.NewChaCha8([32]byte{name}), Has: map[format.Hash]bool{},
	}
}

func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func Equal(t Tester, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %+v\nwant %+v", what, got, want)
	}
}

func Load(t Tester, batches []records.Batch, bases ...records.Base) *records.State {
	t.Helper()
	s, err := records.Load(bases, batches)
	if err != nil {
		t.Fatalf("Load: %v", err)
	}
	return s
}

// Save applies a draft and returns the hash of its last revision.
func (d *Device) Save(draft records.Draft, err error) (edit string) {
	d.T.Helper()
	if err != nil {
		d.T.Fatalf("draft: %v", err)
	}
	for _, b := range draft.Bodies {
		if _, ok := codec.ParseBody(b.Data); !ok || len(b.Chunks) > format.MaxChunksPerEdit {
			d.T.Fatalf("drafted a bad body of %d bytes and %d chunks", len(b.Data), len(b.Chunks))
		}
		d.Seq++
		rev := format.Hash(sha256.Sum256(fmt.Appendf(nil, "%d %d", d.ID[0], d.Seq)))
		d.Receive(records.Batch{Origin: records.Origin{Author: d.ID, Seq: d.Seq, Rev: rev, Time: d.Now}, Body: b.Data})
		edit = rev.String()
	}
	d.Now += 1000
	return edit
}

func (d *Device) Receive(batches ...records.Batch) {
	for _, b := range batches {
		if !d.Has[b.Rev] {
			d.Has[b.Rev], d.Batches = true, append(d.Batches, b)
			d.Apply(b)
		}
	}
}

func Meet(devices ...*Device) {
	for _, a := range devices {
		for _, b := range devices {
			a.Receive(b.Batches...)
		}
	}
}

// Hold returns the batches with those of one author after seq held.
func Hold(batches []records.Batch, author format.DeviceID, seq uint64) []records.Batch {
	out := slices.Clone(batches)
	for i := range out {
		out[i].Held = out[i].Author == author && out[i].Seq > seq
	}
	return out
}

func (d *Device) Hold(author *Device, seq uint64) {
	d.Batches = Hold(d.Batches, author.ID, seq)
	d.State = Load(d.T, d.Batches)
}

// Checkpoint returns a base that covers the batches.
func Checkpoint(t Tester, batches []records.Batch, bases ...records.Base) records.Base {
	floor := map[format.DeviceID]uint64{}
	for _, b := range batches {
		floor[b.Author] = max(floor[b.Author], b.Seq)
	}
	base := records.Base{Saw: func(o records.Origin) bool {
		return o.Seq <= floor[o.Author] || slices.ContainsFunc(bases, func(b records.Base) bool { return b.Saw(o) })
	}}
	base.Snapshot, _ = Load(t, Above(batches, bases...), bases...).Snapshot()
	return base
}

func Above(batches []records.Batch, bases ...records.Base) []records.Batch {
	return slices.DeleteFunc(slices.Clone(batches), func(b records.Batch) bool {
		return slices.ContainsFunc(bases, func(base records.Base) bool { return base.Saw(b.Origin) })
	})
}

func (d *Device) Compact() { d.State = Load(d.T, nil, Checkpoint(d.T, d.Batches)) }

// CompactShallow is compact as an earlier release did it.
func (d *Device) CompactShallow() { d.State = Load(d.T, nil, ShallowCheckpoint(d.T, d.Batches)) }

func ShallowCheckpoint(t Tester, batches []records.Batch) records.Base {
	base, s := Checkpoint(t, batches), Load(t, batches)
	s.KeepFormerDepth()
	base.Snapshot, _ = s.Snapshot()
	return base
}

func (d *Device) Set(path, field, value string) string {
	d.T.Helper()
	return d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: path, Set: map[string]string{field: value}}))
}

// SetAsTwin saves fields to a record that begins with no user's name or kind, as every record of release 0.8.0 did.
// It is one record with any other that begins so at its path.
func (d *Device) SetAsTwin(path string, fields map[string]string) string {
	d.T.Helper()
	return d.Save(edit.Put(d.State, d.Now, d.Random, edit.Change{Path: path}, edit.Change{Path: path, Set: fields}))
}

func (d *Device) Remove(path string) string {
	return d.Save(edit.Delete(d.State, d.Now, d.Random, path))
}

func (d *Device) Purge(path string) string { return d.Save(edit.Purge(d.State, d.Now, d.Random, path)) }

func (d *Device) Undo(edits ...string) { d.Save(edit.Undo(d.State, d.Now, d.Random, edits...)) }

func (d *Device) Choose(values ...records.Value) {
	d.Save(edit.Choose(d.State, d.Now, d.Random, IDsOf(values)...))
}

func (d *Device) Discard(values ...records.Value) {
	d.Save(edit.Discard(d.State, d.Now, d.Random, IDsOf(values)...))
}

func (d *Device) Load(entries ...transfer.Entry) (string, []transfer.Outcome) {
	d.T.Helper()
	draft, outcomes, err := transfer.Import(d.State, d.Now, d.Random, entries)
	return d.Save(draft, err), outcomes
}

func (d *Device) Want(path string, fields ...string) {
	d.T.Helper()
	want := map[string]string{}
	for pair := range slices.Chunk(fields, 2) {
		want[pair[0]] = pair[1]
	}
	r, err := d.Get(path)
	if err != nil || r.Trashed {
		d.T.Fatalf("%q: error %v, trashed %v", path, err, r.Trashed)
	}
	Equal(d.T, path, r.Fields, want)
}

func (d *Device) WantCounts(records, conflicts, held int) {
	d.T.Helper()
	Equal(d.T, "records, conflicts, held", Present(d.T, d.State).Counts, [3]int{records, conflicts, held})
}

func IDsOf(values []records.Value) (ids []string) {
	for _, v := range values {
		ids = append(ids, v.ID)
	}
	return ids
}

func Texts(values []records.Value) (out []string) {
	for _, v := range values {
		out = append(out, v.Value)
	}
	return out
}

func Paths(list []records.Record) (out []string) {
	for _, r := range list {
		out = append(out, r.Path)
	}
	return out
}

// view is all that a state shows but its history.
type view struct {
	Records   []records.Record
	Conflicts []records.Conflict
	Held      []records.Value
	Counts    [3]int
	Digest    format.Hash
}

// Present returns a state's view, having checked that its parts agree.
func Present(t Tester, s *records.State) view {
	t.Helper()
	v := view{Conflicts: s.Conflicts(), Held: s.Held(), Digest: s.LiveDigest()}
	v.Counts[0], v.Counts[1], v.Counts[2] = s.Counts()
	active := 0
	for _, all := range []bool{true, false} {
		if got, want := s.Paths(all), Paths(s.List(all)); !slices.Equal(got, want) {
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
	Equal(t, "counts", v.Counts, [3]int{active, len(v.Conflicts), len(v.Held)})
	return v
}
