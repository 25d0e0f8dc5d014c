package keystead_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"keystead.example/keystead"
	"keystead.example/keystead/internal/labhook"
)

// heldConn calls hold before each write.
type heldConn struct {
	net.Conn
	hold func()
}

func (c heldConn) Write(b []byte) (int, error) {
	c.hold()
	return c.Conn.Write(b)
}

// A datagram is sent within the step, and on a starved machine that can take seconds.
func TestAForkIsFlaggedBeforeItIsAnswered(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, 3)
	laptop, phone := w.takingTurns()
	w.set(laptop, "bank", "the laptop's")
	w.is(laptop.Sync(w.context(laptop)), keystead.ErrLocalOnly)
	w.set(phone, "mail", "the phone's")

	var heard atomic.Bool
	flagged := make(chan struct{})
	defer close(flagged)
	phone.hooks.OnCommit = func(step labhook.Commit) {
		if len(step.Exchanges) > 0 {
			heard.Store(true)
		}
	}
	withoutTCP(phone)
	phone.options.Network.DialUDP = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return heldConn{conn, func() {
			if heard.Load() {
				<-flagged
			}
		}}, err
	}
	w.reopen(phone)
	events := phone.Events(t.Context())
	phone.Connect()
	w.eventually("the flag, while no datagram can leave", func() bool {
		select {
		case e := <-events:
			return e.Kind == keystead.Found && e.Finding.Kind == keystead.FindingDiverged
		default:
			return false
		}
	})
}
