package fleet

import (
	"context"
	"net"
	"testing"
	"time"

	"keystead.example/keystead/lab/record"
)

func TestAClocksOffsetIsMeasured(t *testing.T) {
	const ahead = time.Hour
	keeper, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	asker, err := net.Dial("udp4", keeper.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	start := time.Now()
	log := &recorder{clock: clock{start}}
	go tellTime(ctx, keeper, clock{start.Add(-ahead)})
	go askTime(ctx, asker, log)
	for log.latest.Load() == nil {
		if !log.wait(ctx, log.now()+time.Millisecond) {
			t.Fatal("no answer")
		}
	}
	if got := log.latest.Load().Body.(*record.Clock); (got.Offset - ahead).Abs() > got.RoundTrip/2+1 {
		t.Errorf("measured %+v", got)
	}
}
