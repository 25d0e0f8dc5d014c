package doorbell

import (
	"bytes"
	"net"
	"net/netip"
	"testing"

	"keystead.example/keystead/internal/server"
	"keystead.example/keystead/internal/wire"
)

type client struct{ server.Client }

func (client) Channel() wire.Name  { return wire.Name{1} }
func (client) Notify(wire.Message) {}

// leased returns a server with one lease, and an address of its own to ask from.
func leased(t testing.TB) (*Server, *Lease, netip.AddrPort) {
	socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	s, l := Listen(t.Context(), socket, nil), NewLease()
	s.Serve(client{}, &l.Watch)
	return s, l, socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestRepliesAndRepeats(t *testing.T) {
	s, l, from := leased(t)
	expect := func(reply []byte, want Kind) {
		t.Helper()
		if kind, ok := l.Open(reply); !ok || kind != want {
			t.Fatalf("got %v, %v; want %v", kind, ok, want)
		}
	}
	first := l.Ask(true)
	nothing := s.answer(first, from)
	expect(nothing, Nothing)
	if s.answer(first, netip.AddrPort{}) != nil || s.byID[l.ID].addr != from {
		t.Error("a repeated ask was taken")
	}
	if s.answer(l.Ask(false), from) != nil {
		t.Error("a quiet ask was answered")
	}
	if _, ok := l.Open(nothing); ok {
		t.Error("an old reply was taken")
	}
	ringer{client{}, s}.Notify(&wire.Changed{}) // The ring does not reach l.
	expect(s.answer(l.Ask(false), from), Ring)
	clear(s.byID) // as after a restart
	expect(s.answer(l.Ask(false), from), Unknown)
}

func TestNoChangedBitIsTaken(t *testing.T) {
	s, l, from := leased(t)
	flipped := func(b []byte, bit int) []byte {
		b = bytes.Clone(b)
		b[bit/8] ^= 1 << (bit % 8)
		return b
	}
	in := l.Ask(true)
	for bit := range 8 * askSize {
		if reply := s.answer(flipped(in, bit), from); reply != nil && Kind(reply[0]) != Unknown || s.byID[l.ID].number != 0 {
			t.Fatal("ask, bit", bit)
		}
	}
	reply := s.answer(in, from)
	for bit := range 8 * replySize {
		if _, ok := l.Open(flipped(reply, bit)); ok {
			t.Fatal("reply, bit", bit)
		}
	}
}

func FuzzDatagram(f *testing.F) {
	s, l, from := leased(f)
	f.Add(make([]byte, askSize))
	f.Add(make([]byte, replySize))
	f.Fuzz(func(t *testing.T, in []byte) {
		if _, ok := l.Open(in); ok || len(s.answer(in, from)) > len(in) {
			t.Fatal("taken, or amplified")
		}
	})
}
