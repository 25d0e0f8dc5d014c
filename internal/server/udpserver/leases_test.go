package udpserver

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
)

func TestALeaseDoesNotAgeWhileTheServerIsBehind(t *testing.T) {
	for silence, want := range map[time.Duration]datagram.Kind{
		longestGrace: datagram.Answer, longestGrace + datagram.LeaseLife + time.Second: datagram.Reset,
	} {
		r, behind := newRig(), true
		r.config.Behind = func() bool { return behind }
		d := r.leased(home(1))
		wait := func(length time.Duration) {
			for range length / time.Second {
				d.pass(time.Second)
			}
		}
		if wait(silence); d.ask().Kind != want {
			t.Fatalf("after %v the answer is not of kind %d", silence, want)
		}
		behind = false
		d.serve(d.begin(&wire.Ping{}, 0), &wire.Pong{})
		if wait(datagram.LeaseLife + time.Second); d.ask().Kind != datagram.Reset {
			t.Error("a lease outlasts its life when the overload is over")
		}
	}
}
