package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/sync/schedule"
)

// A request to a process that has since been killed is lost, whichever relay its successor is first heard on.
func TestATransferDoesNotWaitForAPeersKilledProcess(t *testing.T) {
	t.Run("heard first on a relay that it had used", func(t *testing.T) { killWriter(t, true, true) })
	t.Run("heard first on one that it had not", func(t *testing.T) { killWriter(t, false, true) })
	t.Run("not back on the relay of the transfer", func(t *testing.T) { killWriter(t, true, false) })
}

// openRelays brings a device online with its relays, and no mailbox.
func openRelays(m *member) (relays []wire.Path) {
	m.Scheduler.SetOnline(true)
	for _, path := range m.flush().Want {
		if path.Role == wire.Relay {
			relays = append(relays, path)
			m.Scheduler.Up(path, new(wire.Welcome))
		} else {
			m.Scheduler.Down(path)
		}
	}
	return relays
}

func killWriter(t *testing.T, usedBoth, backOnBoth bool) {
	r, d := newRig(t, 2)
	writer, reader := d[0], d[1]
	for i := range 200 {
		writer.put(fmt.Sprint(i))
	}
	relays := openRelays(writer)
	openRelays(reader)
	var greeting []byte // the writer's last envelope
	// step carries a millisecond's packets on some relays, and reports whether the reader has asked for a range.
	step := func(conn uint32, open []wire.Path) (asked bool) {
		r.elapsed += time.Millisecond
		for _, pair := range [][2]*member{{writer, reader}, {reader, writer}} {
			for _, s := range pair[0].flush().Sends {
				packet, ok := s.Message.(*wire.Packet)
				if !ok || !slices.Contains(open, s.Path) || pair[0] == reader && packet.Peer != 0 && packet.Peer != conn {
					continue
				}
				if tag := packet.Data[0]; pair[0] == reader && tag != callTag && tag != upToDateTag && steal(writer).letterIn(packet.Data).Range != nil {
					asked = true
				} else if pair[0] == writer && tag != callTag && tag != upToDateTag {
					greeting = packet.Data
				}
				pair[1].Scheduler.Receive(s.Path, &wire.Packet{Peer: conn, Data: packet.Data})
			}
		}
		return asked
	}
	open := relays[:1]
	for i := 0; !step(1, open); i++ {
		if i == 5000 {
			t.Fatal("no transfer began")
		}
	}
	if usedBoth {
		reader.Scheduler.Receive(relays[1], &wire.Packet{Peer: 1, Data: writer.envelopes()[0]})
	}
	writer = writer.copy()
	openRelays(writer)
	open = relays[1:]
	if step(2, open); backOnBoth {
		open = relays
		reader.Scheduler.Receive(relays[0], &wire.Packet{Peer: 2, Data: greeting})
	}
	for waited := 0; !reader.has("199"); waited++ {
		if step(2, open); waited == 90 {
			t.Fatal("the reader still waits for the killed process")
		}
	}
}

// A connection's number is only a relay's word, and must cost a transfer on another relay nothing.
func TestARelayCannotEndATransferOnAnother(t *testing.T) {
	r, d := newRig(t, 2)
	writer, reader := d[0], d[1]
	for i := range 200 {
		writer.put(fmt.Sprint(i))
	}
	relays := openRelays(writer)
	openRelays(reader)
	honest, liar := relays[0], relays[1]
	statement := func() []byte {
		letter := steal(reader).letterIn(writer.envelopes()[0])
		letter.Revisions = nil
		return steal(writer).seal(reader, letter)
	}
	old := statement()
	for conn := uint32(2); !reader.has("199"); conn++ {
		if r.elapsed += time.Millisecond; conn == 300 {
			t.Fatal("the transfer never ends")
		}
		asked := reader.flush().Sends
		// While the requests are on their way, the liar shows a new statement and an old one under new numbers.
		reader.Scheduler.Receive(liar, &wire.Packet{Peer: 2 * conn, Data: statement()})
		reader.Scheduler.Receive(liar, &wire.Packet{Peer: 2*conn + 1, Data: old})
		carry := func(sends []schedule.Send, to *member) {
			for _, s := range sends {
				if packet, ok := s.Message.(*wire.Packet); ok && s.Path == honest {
					to.Scheduler.Receive(honest, &wire.Packet{Peer: 1, Data: packet.Data})
				}
			}
		}
		carry(asked, writer)
		carry(writer.flush().Sends, reader)
	}
}
