package udpserver

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"keystead.example/keystead/internal/host/udpport"
	"keystead.example/keystead/internal/proto/datagram"
	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/internal/server/share"
)

// BenchmarkAsk is a mailbox's standing load, without its system calls: half a million leases, 30% by gateways, asked in no order.
func BenchmarkAsk(b *testing.B) {
	b.Run("alone", func(b *testing.B) { benchmarkAsk(b, false) })
	b.Run("previewed", func(b *testing.B) { benchmarkAsk(b, true) })
}

func benchmarkAsk(b *testing.B, preview bool) {
	r, devices := newRig(), make([]*device, 500_000)
	r.config.Send = func(to Addr, b []byte) {
		if _, inner, tagged := datagram.CutTag(datagram.TypeToGateway, b); tagged {
			b = inner
		}
		r.sent[to.Remote] = append(r.sent[to.Remote], slices.Clone(b))
	}
	for i := range devices {
		at := home(i)
		if i%10 < 3 {
			at.Tag = datagram.Tag{1}
		}
		devices[i] = r.device(at, wire.Name{byte(i >> 1), byte(i >> 9), byte(i >> 17)})
		devices[i].ping()
	}
	r.config.Send, r.config.Traffic = func(Addr, []byte) {}, share.New(share.Config{AddressRate: 1 << 30, Burst: time.Second})
	asks, request := make([]udpport.Datagram, 0, 100*previewed), new(Request)
	for b.Loop() {
		if len(asks) == 0 {
			b.StopTimer()
			for range cap(asks) {
				d := devices[rand.N(len(devices))]
				ask := udpport.Datagram{From: d.at, Data: d.lease.Ask(d.seen, nil)}
				if tagged(d.at) {
					ask.Data = datagram.AppendTagged(nil, datagram.TypeFromGateway, d.at.Tag, ask.Data)
				}
				asks = append(asks, ask)
			}
			b.StartTimer()
		}
		if preview && len(asks)%previewed == 0 {
			r.Preview(asks[len(asks)-previewed:])
		}
		next := asks[len(asks)-1]
		asks = asks[:len(asks)-1]
		r.Take(r.now, next.From, next.Data, request)
	}
	if r.Counts.Asks != uint64(b.N) {
		b.Fatalf("%d of %d were answered", r.Counts.Asks, b.N)
	}
}
