package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/wire"
)

// A request to a process that has since been killed is lost, whichever relay its successor is first heard on.
func TestATransferDoesNotWaitForAPeersKilledProcess(t *testing.T) {
	r, d := newRig(t, 2)
	writer, reader := d[0], d[1]
	for i := range 200 {
		writer.put(fmt.Sprint(i))
	}
	start := func(m *member) (relays []wire.Path) {
		m.SetOnline(true)
		for _, path := range m.flush().Want {
			if path.Role == wire.Relay {
				relays = append(relays, path)
				m.Up(path, new(wire.Welcome))
			} else {
				m.Down(path)
			}
		}
		return relays
	}
	relays := start(writer)
	start(reader)
	// step carries a millisecond's packets on some relays, and returns the one on which the reader has asked for a range.
	step := func(conn uint32, open []wire.Path) (asked wire.Path) {
		r.elapsed += time.Millisecond
		for _, pair := range [][2]*member{{writer, reader}, {reader, writer}} {
			for _, s := range pair[0].flush().Sends {
				packet, ok := s.Message.(*wire.Packet)
				if !ok || !slices.Contains(open, s.Path) || pair[0] == reader && packet.Peer != 0 && packet.Peer != conn {
					continue
				}
				if tag := packet.Data[0]; pair[0] == reader && tag != callTag && tag != nodTag && steal(writer).letterIn(packet.Data).Range != nil {
					asked = s.Path
				}
				pair[1].Receive(s.Path, &wire.Packet{Peer: conn, Data: packet.Data})
			}
		}
		return asked
	}
	var asked wire.Path
	for i := 0; asked == (wire.Path{}); i++ {
		if asked = step(1, relays); i == 5000 {
			t.Fatal("no transfer began")
		}
	}
	other := slices.DeleteFunc(slices.Clone(relays), func(path wire.Path) bool { return path == asked })
	// The reader has heard the first process on the other relay too.
	reader.Receive(other[0], &wire.Packet{Peer: 1, Data: writer.envelopes()[0]})
	writer = writer.copy()
	start(writer)
	step(2, other)
	for waited := 0; !reader.has("199"); waited++ {
		if step(2, relays); waited == 500 {
			t.Fatal("the reader still waits for the killed process")
		}
	}
}
