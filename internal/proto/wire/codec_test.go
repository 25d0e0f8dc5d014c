package wire

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io"
	"net/netip"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/testrun/property"
)

func run(b byte, n int) []byte { return bytes.Repeat([]byte{b}, n) }

func examples() map[string]Message {
	slot := Slot{Key(run(0xa1, 32)), 300, [32]byte(run(0xd1, 32)), [64]byte(run(0x51, 64)), []byte("head")}
	slotID, part := SlotID(run(0xa1, 8)), PartID(run(0xb1, 8))
	have, follows := []Position{{slotID, 7}}, Incarnation(run(0xf1, 16))
	nonce, sig := Nonce(run(0x91, 32)), [64]byte(run(0x52, 64))
	return map[string]Message{
		"hello":            &Hello{Version, Name(run(0xc1, 32)), "tok"},
		"welcome-ipv4":     &Welcome{Version, netip.MustParseAddrPort("192.0.2.1:443"), 1 << 24, "", false, false},
		"welcome-ipv6":     &Welcome{Version, netip.MustParseAddrPort("[2001:db8::1]:1"), 0, "", false, false},
		"welcome-none":     &Welcome{Version: Version},
		"welcome-alone":    &Welcome{Version: Version, Alone: true},
		"welcome-near-cap": &Welcome{Version: Version, NearCap: true},
		"refusal":          &Refusal{RefusedDraining, time.Second, 0},
		"refusal-full":     &Refusal{RefusedFull, time.Second, LimitAddressBytes},
		"packet":           &Packet{129, []byte("hi")},
		"packet-empty":     &Packet{},
		"ping":             &Ping{},
		"pong":             &Pong{},
		"check-in":         &CheckIn{slot, []PartID{part}, []Part{{part, []byte("data")}}, have, follows, nonce, 300, true},
		"checked-in": &CheckedIn{
			Receipt{Name(run(0xc1, 32)), Incarnation(run(0xe1, 16)), follows, nonce, 1000, []Mark{slot.Mark()}, sig, 0, nil},
			[]Slot{slot}, []Backlog{{slotID, []Part{{part, []byte("data")}}}}, []Extent{{part, 4}}, []PartID{part}, false, 0,
		},
		"read-box":      &ReadBox{slotID, have, follows, nonce, 300},
		"changed":       &Changed{have[0]},
		"upload":        &Upload{slotID, part, 8192, sig, []byte("data")},
		"uploaded":      &Uploaded{Extent{part, 8196}, 0},
		"uploaded-full": &Uploaded{Extent{part, 8192}, LimitQuota},
		"fetch-range":   &FetchRange{slotID, part, 8192, 16384},
		"ask-edition":   &AskEdition{[]byte{1, 2, 3, 4, 5, 6}},
		"forward":       &Forward{5, Target{Mailbox, [8]byte{1, 2, 3, 4, 5, 6, 7, 8}}, []byte{0x33, 9}},
		"forwarded":     &Forwarded{5, []byte{0x34, 9}},
		"not-forwarded": &Forwarded{Flow: MaxFlows - 1},
		"edition":       &Edition{[]byte{0, 0, 1, 0}},
		"range":         &Range{slotID, part, 8192, 8196, []byte("data")},
	}
}

type vector struct {
	name  string
	good  bool
	frame []byte
}

func vectors(t testing.TB) (all []vector) {
	text, err := os.ReadFile("testdata/frames.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if f := strings.Fields(line); len(f) > 0 && f[0] != "#" {
			frame, err := hex.DecodeString(strings.Join(f[2:], ""))
			if err != nil {
				t.Fatal(f[1], err)
			}
			all = append(all, vector{f[1], f[0] == "good", frame})
		}
	}
	return all
}

func TestVectors(t *testing.T) {
	unpinned := examples()
	for _, v := range vectors(t) {
		got, err := Decode(v.frame)
		if !v.good {
			if !errors.Is(err, ErrMalformed) {
				t.Errorf("%s: got %#v, %v", v.name, got, err)
			}
			continue
		}
		if want := unpinned[v.name]; err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %#v, %v", v.name, got, err)
		} else if again := Append([]byte("x"), want); !bytes.Equal(again[1:], v.frame) {
			t.Errorf("%s: encodes as %x", v.name, again[1:])
		}
		delete(unpinned, v.name)
	}
	for name := range unpinned {
		t.Errorf("%s has no vector", name)
	}
}

