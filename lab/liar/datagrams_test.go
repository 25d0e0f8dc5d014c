package liar

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/testrun"
	"keystead.example/keystead/lab/udpclient"
)

func TestEveryLieIsToldByDatagramToo(t *testing.T) {
	testrun.Long(t)
	for _, role := range []wire.Role{wire.Relay, wire.Mailbox} {
		for _, b := range Behaviours() {
			t.Run(fmt.Sprint(role, "/", b), func(t *testing.T) {
				t.Parallel()
				check := func(_ any, err error) {
					if t.Helper(); err != nil {
						t.Fatal(err)
					}
				}
				// The lie begins after the handshakes, so that whatever it does is done to datagrams.
				s, err := NewServer(Config{Role: role, Lies: []Lie{{Behaviour: b, Rate: 200}}})
				check(s, err)
				lieUntil := func(end time.Time) {
					s.mu.Lock()
					defer s.mu.Unlock()
					s.config.Lies[0].Until = end
				}
				entry := serve(t, role, s)
				var one, two *udpclient.Client
				for _, c := range []**udpclient.Client{&one, &two} {
					*c, err = udpclient.Dial(t.Context(), entry, box)
					check(c, err)
					defer (*c).Close()
					check((*c).Request(&wire.Ping{}))
				}
				n := uint64(0)
				speak := func() {
					if n++; role == wire.Relay {
						check(one.Request(&wire.Packet{Data: payload(1, n)}))
					} else {
						check(one.Request(&wire.CheckIn{Slot: wire.NewSlot(key(1), box, n, payload(1, n)), Notify: true}))
					}
				}
				for lieUntil(time.Now().Add(time.Hour)); len(s.Deeds()) == 0; time.Sleep(20 * time.Millisecond) {
					if speak(); n == 1000 {
						t.Fatal("it never lied")
					}
				}
				lieUntil(time.Now())
				check(two.Request(&wire.Ping{}))
				speak()
				for kind := map[wire.Role]datagram.Kind{wire.Relay: datagram.Token, wire.Mailbox: datagram.Notice}[role]; ; {
					d, err := two.Await(kind, udpclient.Patience)
					if check(d, err); d.Position.Counter == n || d.Packet != nil && bytes.Equal(d.Packet.Data, payload(1, n)) {
						return
					}
				}
			})
		}
	}
}
