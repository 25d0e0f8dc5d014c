package fleet

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
	"keystead.example/keystead/lab/workload"
)

// connect gives a device's end of a connection to a server with these faults, and the server's end.
func connect(t *testing.T, faults ...workload.Fault) (n *network, near, far net.Conn) {
	t.Helper()
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	n = newNetwork(&worker{
		placement: &placement{Plan: &workload.Plan{Servers: []workload.Server{{}}, Devices: []workload.Device{{}}}},
		serverAt:  map[string]record.Node{ln.Addr().String(): record.ServerNode(0)},
		log:       &recorder{clock: newClock(time.Now())},
	}, 0)
	if near, err = n.dial(t.Context(), "tcp", ln.Addr().String()); err != nil {
		t.Fatal(err)
	}
	if far, err = ln.Accept(); err != nil {
		t.Fatal(err)
	}
	n.Servers[0].Faults = faults
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return n, near, far
}

func silent(c net.Conn) bool {
	_ = c.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	_, err := c.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded) && c.SetReadDeadline(time.Time{}) == nil
}

func TestFrozenDeviceSaysNothingUntilItThaws(t *testing.T) {
	n, near, far := connect(t)
	n.freeze(true)
	go near.Write([]byte("abc")) //nolint:errcheck // the read shows whether it arrived
	if !silent(far) {
		t.Fatal("a frozen device wrote")
	}
	n.freeze(false)
	if _, err := io.ReadFull(far, make([]byte, 3)); err != nil {
		t.Fatal(err)
	}
}

func TestServerIsNotToldThatADeviceWentOffline(t *testing.T) {
	n, near, far := connect(t)
	if _, err := near.Write([]byte("a")); err != nil || silent(far) || n.bytes.Load() != 1 {
		t.Fatal("a byte was not delivered and counted", err)
	}
	n.cut(true)
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, errNoNetwork) {
		t.Fatalf("read gave %v", err)
	}
	if near.Close() != nil || !silent(far) {
		t.Fatal("the server heard of it")
	}
	n.cut(false)
	if _, err := far.Read(make([]byte, 1)); err == nil {
		t.Fatal("the lost connection stayed open")
	}
}

func TestALongSilenceIsRecordedWhenItEnds(t *testing.T) {
	n, near, far := connect(t)
	for _, gap := range []time.Duration{0, longSilence / 2, longSilence} {
		n.log.start = n.log.start.Add(-gap)
		if _, err := far.Write([]byte("a")); err != nil || silent(near) {
			t.Fatal("a byte was not delivered", err)
		}
	}
	q := n.log.latest.Load()
	if q == nil || q.earlier != nil {
		t.Fatalf("want one event, got %+v", q)
	}
	if s, ok := q.Body.(*record.Silence); !ok || s.For < longSilence || s.For >= longSilence*3/2 {
		t.Fatalf("recorded %+v", q.Body)
	}
}

func TestOfflineServerHearsNothing(t *testing.T) {
	n, near, far := connect(t, workload.Fault{Do: workload.Offline, Span: workload.Span{Until: time.Hour}})
	if _, err := near.Write([]byte("a")); err != nil || !silent(far) {
		t.Fatal("the write was not lost in silence", err)
	}
	n.Servers[0].Faults = nil
	if _, err := near.Write([]byte("b")); err == nil {
		t.Fatal("a stream went on with a hole in it")
	}
}

func TestLinksFollowDialsAndConnections(t *testing.T) {
	n, near, _ := connect(t)
	server, peer := record.ServerNode(0), record.DeviceNode(1)
	n.note(peer, 0)
	var got record.Links
	expect := func(at time.Duration, want, up []record.Node) {
		t.Helper()
		if n.links(n.log.now()+at, &got); !slices.Equal(got.Want, want) || !slices.Equal(got.Up, up) {
			t.Fatalf("got %v, want %v and %v", got, want, up)
		}
	}
	expect(0, []record.Node{server}, []record.Node{server, peer})
	expect(2*linger, []record.Node{server}, []record.Node{server})
	_, _ = near.Close(), near.Close()
	expect(0, []record.Node{server}, nil)
	expect(2*linger, nil, nil)
}