func TestLargestMessagesFitAndLargerDoNot(t *testing.T) {
	const top = ^uint64(0)
	full, backlog := Extent{Size: MaxPart}, []Backlog{{Parts: []Part{{Data: run(1, MaxBacklog)}}}}
	slot := Slot{Counter: top, Head: run(1, MaxHead)}
	ids, parts := make([]PartID, MaxParts), make([]Part, MaxParts)
	for i := range parts {
		parts[i].Data = run(2, MaxData/MaxParts)
	}
	have, marks, slots := make([]Position, MaxSlots), make([]Mark, MaxSlots), make([]Slot, MaxSlots)
	for i := range MaxSlots {
		have[i].Counter, marks[i].Counter, slots[i] = top, top, Slot{Counter: top, Head: run(3, 2<<20/MaxSlots)}
	}
	for _, m := range []Message{
		&Hello{Version: Version, Token: string(run('t', MaxToken))},
		&Welcome{Version, netip.MustParseAddrPort("[::1]:65535"), ^uint32(0), "", true, true},
		&Refusal{RefusedBusy, time.Duration(^uint32(0)) * time.Millisecond, LimitBox},
		&Packet{^uint32(0), run(1, MaxData)},
		&CheckIn{Slot: slot, Keep: ids, Upload: parts, Have: have},
		&CheckedIn{Receipt{Time: top, Marks: marks}, slots, backlog, slices.Repeat([]Extent{full}, MaxParts), ids, true, LimitQuota},
		&Changed{have[0]}, &ReadBox{Have: have, Backlog: MaxBacklog}, &Upload{Offset: MaxPart, Data: run(1, MaxData)}, &Uploaded{full, LimitBox},
		&FetchRange{Offset: MaxPart, Length: MaxData}, &Range{Offset: MaxPart, Size: MaxPart, Data: run(1, MaxData)},
	} {
		frame := Append(nil, m)
		if got, err := Read(bytes.NewReader(frame)); err != nil || !reflect.DeepEqual(got, m) || len(frame) > MaxFrame {
			t.Errorf("largest %T, of %d bytes: %v", m, len(frame), err)
		}
	}
	for i, m := range []Message{
		&Hello{Version: Version, Token: string(run('t', MaxToken+1))},
		&Packet{Data: run(1, MaxData+1)},
		&CheckIn{Slot: Slot{Head: run(1, MaxHead+1)}},
		&CheckIn{Keep: make([]PartID, MaxParts+1)},
		&CheckIn{Upload: []Part{{Data: run(1, MaxData)}, {Data: run(1, 1)}}},
		&CheckIn{Have: make([]Position, MaxSlots+1)},
		&Upload{Offset: MaxPart + 1},
		&FetchRange{Length: MaxData + 1},
		&CheckedIn{Slots: make([]Slot, MaxSlots+1)},
	} {
		if _, err := Decode(Append(nil, m)); !errors.Is(err, ErrMalformed) {
			t.Errorf("oversized message %d, a %T: %v", i, m, err)
		}
	}
}

func TestReadSplitsAStreamAndReportsItsEnd(t *testing.T) {
	var known []Message
	for _, v := range vectors(t) {
		if v.good {
			known = append(known, examples()[v.name])
		}
	}
	packets := rapid.Custom(func(t *rapid.T) Message {
		return &Packet{rapid.Uint32().Draw(t, "peer"), run(7, rapid.IntRange(1, 70_000).Draw(t, "size"))}
	})
	property.Check(t, func(t *rapid.T) {
		sent := rapid.SliceOfN(rapid.OneOf(rapid.SampledFrom(known), packets), 1, 6).Draw(t, "messages")
		var stream []byte
		var ends []int
		for _, m := range sent {
			stream = Append(stream, m)
			ends = append(ends, len(stream))
		}
		cut := rapid.IntRange(0, len(stream)).Draw(t, "cut")
		r, at := iotest.HalfReader(bytes.NewReader(stream[:cut])), 0
		for i := 0; i < len(sent) && ends[i] <= cut; i++ {
			if got, err := Read(r); err != nil || !reflect.DeepEqual(got, sent[i]) {
				t.Fatalf("message %d: %v", i, err)
			}
			at = ends[i]
		}
		want := io.ErrUnexpectedEOF
		if at == cut {
			want = io.EOF
		}
		if _, err := Read(r); !errors.Is(err, want) {
			t.Fatalf("got %v, want %v", err, want)
		}
	})
}

func TestReadTakesMemoryOnlyAsBytesArrive(t *testing.T) {
	start := Append(nil, &Packet{Data: run(0, MaxData)})[:100]
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Read(bytes.NewReader(start))
	runtime.ReadMemStats(&after)
	if used := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, io.ErrUnexpectedEOF) || used > 64<<10 {
		t.Errorf("100 bytes of a large frame took %d bytes: %v", used, err)
	}
}

func TestHelloOfAnotherVersionCanBeRefusedByName(t *testing.T) {
	m, err := Decode([]byte{byte(TypeHello), 3, Version + 1, 0xff, 0xff})
	if err != nil || !reflect.DeepEqual(m, &Hello{Version: Version + 1}) {
		t.Errorf("got %#v, %v", m, err)
	}
}

func FuzzDecode(f *testing.F) {
	for _, v := range vectors(f) {
		f.Add(v.frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := Decode(frame)
		r := bytes.NewReader(frame)
		read, readErr := Read(r)
		if whole := readErr == nil && r.Len() == 0; whole != (err == nil) || whole && !reflect.DeepEqual(m, read) {
			t.Fatalf("Decode gives %#v, %v; Read gives %#v, %v", m, err, read, readErr)
		}
		if hello, ok := m.(*Hello); err != nil || ok && hello.Version != Version {
			return
		}
		if again := Append(nil, m); !bytes.Equal(again, frame) {
			t.Fatalf("%x encodes again as %x", frame, again)
		}
	})
}
