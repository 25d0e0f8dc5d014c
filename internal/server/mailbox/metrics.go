package mailbox

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keystead.example/keystead/internal/proto/wire"
)

type metrics struct {
	written, unchanged, full, malformed, failed prometheus.Counter
	newBoxes, missing, fetchedBytes, swept      prometheus.Counter
	reads, promptReads, uploadedBytes           prometheus.Counter
	seconds                                     prometheus.Histogram
}

func newMetrics(s *Service, r prometheus.Registerer) (*metrics, error) {
	const prefix = "keystead_mailbox_"
	var all []prometheus.Collector
	counter := func(name, help string) prometheus.Counter {
		c := prometheus.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
		all = append(all, c)
		return c
	}
	gauge := func(name, help string, f func() int64) {
		all = append(all, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(f()) }))
	}
	checkIns := prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + "checkins_total", Help: "Check-ins, by result."}, []string{"result"})
	m := &metrics{
		written:       checkIns.WithLabelValues("written"),
		unchanged:     checkIns.WithLabelValues("unchanged"),
		full:          checkIns.WithLabelValues("full"),
		malformed:     checkIns.WithLabelValues("malformed"),
		failed:        checkIns.WithLabelValues("failed"),
		newBoxes:      counter("boxes_created_total", "Boxes created."),
		missing:       counter("parts_missing_total", "Parts that a writer was told are not held."),
		fetchedBytes:  counter("fetched_bytes_total", "Bytes of parts sent to readers."),
		reads:         counter("reads_total", "Reads of a box, which write nothing."),
		promptReads:   counter("reads_from_memory_total", "Those reads that --wake-cache answered."),
		uploadedBytes: counter("uploaded_bytes_total", "Bytes of parts taken in ranges."),
		swept:         counter("boxes_swept_total", "Boxes that the expiry sweep trimmed or deleted."),
		seconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "checkin_seconds", Help: "Time to answer a check-in, fsync included.",
			Buckets: prometheus.ExponentialBuckets(250e-6, 2, 14),
		}),
	}
	gauge("store_bytes", "Size of the store.", func() int64 { return s.usage.Load().used })
	gauge("store_limit_bytes", "Limit on the size of the store.", func() int64 { return s.config.MaxDisk })
	gauge("disk_free_bytes", "Free space on the store's disk.", func() int64 { return s.usage.Load().free })
	gauge("room_bytes", "Room for parts, up to 2 GiB; 0 means that parts and new boxes are refused.", func() int64 { return int64(s.room().Parts) })
	all = append(all, checkIns, m.seconds, prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: prefix + "storage_errors_total", Help: "Failed reads and writes of the store."},
		func() float64 { return float64(s.failures.Load()) }))
	all = append(all, prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: prefix + "store_resets_total", Help: "Damaged stores that were set aside."},
		func() float64 { return float64(s.resets.Load()) }))
	if r == nil {
		return m, nil
	}
	for _, c := range all {
		if err := r.Register(c); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (m *metrics) served(request wire.Message, r *Result, took time.Duration) {
	switch request := request.(type) {
	case *wire.CheckIn:
		m.checkedIn(r, took)
	case *wire.Upload:
		if r.Wrote {
			m.uploadedBytes.Add(float64(len(request.Data)))
		}
	case *wire.ReadBox:
		m.reads.Inc()
	case *wire.FetchRange:
		if found, ok := r.Reply.(*wire.Range); ok {
			m.fetchedBytes.Add(float64(len(found.Data)))
		}
	}
}

func (m *metrics) checkedIn(r *Result, took time.Duration) {
	m.seconds.Observe(took.Seconds())
	if r.NewBox {
		m.newBoxes.Inc()
	}
	switch reply := r.Reply.(type) {
	case *wire.CheckedIn:
		m.missing.Add(float64(len(reply.Missing)))
		if r.Wrote {
			m.written.Inc()
		} else {
			m.unchanged.Inc()
		}
	case *wire.Refusal:
		switch reply.Code {
		case wire.RefusedFull:
			m.full.Inc()
		case wire.RefusedMalformed:
			m.malformed.Inc()
		default:
			m.failed.Inc()
		}
	}
}
