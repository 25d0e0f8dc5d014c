package fleet

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"time"

	"keystead.example/keystead/lab/record"
)

// Machines' clocks differ by more than a delivery takes, so each keeps comparing its own with machine 0's.
// A question is the asker's run time and the run's start. The answer has machine 0's run time in place of the start.
// That names the run, since machine 0 may have begun the next while others still ask.
const (
	timeMessageSize = 16
	askTimeEvery    = 250 * time.Millisecond
)

// compareClocks does this machine's part until ctx ends.
func (s *supervisor) compareClocks(ctx context.Context) error {
	run := uint64(s.share.Start.Unix())
	if s.share.Index == s.timekeeper.machine {
		socket, err := net.ListenPacket("udp4", s.listenAddr(s.timekeeper))
		if err == nil {
			tellTime(ctx, socket, run, s.log.clock)
		}
		return err
	}
	socket, err := net.Dial("udp4", s.addr(s.timekeeper))
	if err == nil {
		askTime(ctx, socket, run, s.log)
	}
	return err
}

func tellTime(ctx context.Context, socket net.PacketConn, run uint64, c clock) {
	context.AfterFunc(ctx, func() { _ = socket.Close() }) // nothing is buffered
	message := make([]byte, timeMessageSize)
	for {
		n, asker, err := socket.ReadFrom(message)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if n == timeMessageSize && binary.BigEndian.Uint64(message[8:]) == run {
			binary.BigEndian.PutUint64(message[8:], uint64(c.now()))
			_, _ = socket.WriteTo(message, asker) // it will ask again
		}
	}
}

// askTime records each comparison that is the best so far in its window.
func askTime(ctx context.Context, socket net.Conn, run uint64, log *recorder) {
	var asking sync.WaitGroup
	defer asking.Wait()
	asking.Go(func() {
		defer socket.Close()
		for at := log.now(); log.wait(ctx, at); at = log.now() + askTimeEvery {
			question := make([]byte, timeMessageSize)
			binary.BigEndian.PutUint64(question, uint64(log.now()))
			binary.BigEndian.PutUint64(question[8:], run)
			_, _ = socket.Write(question) // machine 0 may not have started yet, or be cut off
		}
	})
	answer, windowEnd := make([]byte, timeMessageSize), beginning
	var best time.Duration
	for {
		n, err := socket.Read(answer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		now := log.now()
		roundTrip := now - time.Duration(binary.BigEndian.Uint64(answer))
		if n != timeMessageSize || roundTrip < 0 || now < windowEnd && roundTrip >= best {
			continue
		}
		if best = roundTrip; now >= windowEnd {
			windowEnd = now + record.ClockWindow
		}
		theirs := time.Duration(binary.BigEndian.Uint64(answer[8:]))
		log.addAt(now, record.Nobody, &record.Clock{Offset: theirs - (now - roundTrip/2), RoundTrip: roundTrip})
	}
}
