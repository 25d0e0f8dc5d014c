package direct

import (
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go/testutils/simnet"

	"keystead.example/keystead/internal/proto/wire"
)

func TestAConfiguredPeerIsFoundAgainAfterAPowerCut(t *testing.T) {
	findsIt := func(hasRelay bool) (wrong error) {
		synctest.Test(t, func(t *testing.T) {
			router := new(simnet.PerfectRouter)
			socket := func(port int) net.PacketConn {
				conn := simnet.NewSimConn(&net.UDPAddr{IP: net.IP{127, 0, 0, 1}, Port: port}, router)
				t.Cleanup(func() { _ = conn.Close() })
				return conn
			}
			address := socket(1)
			nas, laptop := start(t, address), start(t, socket(2), address)
			if hasRelay {
				laptop.AddRelay(&Relay{Proxied: true, Send: func(wire.Message) {}})
			}
			nas.Meet(secretA)
			laptop.Meet(secretA)
			nas.up()
			laptop.up()
			laptop.quiet(time.Minute)

			nas.cable.cut.Store(true)
			nas = start(t, socket(1))
			nas.Meet(secretA)
			for deadline := time.After(30 * time.Second); ; {
				select {
				case <-laptop.events:
				case <-nas.events:
					return
				case <-deadline:
					wrong = errors.New("there is no new link after 30 s")
					return
				}
			}
		})
		return wrong
	}
	for _, hasRelay := range []bool{false, true} {
		if err := findsIt(hasRelay); err != nil {
			t.Errorf("with a relay: %v; %v", hasRelay, err)
		}
	}
}
