package gauge

import (
	"maps"
	"time"

	"keystead.example/keystead/internal/proto/format"
	"keystead.example/keystead/internal/sync/exchange"
)

const (
	// TurnFor is how long a reader keeps its turn after its last request, and how often the need for turns is judged.
	TurnFor = 3 * time.Second
	// fastRate is the bytes a second above which turns would save too little to be worth a wait.
	fastRate = 4 << 20
)

// Turns decides which readers an author serves, of those that have met a queue. If that queue is on the author's
// uplink, its data should go up once, and the others get it from the first reader. If it is on the readers' own links,
// waiting gains nothing. Their rates tell which: on a shared link, all together get no more than one does alone.
type Turns struct {
	readers map[format.DeviceID]*reader
	period  time.Duration // TurnFor, at the readers' distance
	turn
}

// turn is one reader's.
type turn struct {
	first   *reader
	alone   int           // about its best rate while the others waited
	since   time.Duration // when the need for turns was last judged
	company time.Duration // when a reader that had met no queue was last served beside it
	sharing bool
	refuted int // how often sharing has gained nothing
}

type reader struct {
	at       time.Duration // when it last asked
	draining time.Duration // how long its window then needed to arrive
	beside   int           // its rate when it was last served beside others
	most     int           // what it really took, if it has claimed far more
	served   int           // bytes, since the need for turns was last judged
}

// Admit reports whether to serve a request now. The readers are a round trip away.
func (t *Turns) Admit(id format.DeviceID, request *format.Range, trip, now time.Duration) bool {
	if request.Brief && (t.first == nil || t.readers[id] != t.first) {
		t.company = now
		return true
	}
	t.period = TurnFor + 2*trip
	taken := t.first != nil && within(now, t.first.at, t.period+t.first.draining)
	r := t.reader(id, now)
	rate := min(int(min(request.Rate, 2*fastRate)), r.most)
	size := int(min(request.Length, exchange.MaxPiece))
	r.draining = min(timeFor(piecesInFlight*size, max(rate, 1)), TurnFor)
	if r != t.first || t.sharing {
		r.beside = rate
	}
	switch {
	case !taken || r != t.first && rate > 2*t.alone:
		t.turn = turn{first: r, alone: rate, company: now}
		t.restart(now)
	case r == t.first && t.sharing:
		t.alone = max(rate, t.alone) // It was measured while the others' pieces still drained.
	case r == t.first:
		t.alone = max(rate, t.alone-t.alone/64)
	}
	if !within(now, t.since, t.period) {
		t.judge(now)
	}
	if r != t.first && !t.sharing && t.alone <= fastRate {
		return false
	}
	r.served = min(r.served+size, 1<<25)
	return true
}

// reader notes that a device has asked, and forgets those that have stopped.
func (t *Turns) reader(id format.DeviceID, now time.Duration) *reader {
	maps.DeleteFunc(t.readers, func(_ format.DeviceID, r *reader) bool { return !within(now, r.at, 2*t.period) })
	if t.readers == nil {
		t.readers = map[format.DeviceID]*reader{}
	}
	if t.readers[id] == nil {
		t.readers[id] = &reader{most: 2 * fastRate}
	}
	t.readers[id].at = now
	return t.readers[id]
}

// judge decides whether the readers share the next period.
func (t *Turns) judge(now time.Duration) {
	rateOf := func(size int) int { return scale(size, time.Second, now-t.since) }
	// A reader must not keep the others waiting with a rate that it only claims.
	const boast = 8
	if took := rateOf(t.first.served); !t.sharing && t.alone/boast > took {
		t.first.most, t.first.beside, t.alone = took, took, took
	}
	claimed, served := 0, 0
	for _, r := range t.readers {
		claimed, served = claimed+r.beside, served+r.served
	}
	const tries = 2
	if worth := t.alone * 3 / 2; !t.sharing {
		t.sharing = claimed > worth && t.refuted < tries && !within(now, t.company, t.period)
	} else if min(claimed, rateOf(served)) <= worth {
		t.sharing = false
		t.refuted++
	}
	t.restart(now)
}

func (t *Turns) restart(now time.Duration) {
	t.since = now
	for _, r := range t.readers {
		r.served = 0
	}
}
