package transport

import (
	"errors"
	"io"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun/property"
)

// stalled returns an Outbox whose first message is stuck in the stream.
func stalled(fail func(error)) (*Outbox, *io.PipeReader) {
	r, w := io.Pipe()
	o := NewOutbox(w, fail)
	o.Put(&wire.Ping{})
	_, _ = r.Read(make([]byte, 1))
	return o, r
}

func TestLanesKeepOrderAndUrgency(t *testing.T) {
	property.Check(t, func(t *rapid.T) {
		o, r := stalled(func(error) {})
		var want [lanes][]wire.Message
		for i, lane := range rapid.SliceOfN(rapid.IntRange(0, lanes-1), 0, 50).Draw(t, "lanes") {
			message := [lanes]wire.Message{
				&wire.Packet{Peer: uint32(i), Data: make([]byte, rapid.IntRange(1, wire.SmallPacket).Draw(t, "size"))},
				&wire.FetchRange{Slot: wire.SlotID{byte(i)}},
				&wire.Upload{Offset: uint32(i), Data: []byte{1}},
				&wire.Packet{Peer: uint32(i), Data: make([]byte, wire.SmallPacket+1)},
			}[lane]
			o.Put(message)
			want[lane] = append(want[lane], message)
		}
		_, _ = r.Read(make([]byte, 1)) // the rest of the Ping
		for lane := range want {
			for _, message := range want[lane] {
				if got, err := wire.Read(r); err != nil || !reflect.DeepEqual(got, message) {
					t.Fatalf("lane %d is out of order: %v", lane, err)
				}
			}
		}
	})
}

func TestFullQueueDropsPacketsButFailsRequests(t *testing.T) {
	failures := make(chan error, 32)
	o, r := stalled(func(err error) { failures <- err })
	defer r.Close()
	data := make([]byte, wire.MaxData)
	for range 20 {
		o.Put(&wire.Packet{Data: data})
	}
	if len(failures) > 0 || o.bytes[laneBulk] > laneLimit+wire.MaxFrame {
		t.Fatal("want packets dropped quietly")
	}
	for range 20 {
		o.Put(&wire.CheckIn{Upload: []wire.Part{{Data: data}}})
	}
	if len(failures) == 0 || !errors.Is(<-failures, ErrBacklog) {
		t.Fatal("a request was dropped quietly")
	}
}
