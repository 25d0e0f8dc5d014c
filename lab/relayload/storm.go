package relayload

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"keystead.example/keystead/lab/gauge"
)

// herd has every client dial at the same instant, and retry within a second
// until it is in, while a pair that was there before keeps talking.
func herd(ctx context.Context, o options) (figures, error) {
	r, err := startRelay(ctx, o)
	if err != nil {
		return nil, err
	}
	defer r.stop()
	stopProbe, err := r.startProbe(ctx, o)
	if err != nil {
		return nil, err
	}
	var retries atomic.Int64
	waits := make([]time.Duration, o.clients)
	cpu, start := r.CPU(), time.Now()
	err = gauge.Each(ctx, o.clients, o.clients, func(i int) error {
		for {
			_, err := r.join(ctx, i/5)
			if waits[i] = time.Since(start); err == nil || waits[i] > time.Minute {
				return err
			}
			retries.Add(1)
			time.Sleep(rand.N(time.Second))
		}
	})
	f := figures{"clients": float64(o.clients), "retries": float64(retries.Load())}
	f.set("cpu_s", r.CPU()-cpu)
	f.set("peak_rss_mib", r.PeakMiB())
	f.spread("join", waits)
	if err := errors.Join(err, stopProbe(f), r.Err); err != nil {
		return nil, err
	}
	return f, pingAll(ctx, r.clients)
}

// overload fills a relay to its limit, and then offers it ten times as many
// connections as fast as it refuses them.
func overload(ctx context.Context, o options) (figures, error) {
	r, err := startRelay(ctx, o, "--max-connections", fmt.Sprint(o.clients+2))
	if err != nil {
		return nil, err
	}
	defer r.stop()
	if err := gauge.Each(ctx, o.clients, 32, func(i int) error { _, err := r.join(ctx, i/5); return err }); err != nil {
		return nil, err
	}
	stopProbe, err := r.startProbe(ctx, o)
	if err != nil {
		return nil, err
	}
	offered := 10 * o.clients
	f := figures{"clients": float64(o.clients), "offered": float64(offered)}
	f.set("rss_before_mib", r.ResidentMiB())
	cpu, start := r.CPU(), time.Now()
	err = gauge.Each(ctx, offered, 1000, func(i int) error {
		if _, err := r.join(ctx, i); err == nil {
			return errors.New("the relay went past its limit")
		}
		return nil
	})
	f.set("refusals_per_s", float64(offered)/time.Since(start).Seconds())
	f.set("refusal_cpu_us", (r.CPU()-cpu)/float64(offered)*1e6)
	f.set("peak_rss_mib", r.PeakMiB())
	return f, errors.Join(err, stopProbe(f), r.Err, pingAll(ctx, r.clients))
}

func (f figures) spread(name string, times []time.Duration) {
	f[name+"_samples"] = float64(len(times))
	for label, percent := range map[string]int{"p50": 50, "p99": 99, "max": 100} {
		f.set(name+"_"+label+"_ms", gauge.Percentile(times, percent).Seconds()*1000)
	}
}
