package records_test

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/vault/records"
	"keystead.example/keystead/internal/vault/records/codec"
	"keystead.example/keystead/internal/vault/records/edit"
	"keystead.example/keystead/internal/vault/records/recordstest"
	"keystead.example/keystead/internal/vault/records/transfer"
)

// busy returns a device whose history has every kind of write.
func busy(t recordstest.Tester) *recordstest.Device {
	a, b := recordstest.NewDevice(t, 1), recordstest.NewDevice(t, 2)
	a.Set("site", "password", "first")
	recordstest.Meet(a, b)
	b.Set("site", "password", "held")
	b.Purge("site")
	a.Set("site", "password", "second")
	a.Save(edit.Attach(a.State, a.Now, a.Random, "site", "f", recordstest.ChunkStore{}.Seal(a, []byte("file"))))
	a.Load(transfer.Entry{Path: "site", Archived: true, History: []transfer.Past{{Time: 1, Fields: map[string]string{"url": "x"}}}})
	a.Remove("site (2)")
	recordstest.Meet(a, b)
	a.Hold(b, 0)
	a.Discard(a.Held()[1])
	return a
}

// exercise calls everything on a state that was built from doubtful bytes.
func exercise(t *testing.T, s *records.State) {
	d := recordstest.NewDevice(t, 9)
	v := recordstest.Present(t, s)
	snapshot, _ := s.Snapshot()
	recordstest.Equal(t, "view after a checkpoint", recordstest.Present(t, recordstest.Load(t, nil, records.Base{Snapshot: snapshot})), v)
	s.Search("x")
	values := v.Held
	for _, c := range v.Conflicts {
		values = append(values, c.Values...)
	}
	for _, r := range v.Records {
		if strings.ContainsFunc(r.Path, codec.Unprintable) {
			t.Fatalf("path %q", r.Path)
		}
		values = append(values, recordstest.Must(s.History(r.Path))...)
		recordstest.Must(edit.Put(s, 0, d.Random, edit.Change{Path: "x", Set: map[string]string{"password": "x"}, Base: r.Version}))
		recordstest.Must(edit.Purge(s, 0, d.Random, r.Path))
		_, _ = edit.Undelete(s, 0, d.Random, r.Path)
	}
	for _, value := range values {
		_, _ = edit.Choose(s, 0, d.Random, value.ID)
		_, _ = edit.Discard(s, 0, d.Random, value.ID)
	}
	for _, entry := range s.Log(0) {
		_, _ = edit.Undo(s, 0, d.Random, entry.Origin.Rev.String())
	}
	_, _, _ = transfer.Import(s, 0, d.Random, transfer.Export(s))
}

func FuzzBody(f *testing.F) {
	history := busy(f).Batches
	for _, b := range history {
		f.Add(b.Body, b.Held)
	}
	f.Fuzz(func(t *testing.T, data []byte, held bool) {
		batch := records.Batch{Origin: records.Origin{Author: format.DeviceID{3}, Seq: 1}, Held: held, Body: data}
		s := recordstest.Load(t, history)
		before := s.LiveDigest()
		s.Apply(batch)
		if _, ok := codec.ParseBody(data); !ok {
			recordstest.Equal(t, "digest after a malformed body", s.LiveDigest(), before)
		}
		recordstest.Equal(t, "view, by order", recordstest.Present(t, s), recordstest.Present(t, recordstest.Load(t, append([]records.Batch{batch}, history...))))
		exercise(t, s)
		exercise(t, recordstest.Load(t, carried(recordstest.Load(t, nil), batch)))
	})
}

func carried(s *records.State, remnant records.Batch) (out []records.Batch) {
	for _, b := range recordstest.Copies(s, edit.HowToCopy{}, remnant).Bodies {
		out = append(out, records.Batch{Body: b.Data})
	}
	return out
}

func FuzzSnapshot(f *testing.F) {
	history := busy(f).Batches
	good := recordstest.Checkpoint(f, history[:3])
	f.Add(recordstest.Checkpoint(f, history).Snapshot)
	f.Add(good.Snapshot)
	a, b := recordstest.NewDevice(f, 1), recordstest.NewDevice(f, 2)
	b.Set("mail", "password", "first")
	b.Set("mail", "password", "second")
	a.HandOver(edit.HowToCopy{}, b.Bare()...)
	withTombstones, _ := a.Snapshot()
	f.Add(withTombstones)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := records.Load([]records.Base{{Snapshot: data}}, nil)
		if err != nil {
			return
		}
		exercise(t, s)
		exercise(t, recordstest.Load(t, history[3:], good, records.Base{Snapshot: data, Lifted: recordstest.Everything}))
	})
}

func TestTruncatedSnapshotIsRefused(t *testing.T) {
	snapshot, _ := busy(t).Snapshot()
	for n := range snapshot {
		if _, err := records.Load([]records.Base{{Snapshot: snapshot[:n]}}, nil); err == nil {
			t.Fatalf("accepted the first %d of %d bytes", n, len(snapshot))
		}
	}
}

// These bytes are the example in docs/spec/records.md.
func TestBytesArePinned(t *testing.T) {
	draft := recordstest.Must(edit.Put(recordstest.Load(t, nil), 1000, bytes.NewReader(make([]byte, codec.SaltSize)), edit.Change{Path: "a", Set: map[string]string{"k": "v"}}))
	recordstest.Equal(t, "body", hex.EncodeToString(draft.Bodies[0].Data), "0100000000000000000000000000000000002eaaf1c809ebb591710001d00f0004000001630800000000000003e8000002666b0176000001700161000001730165")
	s := recordstest.Load(t, []records.Batch{{Body: draft.Bodies[0].Data}})
	snapshot, _ := s.Snapshot()
	recordstest.Equal(t, "snapshot", hex.EncodeToString(snapshot), "010100010000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000e179832ddd3d4e830001aee58d1e1b2d00c84c40f8d46274699202cf543c0000002eaaf1c809ebb591710001d00f0004000001630800000000000003e8000002666b0176000001700161000001730165")
	recordstest.Equal(t, "digest", s.LiveDigest().String(), "077d61855cebad79dc32ff49903cd0970e361973b895d8db62e19033e36727d2")
}
