package paths

import (
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestOneSlowHandshakeDoesNotSlowALaterFailover(t *testing.T) {
	after := func(handshake time.Duration) (wrong error) {
		inWorld(t, 1, func(t *testing.T, w *world) {
			s := w.servers[0]
			w.Want(nil)
			s.queue.Store(int64(handshake))
			w.Want(w.paths)
			time.Sleep(handshake + 3*time.Second)
			if w.up() != 1 {
				t.Fatalf("the path is not up: %v", w.Info())
			}
			s.silent.Store(true)
			w.Send(s.path, &wire.Packet{Data: make([]byte, 1000)})
			start := time.Now()
			within(t, time.Hour, "giving the path up", func() bool { return w.up() == 0 })
			if took := time.Since(start); took > 13*time.Second {
				wrong = fmt.Errorf("a silent path was given up after %v", took)
			}
		})
		return wrong
	}
	for _, handshake := range []time.Duration{0, 3 * time.Second, 7 * time.Second} {
		if err := after(handshake); err != nil {
			t.Errorf("after a handshake of %v: %v", handshake, err)
		}
	}
}
