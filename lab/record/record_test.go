package record

import (
	"bytes"
	"reflect"
	"sync"
	"testing"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

// fill gives v arbitrary contents, from few enough values that they repeat.
func fill(t *rapid.T, v reflect.Value) {
	switch v.Interface().(type) {
	case time.Duration:
		v.SetInt(rapid.Int64Range(-1e6, 1e9).Draw(t, "ms") * int64(time.Millisecond))
		return
	case Print:
		v.Set(reflect.ValueOf(Print{7: rapid.Byte().Draw(t, "print")}))
		return
	case Hash:
		v.Set(reflect.ValueOf(Digest([]byte{rapid.ByteMax(3).Draw(t, "hash")})))
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for i := range v.NumField() {
			fill(t, v.Field(i))
		}
	case reflect.Slice:
		for range rapid.IntRange(0, 3).Draw(t, "len") {
			v.Set(reflect.Append(v, reflect.Zero(v.Type().Elem())))
			fill(t, v.Index(v.Len()-1))
		}
	case reflect.String:
		v.SetString(rapid.StringN(0, 2, -1).Draw(t, "text"))
	case reflect.Bool:
		v.SetBool(rapid.Bool().Draw(t, "flag"))
	case reflect.Int:
		v.SetInt(rapid.Int64().Draw(t, "int"))
	case reflect.Int32:
		v.SetInt(rapid.Int64Range(-2, 2).Draw(t, "node"))
	default:
		v.SetUint(rapid.Uint64Max(2).Draw(t, "small"))
	}
}

var anyEvents = rapid.SliceOf(rapid.Custom(func(t *rapid.T) Event {
	e := Event{Body: blanks[rapid.IntRange(int(tagRun), len(blanks)-1).Draw(t, "tag")]()}
	fill(t, reflect.ValueOf(&e.At).Elem())
	fill(t, reflect.ValueOf(&e.Node).Elem())
	fill(t, reflect.ValueOf(e.Body).Elem())
	return e
}))

type fataler interface{ Fatal(...any) }

// write returns a closed file, and its length after each event was flushed.
func write(t fataler, events []Event) (data []byte, flushed []int) {
	var buf bytes.Buffer
	w, err := NewWriter(&buf, 7)
	if err != nil {
		t.Fatal(err)
	}
	for _, e := range events {
		w.Append(e.At, e.Node, e.Body)
		if err := w.Flush(); err != nil {
			t.Fatal(err)
		}
		flushed = append(flushed, buf.Len())
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return buf.Bytes(), flushed
}

func same(a, b []Event) bool { return len(a)+len(b) == 0 || reflect.DeepEqual(a, b) }

func TestEveryFieldOfEveryEventSurvives(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		events := anyEvents.Draw(t, "events")
		data, _ := write(t, events)
		f, err := Read(data)
		if err != nil || f.Cut || f.Machine != 7 || !same(f.Events, events) {
			t.Fatalf("read back %+v, %v", f, err)
		}
	})
}

func TestTornTailKeepsAllThatWasFlushed(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		events := anyEvents.Draw(t, "events")
		data, flushed := write(t, events)
		cut := rapid.IntRange(0, len(data)).Draw(t, "cut")
		whole := 0
		for whole < len(flushed) && flushed[whole] <= cut {
			whole++
		}
		f, err := Read(data[:cut])
		if err != nil || len(f.Events) < whole || !same(f.Events, events[:len(f.Events)]) {
			t.Fatalf("%d events were flushed; read %+v, %v", whole, f, err)
		}
		if !f.Cut && len(f.Events) < len(events) {
			t.Fatal("a short file passed for complete")
		}
	})
}

func TestLongLists(t *testing.T) {
	var events []Event
	for _, n := range []int{100, 101, 64, 65, 63} {
		links := &Links{}
		for i := range n {
			links.Want = append(links.Want, ServerNode(i))
		}
		links.Up = links.Want[:n-1]
		events = append(events, Event{Node: DeviceNode(0), Body: links})
	}
	data, _ := write(t, events)
	if f, err := Read(data); err != nil || !same(f.Events, events) {
		t.Fatalf("read back %+v, %v", f, err)
	}
}

func TestRefusesWhatIsNoRecord(t *testing.T) {
	good, _ := write(t, []Event{{Body: &Exit{Reason: "some reason"}}})
	flipped := bytes.Replace(good, []byte("some"), []byte("same"), 1)
	for name, data := range map[string][]byte{"other file": []byte("{}"), "other version": []byte(magic + "1\n"), "altered": flipped} {
		if _, err := Read(data); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
	if _, err := ReadDir(t.TempDir()); err == nil {
		t.Error("empty folder: no error")
	}
}

func TestConcurrentWriters(t *testing.T) {
	const devices, each = 8, 500
	dir := t.TempDir()
	w, err := Create(dir, 3)
	if err != nil {
		t.Fatal(err)
	}
	var wg sync.WaitGroup
	for d := range devices {
		wg.Go(func() {
			opened := &Opened{Frontier: make([]Ref, 2)} // reused, as callers may
			for i := range each {
				opened.Frontier[0].Seq = uint64(i)
				w.Append(time.Duration(i)*Tick, DeviceNode(d), opened)
			}
			if err := w.Flush(); err != nil {
				t.Error(err)
			}
		})
	}
	wg.Wait()
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	files, err := ReadDir(dir)
	if err != nil || len(files) != 1 || len(files[0].Events) != devices*each {
		t.Fatalf("read %d files, %v", len(files), err)
	}
	next := map[Node]uint64{}
	for _, e := range files[0].Events {
		if seq := e.Body.(*Opened).Frontier[0].Seq; seq != next[e.Node] {
			t.Fatalf("%v: event %d where %d belongs", e.Node, seq, next[e.Node])
		}
		next[e.Node]++
	}
}

func encode(machine int, events []Event) []byte {
	w := &Writer{codec: codec{recent: map[Node]*recent{}}}
	w.codec.int(&machine)
	for _, e := range events {
		w.Append(e.At, e.Node, e.Body)
	}
	return append(w.codec.buf, byte(tagEnd))
}

// FuzzRead checks that no input panics, and that what decodes encodes to as many events.
func FuzzRead(f *testing.F) {
	for seed := range 8 {
		events := anyEvents.Example(seed)
		data, _ := write(f, events)
		f.Add(data)
		f.Add(encode(1, events))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if file, err := Read(data); (file == nil) == (err == nil) {
			t.Fatalf("Read returned %v, %v", file, err)
		}
		file, err := decode(data)
		if err != nil {
			return
		}
		again, err := decode(encode(file.Machine, file.Events))
		if err != nil || len(again.Events) != len(file.Events) {
			t.Fatalf("re-encoded %d events, and got %+v, %v", len(file.Events), again, err)
		}
	})
}
