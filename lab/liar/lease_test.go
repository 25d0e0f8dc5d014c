package liar

import (
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/booth"
)

func TestOnlyAForgeryThatCanArriveIsCounted(t *testing.T) {
	now := time.Now()
	l, err := New(Config{Role: wire.Relay, Lies: []Lie{{Behaviour: Tamper, From: now, Until: now.Add(time.Hour)}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		id           uint32
		size, forged int
	}{{1, datagram.MaxToken + 1, 1}, {booth.FirstID, datagram.MaxToken, 1}, {booth.FirstID, datagram.MaxToken + 1, 0}} {
		l.Outbound(now, Conn{ID: c.id}, &wire.Packet{Data: make([]byte, c.size)})
		if deeds := l.Deeds(); deeds[0].Count != 1 || deeds[0].Forged != c.forged {
			t.Errorf("%+v: %+v", c, deeds)
		}
	}
}
