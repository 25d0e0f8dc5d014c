package slowlink

import (
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"keystead.example/keystead/lab/workload"
)

func TestConnectionsShareALinksRateAndEachPaysItsDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, roundTrip = 40_000, 600 * time.Millisecond
		l := New(&workload.LinkClass{RoundTrip: workload.Duration(roundTrip), Kbit: 640, UpKbit: 64})
		start := time.Now()
		var transfers sync.WaitGroup
		for range 2 {
			near, server := net.Pipe()
			go func() {
				defer server.Close()
				data := make([]byte, size)
				_, _ = io.ReadFull(server, data)
				_, _ = server.Write(data)
			}()
			transfers.Go(func() {
				device := l.Shape(near)
				defer device.Close()
				_, _ = device.Write(make([]byte, size))
				if echo, err := io.ReadAll(device); err != nil || len(echo) != size {
					t.Errorf("%d bytes came back: %v", len(echo), err)
				}
			})
		}
		transfers.Wait()
		// The handshake, 10 s for both to go up, 1 s for both to come down, and a round trip.
		if off := time.Since(start) - (11*time.Second + 2*roundTrip); off.Abs() > 100*time.Millisecond {
			t.Errorf("took %v", time.Since(start))
		}
		time.Sleep(roundTrip) // for the ends of the connections to cross
	})
}
