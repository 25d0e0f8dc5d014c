package server

import (
	"math"
	"net"
	"runtime"
	"sync"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/udpport"
)

// A busy machine only makes them slower, so it cannot fail this.
func TestHandshakesArePacedButGoOnWhileTheReaderIsBehind(t *testing.T) {
	const perLoop = 60
	r := newRig(t, "tcp", Config{})
	r.ServeDatagrams(udpport.Plain(must(net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))), t.TempDir())
	defer r.Close() // before its folder goes
	r.datagrams.Load().behindUntil.Store(math.MaxInt64)
	began := time.Now()
	var dials sync.WaitGroup
	for range perLoop * min(runtime.GOMAXPROCS(0), maxLoops) {
		dials.Go(func() {
			if _, err := r.dial(); err != nil {
				t.Error(err)
			}
		})
	}
	dials.Wait()
	if took, least := time.Since(began), (perLoop-handshakesPerTurn)*restPerHandshake; took < least {
		t.Errorf("they took %v, want at least %v", took, least)
	}
}
