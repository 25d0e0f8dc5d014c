package mailload

import (
	"bytes"
	"context"
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
)

// volley sends a round's requests, which are sealed beforehand, and keeps their replies to be opened afterwards.
// A client that did either meanwhile would be slower than the mailbox.
type volley struct {
	heard   atomic.Bool
	heardAt time.Time // of the last reply, so that waiting for a lost one does not count as work
	port    udpport.Port
	done    chan struct{}

	shots          []shot
	latest         map[netip.Addr]*shot
	sent, answered int
}

type shot struct {
	*datagram.Exchange
	to              udpport.Addr
	request         []byte
	replies         [][]byte
	sentAt, endedAt time.Time
}

// fire leaves a wake without an answer if one of its datagrams is lost.
func (w *wakes) fire(ctx context.Context, batch []wake) error {
	v := &volley{done: make(chan struct{}), shots: make([]shot, len(batch)), latest: map[netip.Addr]*shot{}}
	for i, wake := range batch {
		x, _ := datagram.NewExchange(&w.sleepers[wake.device].ticket, wake.request)
		to := udpport.Addr{Remote: netip.MustParseAddrPort(w.mailbox.Addr), Local: addressOf(wake.device)}
		v.shots[i] = shot{Exchange: x, to: to, request: x.Try(rand.Reader, time.Now(), 0)[0]}
	}
	free, err := new(net.ListenConfig).ListenPacket(ctx, "udp4", ":0")
	if err != nil {
		return err
	}
	_ = free.Close() // It has served to find a port.
	if v.port, err = udpport.Listen(free.LocalAddr().(*net.UDPAddr).AddrPort(), 1); err != nil {
		return err
	}
	began := time.Now()
	for range w.concurrency {
		v.sendNext()
	}
	var reading sync.WaitGroup
	reading.Go(func() { v.port.Serve(v) })
	// Those left unanswered when replies stop are asked again, one by one.
	for busy := true; busy; {
		select {
		case <-v.done:
			busy = false
		case <-time.After(200 * time.Millisecond):
			busy = v.heard.Swap(false)
		}
	}
	time.Sleep(10 * time.Millisecond) // for the last reply's later pieces
	err = v.port.Close()
	reading.Wait()
	w.active += max(v.heardAt.Sub(began), 0)
	for i, s := range v.shots {
		for _, b := range s.replies {
			if p, _ := s.Take(b); p.Answer != nil {
				batch[i].answer, w.times = p.Answer, append(w.times, s.endedAt.Sub(s.sentAt))
			}
		}
	}
	return err
}

func (v *volley) sendNext() {
	if v.sent < len(v.shots) {
		s := &v.shots[v.sent]
		v.sent, v.latest[s.to.Local], s.sentAt = v.sent+1, s, time.Now()
		v.port.Send(s.to, s.request)
	}
}

func (v *volley) Take(from udpport.Addr, b []byte) {
	s := v.latest[from.Local]
	if s == nil {
		return
	}
	v.heard.Store(true)
	v.heardAt = time.Now()
	if s.replies, s.endedAt = append(s.replies, bytes.Clone(b)), v.heardAt; len(s.replies) > 1 {
		return
	}
	if v.answered++; v.answered == len(v.shots) {
		close(v.done)
	}
	v.sendNext()
}

func (*volley) EndTurn() {}
