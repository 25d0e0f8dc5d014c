package relayload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"keystead.example/keystead/internal/proto/wire"
	"keystead.example/keystead/lab/gauge"
)

// cost connects clients 32 at a time, each to a channel of its own, which is
// the dearest case. Memory is read a period later, with no forced collection.
// Then pairs bounce messages beside them, one TLS record and write for each.
func cost(ctx context.Context, o options) (figures, error) {
	r, err := startRelay(ctx, o)
	if err != nil {
		return nil, err
	}
	defer r.stop()
	time.Sleep(o.period * 2 / 5)
	f, n := figures{"clients": float64(o.clients)}, float64(o.clients)
	rss, cpu, start := r.ResidentMiB(), r.CPU(), time.Now()
	upload := wire.Append(nil, &wire.Packet{Data: make([]byte, max(o.upload, 0))})
	err = gauge.Each(ctx, o.clients, 32, func(i int) error {
		c, err := r.join(ctx, i)
		for piece := range slices.Chunk(upload, o.record) {
			if err == nil && o.upload > 0 {
				_, err = c.conn.Write(piece)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	cpu = r.CPU() - cpu
	f.set("connect_cpu_us", cpu/n*1e6)
	f.set("connects_per_cpu_s", n/cpu)
	f.set("connect_busy", cpu/time.Since(start).Seconds())
	time.Sleep(o.period)
	f.set("base_rss_mib", rss)
	f.set("rss_kib_per_client", (r.ResidentMiB()-rss)*1024/n)

	idle := r.clients
	pairs, err := r.joinPairs(ctx, o.pairs)
	if err != nil {
		return nil, err
	}
	var arrived, broken atomic.Int64
	frame := wire.Append(nil, &wire.Packet{Data: make([]byte, o.size)})
	for _, pair := range pairs {
		for _, c := range pair {
			go func() { bounce(c, frame, &arrived); broken.Add(1) }()
		}
	}
	inFlight := 0
	for _, window := range []int{1, 16} {
		for ; inFlight < window; inFlight++ {
			for _, pair := range pairs {
				if _, err := pair[0].conn.Write(frame); err != nil {
					return nil, err
				}
			}
		}
		time.Sleep(o.period / 5)
		before, cpu, start := arrived.Load(), r.CPU(), time.Now()
		time.Sleep(o.period)
		messages, cpu := float64(arrived.Load()-before), r.CPU()-cpu
		f.set(fmt.Sprintf("w%d_msgs_per_cpu_s", window), messages/cpu)
		f.set(fmt.Sprintf("w%d_busy", window), cpu/time.Since(start).Seconds())
	}
	f.set("broken_ends", float64(broken.Load()))
	return f, errors.Join(r.Err, pingAll(ctx, idle))
}

// bounce answers each packet with frame, until the connection fails.
func bounce(c *client, frame []byte, arrived *atomic.Int64) {
	got := make([]byte, len(frame)) // a small peer number takes one byte, as 0 does
	for {
		if _, err := io.ReadFull(c.in, got); err != nil || got[0] != frame[0] {
			return
		}
		arrived.Add(1)
		if _, err := c.conn.Write(frame); err != nil {
			return
		}
	}
}
