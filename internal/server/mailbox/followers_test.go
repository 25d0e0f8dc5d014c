package mailbox

import (
	"net/netip"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"keystead.example/keystead/internal/host/transport"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server"
)

func TestUploadsThatComeDuringAnFsyncShareTheNext(t *testing.T) {
	const ranges, size = 12, 40_000
	data, id := noise(1, ranges*size), wire.PartID{1}
	for _, forged := range []int{-1, 5} {
		s := open(t, newDisk(vfs.NewMem()), Config{})
		accepted(t, s.Serve(client{box: testBox}, deposit(testBox, 1, 1, 100)))
		var commits atomic.Int32
		synced := make(chan struct{})
		s.boxes.store = watchedStore{s.store, func() error { commits.Add(1); <-synced; return nil }}
		c, err := transport.Dialer{}.Connect(t.Context(), listen(t, s), testBox)
		must(t, err)
		t.Cleanup(func() { _ = c.Close() })
		next := func() wire.Message {
			m, err := wire.Read(c)
			must(t, err)
			return m
		}

		var frames []byte
		for i := range ranges {
			u := wire.NewUpload(deviceKey(1), testBox, id, i*size, data[i*size:][:size])
			if i == forged {
				u.Sig[0]++
			}
			frames = wire.Append(frames, u)
		}
		last := deposit(testBox, 1, 2, 100)
		last.Keep = []wire.PartID{id}
		_, err = c.Write(wire.Append(wire.Append(wire.Append(frames, last), &wire.Ping{}), whole(last.Slot.ID(), id)))
		must(t, err)
		_ = next().(*wire.Pong) // so all before it have come
		close(synced)

		for i := 0; i < ranges && i != forged; i++ {
			if got := next().(*wire.Uploaded); int(got.Size) != (i+1)*size {
				t.Fatalf("range %d: %+v", i, got)
			}
		}
		if forged >= 0 {
			refused(t, next(), wire.RefusedMalformed)
			continue
		}
		if accepted(t, next()); string(next().(*wire.Range).Data) != string(data) || commits.Load() != 2 {
			t.Errorf("%d commits, or wrong contents", commits.Load())
		}
	}
}

func TestRequestsOfOneCommitShareTheirAllowance(t *testing.T) {
	const allowance = 100_000
	s := open(t, newDisk(vfs.NewMem()), Config{BytesPerSource: allowance})
	requests := []wire.Message{deposit(testBox, 1, 1, 100)}
	for id := range byte(10) {
		requests = append(requests, wire.NewUpload(deviceKey(1), testBox, wire.PartID{id}, 0, noise(1, allowance/5)))
	}
	taken := 0
	for _, reply := range s.ServeAll(client{box: testBox, source: server.SourceOf(netip.MustParseAddr("192.0.2.1"))}, requests)[1:] {
		taken += int(reply.(*wire.Uploaded).Size)
	}
	if taken != 3*allowance/5 { // Parts may take three quarters.
		t.Errorf("%d bytes were taken", taken)
	}
}
