package fleet

import (
	"context"
	"encoding/binary"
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
	go tellTime(ctx, keeper, 1, clock{start.Add(-ahead)})
	go askTime(ctx, asker, 1, log)
	for log.latest.Load() == nil {
		if !log.wait(ctx, log.now()+time.Millisecond) {
			t.Fatal("no answer")
		}
	}
	if got := log.latest.Load().Body.(*record.Clock); (got.Offset - ahead).Abs() > got.RoundTrip/2+1 {
		t.Errorf("measured %+v", got)
	}
}

func TestAnotherRunIsNotToldTheTime(t *testing.T) {
	keeper, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	asker, err := net.Dial("udp4", keeper.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer asker.Close()
	const earlier, ours = 1, 2
	go tellTime(t.Context(), keeper, ours, clock{time.Now()})
	for _, run := range []uint64{earlier, ours} {
		if _, err := asker.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, run), run)); err != nil {
			t.Fatal(err)
		}
	}
	answer := make([]byte, timeMessageSize)
	if _, err := asker.Read(answer); err != nil || binary.BigEndian.Uint64(answer) != ours {
		t.Errorf("the first answer is %x, %v", answer, err)
	}
}
