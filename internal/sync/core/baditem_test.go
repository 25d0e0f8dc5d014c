package core_test

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/proto/wire"
)

// Each piece is sealed by a peer, so the relay that carried them is not to blame for a bad page.
func TestABadPageIsNotLoggedAgainstAServer(t *testing.T) {
	r, d := newRig(t, 2)
	peer, reader := steal(d[0]), d[1]
	relay := reader.openRelays()[0]
	d[0].put("bank")
	say := func(letter *format.Letter) {
		reader.Scheduler.Receive(relay, &wire.Packet{Data: peer.seal(reader, letter)})
	}
	say(&format.Letter{Statement: steal(reader).letterIn(d[0].envelopes()[0]).Statement})
	item := format.Item{ID: format.Hash{1}, Size: 10}
	for began := r.elapsed; r.elapsed-began < 10*time.Second; r.elapsed += 50 * time.Millisecond {
		out := reader.flush()
		if len(out.Rejections) > 0 {
			if got := out.Rejections[0]; got.Path != (wire.Path{}) {
				t.Fatalf("%q was logged against %s", got.Err, got.Path.Server.Addr)
			}
			return
		}
		for _, s := range out.Sends {
			packet, ok := s.Message.(*wire.Packet)
			if !ok || packet.Data[0] == callTag {
				continue
			}
			switch letter := peer.letterIn(packet.Data); letter.Purpose {
			case format.Pull:
				say(&format.Letter{Purpose: format.Answer, Serial: letter.Serial, Offer: []format.Item{item}})
			case format.PullRange:
				say(&format.Letter{Piece: &format.Piece{ID: item.ID, Data: make([]byte, item.Size)}})
			}
		}
	}
	t.Fatal("the bad page was not logged")
}
