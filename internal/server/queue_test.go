package server

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
)

func TestQueueKeepsOrderBoundsAndCount(t *testing.T) {
	testrun.Long(t)
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		var (
			q      queue
			stream bytes.Buffer
			kept   int
			own    int // frames from the server, which are never displaced
		)
		pop := func(chunks int) {
			for ; chunks > 0 && q.bytes() > 0; chunks-- {
				ch := q.pop()
				stream.Write(ch.buf[:ch.n])
			}
		}
		for serial := range uint32(60) {
			from := random.Uint32N(5)
			data := make([]byte, []int{wire.MaxData, 4, 300, chunkSize - 4, chunkSize}[random.IntN(5)])
			binary.BigEndian.PutUint32(data, serial+1)
			frame := wire.Append(nil, &wire.Packet{Peer: from, Data: data})
			ok, displaced := q.copyIn(frame[:2], frame[2:]), 0
			if !ok {
				ok, displaced = q.push(from, frame)
			}
			if kept -= displaced; ok {
				kept++
			}
			if ok && from == fromServer {
				own++
			}
			if q.bytes() > maxQueue {
				t.Fatalf("holds %d bytes", q.bytes())
			}
			pop(random.IntN(1 + 3*int(seed%10)))
		}
		pop(maxQueue)
		last, lastLarge := map[uint32]uint32{}, map[uint32]uint32{}
		for ; stream.Len() > 0; kept-- {
			p := must(wire.Read(&stream)).(*wire.Packet)
			serial := binary.BigEndian.Uint32(p.Data)
			mayBeOvertaken := p.Peer != fromServer && len(p.Data) > wire.SmallPacket
			if serial <= lastLarge[p.Peer] || serial <= last[p.Peer] && !mayBeOvertaken {
				t.Fatalf("frame %d after %d", serial, last[p.Peer])
			}
			if mayBeOvertaken {
				lastLarge[p.Peer] = serial
			}
			if last[p.Peer] = max(last[p.Peer], serial); p.Peer == fromServer {
				own--
			}
		}
		if kept != 0 || own != 0 || q.lanes != nil || q.current != nil || q.pop() != nil {
			t.Fatalf("%d frames unaccounted for, %d of them the server's", kept, own)
		}
	}
}

func TestFullQueueMakesRoomAtTheLongestLane(t *testing.T) {
	var q queue
	for from := range uint32(3) {
		for ok := true; ok; {
			ok, _ = q.push(from+1, make([]byte, 1000))
		}
	}
	for _, l := range q.lanes {
		if share := maxQueue / 3; l.size < share-3000 || l.size > share+3000 {
			t.Errorf("sender %d holds %d of %d bytes", l.from, l.size, maxQueue)
		}
	}
	if ok, displaced := q.push(4, make([]byte, 2000)); !ok || displaced == 0 {
		t.Errorf("a newcomer's packet: queued %v, displacing %d", ok, displaced)
	}
}

func TestSmallPacketWaitsOnlyForTheFrameBeingWritten(t *testing.T) {
	var q queue
	var stream bytes.Buffer
	push := func(size int) { q.push(1, wire.Append(nil, &wire.Packet{Data: make([]byte, size)})) }
	pop := func() {
		ch := q.pop()
		stream.Write(ch.buf[:ch.n])
	}
	push(chunkSize)
	push(wire.SmallPacket + 1)
	pop()
	push(wire.SmallPacket)
	push(1)
	for q.bytes() > 0 {
		pop()
	}
	for _, want := range []int{chunkSize, wire.SmallPacket, 1, wire.SmallPacket + 1} {
		if got := len(must(wire.Read(&stream)).(*wire.Packet).Data); got != want {
			t.Errorf("got %d bytes, want %d", got, want)
		}
	}
}
