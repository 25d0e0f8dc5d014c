package delivery

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAMailboxIsReadByDatagramWhileNoConnectionCanBeMade(t *testing.T) {
	r := newRig(t, 1, 0)
	r.noTCP = true
	r.start(0)
	for range 10 {
		r.current(promise)
		r.Send(r.servers[0].path, &wire.FetchRange{})
		r.step()
		r.pass(9 * time.Second)
		r.deposit(r.servers[0])
	}
}
