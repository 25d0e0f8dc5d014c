package datagram

import (
	"bytes"
	"flag"
	"fmt"
	"net/netip"
	"os"
	"testing"
	"time"

	"keystead.example/keystead/internal/proto/wire"
)

var update = flag.Bool("update", false, "rewrite testdata/vectors.txt")

func TestVectors(t *testing.T) {
	var out bytes.Buffer
	add := func(what string, datagrams ...[]byte) {
		fmt.Fprintf(&out, "# %s\n", what)
		for _, b := range datagrams {
			fmt.Fprintf(&out, "%x\n", b)
		}
	}
	e := newEnds()
	add("Each line is a datagram or a ticket. A key or a name that is given as a number is that byte, and then zeros.")
	add("ticket under key 1: device 2, secret 3, channel 4, born 2027-01-01, token 5, origin 6, no proofs", e.ticket.Sealed[:])
	x := e.begin(&wire.ReadBox{Own: wire.SlotID{7}, Backlog: 8})
	add("request with it: ReadBox of own slot 7 and backlog 8, stamped at noon", x.Try(e.random, testTime, 0)...)
	padded := x.Try(e.random, testTime, 2)
	add("its second try, padded to two datagrams", padded...)
	add("refused, for that try", e.Refuse(padded[0]))
	reply, _ := e.try(x, 0)
	reply.Pass.SentTo(NetworkOf(netip.MustParseAddr("192.0.2.1")), testTime)
	reply.Version, reply.Quota, reply.Unproved, reply.Credit = Version{9, 10}, 11, true, 3000
	add(fmt.Sprintf("reply to try %x at 192.0.2.1, unproved: lease key 1, version 9 and 10, quota 11, a CheckedIn of 40 marks", reply.Try), e.send(reply, shown(12, 13))...)
	add("stale, for that try, with floor 14", e.Stale(&reply.Pass, reply.Try, 14))
	add("busy, for that try, for 15 ms", e.Busy(&reply.Pass, reply.Try, 15*time.Millisecond))
	lease, server, token := Lease{key: reply.LeaseKey}, Counters{}, &wire.Packet{Peer: 16, Data: []byte("call")}
	add("ups on that lease: an ask, one with the token \"call\" for peer 16, and the end", lease.Ask(reply.Version, nil), lease.Ask(reply.Version, token), lease.End())
	add("reset, for the second of those", AppendReset(nil, lease.tag[:]))
	for kind, what := range []string{"answer", "notice of slot 18 at 19", "that token", "dial", "ended"} {
		add("down with challenge 17: "+what, server.Seal(nil, lease.key, TypeDown, &Down{Kind(kind), reply.Version, 17, wire.Position{Slot: wire.SlotID{18}, Counter: 19}, token}))
	}
	x.Urgent = true
	add("a later try of that ReadBox, urgent", x.Try(e.random, testTime, 0)...)
	add("crowded, for the second try", e.RefuseInACrowd(padded[0]))
	const file = "testdata/vectors.txt"
	if *update {
		must(0, os.WriteFile(file, out.Bytes(), 0o600))
	}
	if !bytes.Equal(must(os.ReadFile(file)), out.Bytes()) {
		t.Error("the format has changed, which needs a new ALPN name once it has been released")
	}
}
