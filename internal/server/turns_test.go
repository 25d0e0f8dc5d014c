package server

import (
	"net/netip"
	"testing"
	"testing/synctest"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/udpserver"
)

func TestAnAddressWithManyVaultsLeavesTurnsForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from := func(addr string, vault byte) Client {
			return &visitor{request: udpserver.Request{Member: udpserver.Member{Channel: wire.Name{vault}}, Payer: netip.MustParseAddr(addr)}}
		}
		turns, end, served := newTurns(maxFetches), make(chan struct{}), false
		defer close(end)
		for vault := range byte(200) {
			go turns.with(from("192.0.2.1", vault), end, func() { <-end })
		}
		synctest.Wait()
		go turns.with(from("192.0.2.2", 255), end, func() { served = true })
		if synctest.Wait(); !served {
			t.Error("another address waits")
		}
	})
}

func TestGreedyCheckInsLeaveRoomForNeighboursAndStrangers(t *testing.T) {
	greedy, other := SourceOf(netip.MustParseAddr("192.0.2.1")), SourceOf(netip.MustParseAddr("192.0.2.2"))
	for _, vaults := range []int{100, 5000} {
		w := work{channels: map[wire.Name]int{}, sites: map[Source]int{}}
		for i := range 5000 {
			w.begin(greedy, wire.Name{byte(i % vaults), byte(i % vaults >> 8)}, true, maxCheckIns, 0)
		}
		if w.begin(other, wire.Name{2: 1}, true, maxCheckIns, 0) != 0 || vaults == 100 && w.begin(greedy, wire.Name{2: 2}, true, maxCheckIns, 0) != 0 {
			t.Errorf("beside %d vaults, a check-in was put off", vaults)
		}
	}
}

// A device sends its last check-in, and closes the connection without waiting for the answer.
func TestAFreeTurnIsTakenEvenIfTheClientHasGone(t *testing.T) {
	turn, gone, served := make(chan struct{}, 1), make(chan struct{}), 0
	close(gone)
	for range 100 {
		holding(turn, gone, func() {
			served++
			holding(turn, gone, func() { t.Error("a request was served without a turn") })
		})
	}
	if served != 100 {
		t.Errorf("%d of 100 requests were served", served)
	}
}
