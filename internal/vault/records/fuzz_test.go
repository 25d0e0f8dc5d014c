package records

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"keystead.example/keystead/internal/proto/format"
)

func everything(Origin) bool { return true }

// busy returns a device whose history has every kind of write.
func busy(t tester) *device {
	a, b := newDevice(t, 1), newDevice(t, 2)
	a.set("site", "password", "first")
	meet(a, b)
	b.set("site", "password", "held")
	b.purge("site")
	a.set("site", "password", "second")
	a.save(a.Attach(a.now, a.random, "site", "f", chunkStore{}.seal(a, []byte("file"))))
	a.load(Entry{Path: "site", Archived: true, History: []Past{{1, map[string]string{"url": "x"}}}})
	a.remove("site (2)")
	meet(a, b)
	a.hold(b, 0)
	a.discard(a.Held()[1])
	return a
}

// exercise calls everything on a state that was built from doubtful bytes.
func exercise(t *testing.T, s *State) {
	d := newDevice(t, 9)
	v := present(t, s)
	snapshot, _ := s.Snapshot()
	equal(t, "view after a checkpoint", present(t, load(t, nil, Base{Snapshot: snapshot})), v)
	s.Search("x")
	values := v.Held
	for _, c := range v.Conflicts {
		values = append(values, c.Values...)
	}
	for _, r := range v.Records {
		if strings.ContainsFunc(r.Path, unprintable) {
			t.Fatalf("path %q", r.Path)
		}
		values = append(values, must(s.History(r.Path))...)
		must(s.Put(0, d.random, Change{Path: "x", Set: map[string]string{"password": "x"}, Base: r.Version}))
		must(s.Purge(0, d.random, r.Path))
		_, _ = s.Undelete(0, d.random, r.Path)
	}
	for _, value := range values {
		_, _ = s.Choose(0, d.random, value.ID)
		_, _ = s.Discard(0, d.random, value.ID)
	}
	for _, entry := range s.Log(0) {
		_, _ = s.Undo(0, d.random, entry.Origin.Rev.String())
	}
	_, _, _ = s.Import(0, d.random, s.Export())
}

func FuzzBody(f *testing.F) {
	history := busy(f).batches
	for _, b := range history {
		f.Add(b.Body, b.Held)
	}
	f.Fuzz(func(t *testing.T, data []byte, held bool) {
		batch := Batch{Origin: Origin{Author: format.DeviceID{3}, Seq: 1}, Held: held, Body: data}
		s := load(t, history)
		before := s.LiveDigest()
		s.Apply(batch)
		if _, ok := parseBody(data); !ok {
			equal(t, "digest after a malformed body", s.LiveDigest(), before)
		}
		equal(t, "view, by order", present(t, s), present(t, load(t, append([]Batch{batch}, history...))))
		exercise(t, s)
		exercise(t, load(t, load(t, nil).carried(batch)))
	})
}

func (s *State) carried(remnant Batch) (out []Batch) {
	for _, b := range s.copies(Copying{}, remnant).Bodies {
		out = append(out, Batch{Body: b.Data})
	}
	return out
}

func FuzzSnapshot(f *testing.F) {
	history := busy(f).batches
	good := checkpoint(f, history[:3])
	f.Add(checkpoint(f, history).Snapshot)
	f.Add(good.Snapshot)
	a, b := newDevice(f, 1), newDevice(f, 2)
	b.set("mail", "password", "first")
	b.set("mail", "password", "second")
	a.handOver(Copying{}, b.Bare()...)
	withTombstones, _ := a.Snapshot()
	f.Add(withTombstones)
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Load([]Base{{Snapshot: data}}, nil)
		if err != nil {
			return
		}
		exercise(t, s)
		exercise(t, load(t, history[3:], good, Base{Snapshot: data, Lifted: everything}))
	})
}

func TestTruncatedSnapshotIsRefused(t *testing.T) {
	snapshot, _ := busy(t).Snapshot()
	for n := range snapshot {
		if _, err := Load([]Base{{Snapshot: snapshot[:n]}}, nil); err == nil {
			t.Fatalf("accepted the first %d of %d bytes", n, len(snapshot))
		}
	}
}

// These bytes are the example in docs/records.md.
func TestBytesArePinned(t *testing.T) {
	draft := must(load(t, nil).Put(1000, bytes.NewReader(make([]byte, saltSize)), Change{Path: "a", Set: map[string]string{"k": "v"}}))
	equal(t, "body", hex.EncodeToString(draft.Bodies[0].Data), "0100000000000000000000000000000000002eaaf1c809ebb591710001d00f0004000001630800000000000003e8000002666b0176000001700161000001730165")
	s := load(t, []Batch{{Body: draft.Bodies[0].Data}})
	snapshot, _ := s.Snapshot()
	equal(t, "snapshot", hex.EncodeToString(snapshot), "010100010000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000e179832ddd3d4e830001aee58d1e1b2d00c84c40f8d46274699202cf543c0000002eaaf1c809ebb591710001d00f0004000001630800000000000003e8000002666b0176000001700161000001730165")
	equal(t, "digest", s.LiveDigest().String(), "077d61855cebad79dc32ff49903cd0970e361973b895d8db62e19033e36727d2")
}
